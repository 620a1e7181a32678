package dev.weir.state.store;

import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Finds the times of one key's timers and history in the runs. It does so in the background before
 * an erasure, so that the erasure's barrier waits only for a scan of the later snapshots.
 *
 * <p>Invariant: the background result has the time of each entry up to its sequence number,
 * whichever run a compaction has moved that entry to.
 */
final class ErasureSearch {
  /** A barrier may wait for a scan of this size. */
  private static final long MAX_BLOCKING_BYTES = 256 << 10;

  private final ColdReader coldReader;
  private EntryKey searchedKey = new EntryKey();
  private @Nullable BackgroundRead<Map<Integer, NavigableSet<Long>>> timesByTree;

  ErasureSearch(ColdReader coldReader) {
    this.coldReader = coldReader;
  }

  /** Starts the search unless it has begun, and returns whether {@link #findTimes} is now brief. */
  boolean prepareSearch(EntryKey key, List<Integer> treeIds) {
    if (timesByTree != null && searchedKey.compareKey(key) == 0)
      return timesByTree.future().isDone();
    long byteCount =
        treeIds.stream()
            .flatMap(treeId -> coldReader.getRuns(treeId).stream())
            .filter(run -> !run.isDense())
            .mapToLong(Run::getObjectBytes)
            .sum();
    if (byteCount <= MAX_BLOCKING_BYTES) return true;
    searchedKey = key;
    timesByTree =
        coldReader.readInBackground(
            () -> {
              Map<Integer, NavigableSet<Long>> result = new HashMap<>();
              for (int treeId : treeIds)
                result.put(
                    treeId, new TimeSearch(key).searchRuns(coldReader, treeId, 0).getTimes());
              return result;
            });
    return false;
  }

  /** Returns a superset of the times of {@code key} in the runs of a tree. Blocks. */
  NavigableSet<Long> findTimes(EntryKey key, int treeId) {
    BackgroundRead<Map<Integer, NavigableSet<Long>>> read = timesByTree;
    TimeSearch search = new TimeSearch(key);
    if (read != null
        && searchedKey.compareKey(key) == 0
        && read.future().state() == Future.State.SUCCESS) {
      NavigableSet<Long> earlierTimes = read.future().resultNow().get(treeId);
      if (earlierTimes != null) {
        search.getTimes().addAll(earlierTimes);
        return search.searchRuns(coldReader, treeId, read.sequence() + 1).getTimes();
      }
    }
    return search.searchRuns(coldReader, treeId, 0).getTimes();
  }

  void clearSearch() {
    searchedKey = new EntryKey();
    timesByTree = null;
  }
}
