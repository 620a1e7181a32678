package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.state.KeyedStore;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Starts the remote reads that due timers need: of the timers themselves, and of their keys. */
final class TimerPrefetcher {
  /** With a tiny budget, what was loaded may be evicted each time before the timer fires. */
  private static final int MAX_LOADS_PER_TIMER = 8;

  /** With fewer, the jobs of a load read the same blocks (journal/timer-prefetch.md). */
  private static final int MAX_LOOK_AHEAD_COUNT = 1023;

  private final Timers timers;
  private final TimerTree timerTree;
  private final HotTree keyTree;
  private final ColdReader coldReader;
  private @Nullable BackgroundRead<List<ColdReader.LoadedEntry>> rowLoad;
  private int loadCount;

  TimerPrefetcher(Timers timers, TimerTree timerTree, HotTree keyTree, ColdReader coldReader) {
    this.timers = timers;
    this.timerTree = timerTree;
    this.keyTree = keyTree;
    this.coldReader = coldReader;
  }

  /** See {@link KeyedStore#prefetchDueTimer}. */
  @Nullable CompletableFuture<?> prefetchDueTimer(long watermark) {
    if (keyTree.isResident() && !timerTree.mayLackTimers(watermark)) return null;
    if (rowLoad != null) addLoadedRows(rowLoad);
    CompletableFuture<?> load = loadCount < MAX_LOADS_PER_TIMER ? startLoad(watermark) : null;
    loadCount = load == null ? 0 : loadCount + 1;
    return load;
  }

  private @Nullable CompletableFuture<?> startLoad(long watermark) {
    EntryKey key;
    while ((key = timers.peekDueKey(watermark)) == null) {
      if (!timerTree.mayLackTimers(watermark)) return null;
      CompletableFuture<?> load = timerTree.prefetchBatch();
      if (!load.isDone()) return load;
      timers.loadTimers();
      if (timerTree.mayLackTimers(watermark)) {
        var _ = timerTree.prefetchBatch(); // Overlaps the reads of this batch's rows.
      }
    }
    // The previous timer may have prefetched entries of other trees, which must not become rows.
    var _ = coldReader.loadMissingEntries();
    if (keyTree.isResident() || keyTree.loadRow(key, false) != NO_ROW) return null;
    // Rows with a local copy are loaded at once. The mean size of a row says nothing about these.
    long maxLiveBytes = keyTree.getTable().getLiveBytes() + timerTree.computeLoadBytes();
    timers.forEachDueKey(
        watermark,
        1 + computeLookAheadCount(),
        dueKey -> {
          if (keyTree.getTable().getLiveBytes() <= maxLiveBytes) keyTree.loadRow(dueKey, false);
        });
    rowLoad = coldReader.loadLeadingEntries(timerTree.computeLoadBytes());
    return rowLoad.future();
  }

  private int computeLookAheadCount() {
    List<Run> runs = coldReader.getRuns(Run.KEY_TREE);
    long entryCount = runs.stream().mapToLong(Run::getEntryCount).sum();
    long entryBytes = runs.stream().mapToLong(Run::getEntryBytes).sum();
    return Math.clamp(
        timerTree.computeLoadBytes() * entryCount / Math.max(1, entryBytes),
        0,
        MAX_LOOK_AHEAD_COUNT);
  }

  private void addLoadedRows(BackgroundRead<List<ColdReader.LoadedEntry>> load) {
    if (load.future().state() == Future.State.SUCCESS)
      load.future()
          .resultNow()
          .forEach(entry -> keyTree.addPrefetchedEntry(entry, load.sequence()));
    rowLoad = null;
  }
}
