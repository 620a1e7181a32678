package dev.weir.state.store;

import dev.weir.state.memory.MemoryBudget;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.memory.TimerHeap;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.Run;
import java.util.NavigableSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All timers of a store. Those of a timestamp that many keys share, such as the end of an aligned
 * window, are one {@link BulkTimer}. Each of the others is a row, which the {@link TimerQueue}
 * orders. Both kinds are stored as the same entries (journal/bulk-close.md).
 */
final class Timers {
  private static final int PREFETCH_COUNT = 64;

  private final HotTree hotTree;
  private final TimerTree tree;
  private final TimerQueue queue;
  private final BulkTimers bulkTimers;
  private final RowTable keyTable;
  private final EntryKey scratchKey = new EntryKey();
  private final EntryKey recordKey = new EntryKey();
  private final Consumer<EntryKey> hashCollector = this::collectHash;
  private long[] keyHashes = {};
  private int[] prefetchedRows = {};
  private long[] prefetchedAddresses = {};

  /** The number of the next keys of a bulk timer whose rows are in the CPU cache. */
  private int prefetchedCount;

  private long removedTimestamp;
  private int remainingBulkCount;
  private long restoredTimestamp;

  /** The number of consecutive restored timers that had {@link #restoredTimestamp}. */
  private int restoredCount;

  Timers(
      HotTree hotTree,
      TimerTree tree,
      BulkTimers bulkTimers,
      RowTable keyTable,
      MemoryBudget.Account account) {
    this.hotTree = hotTree;
    this.tree = tree;
    this.keyTable = keyTable;
    queue = new TimerQueue(tree, keyTable, new TimerHeap(account));
    this.bulkTimers = bulkTimers;
    bulkTimers.beginRestore(tree::logTombstone);
  }

  void registerTimer(long timestamp, EntryKey key) {
    BulkTimer timer = bulkTimers.findTimer(timestamp);
    if (timer != null) {
      timer.addTimer(key);
      return;
    }
    queue.registerTimer(timestamp, key);
    Long sharedTimestamp = queue.pollSharedTimestamp();
    if (sharedTimestamp != null && tree.hasAllTimers()) convertRows(sharedTimestamp);
  }

  private void convertRows(long timestamp) {
    BulkTimer timer = bulkTimers.createTimer(timestamp);
    if (timer == null) return;
    queue.removeTimers(timestamp, timer::addTimer);
    bulkTimers.removeIfEmpty(timer);
  }

  void deleteTimer(long timestamp, EntryKey key) {
    BulkTimer timer = bulkTimers.findTimer(timestamp);
    if (timer == null) {
      queue.deleteTimer(timestamp, key);
    } else {
      timer.deleteTimer(key);
      bulkTimers.removeIfEmpty(timer);
    }
  }

  /** Deletes all timers of {@code key}. It scans those that are not in a bulk timer. */
  void deleteAllTimers(EntryKey key, ErasureSearch runSearch) {
    queue.applyRegistrations();
    NavigableSet<Long> timestamps = new TimeSearch(key).searchRows(tree.getTable()).getTimes();
    if (!tree.hasAllTimers()) timestamps.addAll(runSearch.findTimes(key, Run.TIMER_TREE));
    bulkTimers.getDueTimers(Long.MAX_VALUE).forEach(timer -> timestamps.add(timer.getTimestamp()));
    timestamps.forEach(timestamp -> deleteTimer(timestamp, key));
  }

  /** Removes the earliest timer up to {@code watermark}, and copies its key to {@code target}. */
  boolean removeDueTimer(long watermark, EntryKey target) {
    BulkTimer timer = findDueBulkTimer(watermark);
    if (timer == null) {
      remainingBulkCount = 0;
      if (!queue.removeDueTimer(watermark, target)) return false;
      removedTimestamp = queue.getRemovedTimestamp();
      return true;
    }
    if (prefetchedCount == 0) prefetchRows(timer);
    prefetchedCount--;
    timer.removeFirstTimer(target);
    removedTimestamp = timer.getTimestamp();
    remainingBulkCount = timer.getTimerCount();
    bulkTimers.removeIfEmpty(timer);
    return true;
  }

  /** Returns the first bulk timer, if it is due and no row is earlier. */
  private @Nullable BulkTimer findDueBulkTimer(long watermark) {
    BulkTimer timer = bulkTimers.getFirstTimer();
    if (timer == null || timer.getTimestamp() > watermark) return null;
    return queue.hasTimerBefore(timer.getTimestamp()) ? null : timer;
  }

  private void prefetchRows(BulkTimer timer) {
    if (keyHashes.length == 0) {
      keyHashes = new long[PREFETCH_COUNT];
      prefetchedRows = new int[PREFETCH_COUNT];
      prefetchedAddresses = new long[PREFETCH_COUNT];
    }
    timer.forEachKey(PREFETCH_COUNT, hashCollector);
    keyTable.prefetchRows(keyHashes, prefetchedRows, prefetchedAddresses, prefetchedCount);
  }

  private void collectHash(EntryKey key) {
    keyHashes[prefetchedCount++] = key.computeHash();
  }

  /** Returns how many keys of a bulk timer follow the last {@link #removeDueTimer}. */
  int getRemainingBulkCount() {
    return remainingBulkCount;
  }

  long getRemovedTimestamp() {
    return removedTimestamp;
  }

  /**
   * Returns the key of the timer that {@link #removeDueTimer} would remove without a load, or null.
   * It is valid until the next call.
   */
  @Nullable EntryKey peekDueKey(long watermark) {
    BulkTimer timer = findDueBulkTimer(watermark);
    if (timer == null) return queue.peekDueKey(watermark);
    timer.forEachKey(1, scratchKey::copyFrom);
    return scratchKey;
  }

  /** Visits the keys of up to {@code maxCount} due timers, from that of {@link #peekDueKey} on. */
  void forEachDueKey(long watermark, int maxCount, Consumer<EntryKey> action) {
    int remainingCount = maxCount;
    long minTimestamp = Long.MIN_VALUE;
    for (BulkTimer timer : bulkTimers.getDueTimers(watermark)) {
      remainingCount -=
          queue.forEachKey(minTimestamp, timer.getTimestamp(), remainingCount, action);
      remainingCount -= timer.forEachKey(remainingCount, action);
      if (remainingCount == 0) return;
      minTimestamp = timer.getTimestamp();
    }
    queue.forEachKey(minTimestamp, watermark, remainingCount, action);
  }

  void loadTimers() {
    queue.loadTimers();
  }

  /** Returns the bytes that wait for a snapshot. */
  long getChangedBytes() {
    return hotTree.getUnsavedBytes() + bulkTimers.getChangedBytes();
  }

  long countBytes() {
    return tree.getTable().getLiveBytes() + bulkTimers.countBytes();
  }

  /** Evicts the later half of the timers if the budget is full, and collects garbage. */
  void reclaimMemory() {
    queue.sweepRows();
    if (tree.isBudgetFull()) evictTimers();
    queue.collectGarbage();
  }

  private void evictTimers() {
    long bulkBytes = bulkTimers.countBytes();
    if (!tree.shouldEvict(bulkBytes, Math.min(bulkBytes, bulkTimers.getChangedBytes()))) return;
    long timestamp =
        bulkBytes > tree.getTable().getLiveBytes()
            ? bulkTimers.findMedianTimestamp()
            : queue.findMedianTimestamp();
    bulkTimers.logFiredTimers(timestamp);
    tree.lowerHorizon(timestamp);
    bulkTimers.evictTimers(timestamp, key -> tree.addTimer(tree.getTable().findRow(key), key));
    queue.sweepRows();
  }

  /** Freezes the changes, and returns the start time of the snapshot, which no timer precedes. */
  long beginCopy(int sequence) {
    BulkTimer firstTimer = bulkTimers.getFirstTimer();
    long startTime = queue.findStartTime();
    if (firstTimer != null) startTime = Math.min(startTime, firstTimer.getTimestamp());
    bulkTimers.logFiredTimers(startTime);
    tree.discardTombstonesBefore(startTime);
    bulkTimers.beginCopy(hotTree.beginCopy(sequence, bulkTimers.mayHaveSavedTimers()));
    return startTime;
  }

  /** Copies some frozen timers, and returns whether none is left. */
  boolean continueCopy() {
    return bulkTimers.continueCopy() && hotTree.continueCopy();
  }

  /**
   * Applies an entry of the runs, which arrive from the oldest on. Returns false if the caller must
   * also apply it to the rows. {@link #finishRestore} follows the last one.
   */
  boolean restoreEntry(BlockCursor entry) {
    EntryKey timerKey = entry.getKey();
    long timestamp = timerKey.getTime();
    restoredCount = timestamp == restoredTimestamp ? restoredCount + 1 : 1;
    restoredTimestamp = timestamp;
    boolean isTombstone = entry.getValueLength() == Rows.TOMBSTONE;
    BulkTimer timer = bulkTimers.findTimer(timestamp);
    if (timer == null && !isTombstone && restoredCount >= BulkTimers.MIN_TIMER_COUNT)
      timer = bulkTimers.createTimer(timestamp);
    if (timer == null) return false;
    recordKey.setRecordKeyOfTime(timerKey);
    if (isTombstone) deleteTimer(timestamp, recordKey);
    else timer.addTimer(recordKey);
    return !isTombstone;
  }

  /** Moves the rows whose timestamp has a bulk timer there, and orders the others. */
  void finishRestore() {
    RowTable table = tree.getTable();
    if (bulkTimers.getFirstTimer() != null) table.getArena().forEachRow(this::moveRowToBulkTimer);
    bulkTimers.markSaved();
    queue.rebuildLists();
  }

  private void moveRowToBulkTimer(int row) {
    RowTable table = tree.getTable();
    RowTable.readKey(table.getAddress(row), scratchKey);
    BulkTimer timer = bulkTimers.findTimer(scratchKey.getTime());
    if (timer == null) return;
    recordKey.setRecordKeyOfTime(scratchKey);
    timer.addTimer(recordKey);
    table.removeRow(row);
  }

  BulkTimers getBulkTimers() {
    return bulkTimers;
  }

  /** Releases all but the rows and the bulk timers. */
  void closeQueue() {
    queue.closeQueue();
  }
}
