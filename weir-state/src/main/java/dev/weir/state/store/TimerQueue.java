package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.TimerHeap;
import dev.weir.state.table.EntryKey;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the timers of a {@link TimerTree} in lists of keys, grouped by timestamp.
 *
 * <p>Invariant: every timer that has a row is in its timestamp's list or in {@link
 * #unlistedTimers}, and no list is later than an unlisted timer. Both may also name deleted timers,
 * which are skipped.
 */
final class TimerQueue {
  private static final int PREFETCH_COUNT = 64;
  private static final int MIN_REBUILD_COUNT = 1024;

  /** A longer list stays, because the next snapshot stores the converted timers again. */
  private static final int MAX_CONVERTED_COUNT = 4096;

  /**
   * A {@link TimerGroup} and its map entry are five objects, which the launcher aligns to 64 bytes.
   */
  private static final int GROUP_HEAP_BYTES = 5 * 64;

  private static final byte[] NO_BYTES = {};

  /** The record keys of one timestamp, each after its length. */
  private static final class TimerGroup {
    final ByteArrayOutput keys = new ByteArrayOutput(16);
    int readOffset;
    int prefetchOffset;
    int unreadCount;

    long getHeapBytes() {
      return (long) GROUP_HEAP_BYTES + keys.getArray().length;
    }
  }

  private final TimerTree tree;
  private final RowTable table;
  private final RowTable keyTable;
  private final TreeMap<Long, TimerGroup> groups = new TreeMap<>();
  private final EntryKey timerKey = new EntryKey();
  private final EntryKey scratchKey = new EntryKey();
  private final ByteArrayInput input = new ByteArrayInput(NO_BYTES);
  private final WriteBatch registrations =
      new WriteBatch((row, key, _, _, _) -> addTimer(row, key));
  private long[] keyHashes = {};
  private long[] timerHashes = {};
  private int[] prefetchedRows = {};
  private long[] prefetchedAddresses = {};
  private long listedCount;
  private long heapBytes;
  private long removedTimestamp;

  /** The later timers, for which the lists have no space within their heap limit. */
  private final TimerHeap unlistedTimers;

  /** A lower bound of the timestamps in {@link #registrations}. */
  private long minPendingTimestamp = Long.MAX_VALUE;

  /** The first key of {@link #groups}, or the highest value if it is empty. */
  private long firstTimestamp = Long.MAX_VALUE;

  /** A timestamp whose list has reached the length of a bulk timer. */
  private @Nullable Long sharedTimestamp;

  TimerQueue(TimerTree tree, RowTable keyTable, TimerHeap unlistedTimers) {
    this.unlistedTimers = unlistedTimers;
    this.tree = tree;
    this.keyTable = keyTable;
    table = tree.getTable();
  }

  void registerTimer(long timestamp, EntryKey recordKey) {
    minPendingTimestamp = Math.min(minPendingTimestamp, timestamp);
    registrations.addWrite(table, timestamp, recordKey);
  }

  /** Applies all registrations, and returns a time that no timer precedes. */
  long findStartTime() {
    applyRegistrations();
    long time = tree.getHorizonTimestamp();
    if (!groups.isEmpty()) return Math.min(time, groups.firstKey());
    return hasUnlistedTimer(time) ? unlistedTimers.getFirstTimestamp() : time;
  }

  /** Must precede any read of the tree that a pending registration could change. */
  void applyRegistrations() {
    registrations.applyWrites(table);
    minPendingTimestamp = Long.MAX_VALUE;
  }

  private void addTimer(int row, EntryKey key) {
    if (tree.hasTimer(row)) return;
    tree.addTimer(row, key);
    TimerGroup group = listTimer(key);
    if (group != null
        && group.unreadCount % BulkTimers.MIN_TIMER_COUNT == 0
        && group.unreadCount <= MAX_CONVERTED_COUNT) sharedTimestamp = key.getTime();
    if (listedCount + unlistedTimers.getEntryCount() > 2L * table.getRowCount() + MIN_REBUILD_COUNT)
      rebuildLists();
  }

  void deleteTimer(long timestamp, EntryKey recordKey) {
    applyRegistrations();
    timerKey.setTimeKey(timestamp, recordKey);
    tree.deleteTimer(table.findRow(timerKey), timerKey);
  }

  /**
   * Returns a timestamp with enough timers for {@link #removeTimers}, all of them listed, or null.
   */
  @Nullable Long pollSharedTimestamp() {
    if (sharedTimestamp == null) return null;
    applyRegistrations();
    Long timestamp = Objects.requireNonNull(sharedTimestamp);
    sharedTimestamp = null;
    return groups.containsKey(timestamp) && !hasUnlistedTimer(timestamp) ? timestamp : null;
  }

  /**
   * Deletes the timers of {@link #pollSharedTimestamp}, and passes their keys to {@code action}.
   */
  void removeTimers(long timestamp, Consumer<EntryKey> action) {
    forEachKey(
        timestamp,
        timestamp,
        Integer.MAX_VALUE,
        key -> {
          timerKey.setTimeKey(timestamp, key);
          int row = table.findRow(timerKey);
          if (!tree.hasTimer(row)) return;
          tree.deleteTimer(row, timerKey);
          action.accept(key);
        });
    removeGroup(timestamp);
  }

  /** Returns whether a timer precedes {@code timestamp}, which must precede the horizon. */
  boolean hasTimerBefore(long timestamp) {
    if (Math.min(firstTimestamp, minPendingTimestamp) >= timestamp && !hasUnlistedTimer(timestamp))
      return false;
    applyRegistrations();
    return timestamp > Long.MIN_VALUE && findDueTimer(timestamp - 1, false) != NO_ROW;
  }

  void sweepRows() {
    if (tree.sweepRows()) rebuildLists();
  }

  void collectGarbage() {
    // A collection would move the rows of a timestamp that is firing, just before they are removed.
    if (groups.isEmpty() || groups.firstEntry().getValue().readOffset == 0) table.collectGarbage();
  }

  /**
   * Returns the median of the listed timers before the horizon, so that each eviction lowers it.
   */
  long findMedianTimestamp() {
    if (groups.isEmpty()) refillLists();
    SortedMap<Long, TimerGroup> earlyGroups = groups.headMap(tree.getHorizonTimestamp());
    long remainingBytes =
        earlyGroups.values().stream().mapToLong(group -> group.keys.getLength()).sum() / 2;
    for (Map.Entry<Long, TimerGroup> group : earlyGroups.entrySet()) {
      remainingBytes -= group.getValue().keys.getLength();
      if (remainingBytes < 0) return group.getKey();
    }
    return tree.getHorizonTimestamp();
  }

  /** Returns the list to which it added {@code key}, or null. */
  private @Nullable TimerGroup listTimer(EntryKey key) {
    if (hasUnlistedTimer(key.getTime())) {
      unlistedTimers.addTimer(key.getTime(), (int) key.computeHash());
      return null;
    }
    long previousBytes = heapBytes;
    TimerGroup group = appendKey(key);
    if (heapBytes != previousBytes) trimLists();
    return group;
  }

  private boolean hasUnlistedTimer(long maxTimestamp) {
    return unlistedTimers.getEntryCount() > 0 && unlistedTimers.getFirstTimestamp() <= maxTimestamp;
  }

  /** Adds {@code key} to its list, which it returns. */
  private TimerGroup appendKey(EntryKey key) {
    firstTimestamp = Math.min(firstTimestamp, key.getTime());
    TimerGroup group = groups.computeIfAbsent(key.getTime(), _ -> new TimerGroup());
    ByteArrayOutput keys = group.keys;
    long previousBytes = keys.getLength() == 0 ? 0 : group.getHeapBytes();
    keys.writeVarLong(key.getLength() - Long.BYTES);
    keys.writeBytes(key.getBytes(), Long.BYTES, key.getLength() - Long.BYTES);
    group.unreadCount++;
    listedCount++;
    heapBytes += group.getHeapBytes() - previousBytes;
    return group;
  }

  /** Moves the latest lists above the limit to {@link #unlistedTimers}. */
  private void trimLists() {
    while (heapBytes > tree.getHeapLimitBytes()) {
      long timestamp = groups.lastKey();
      TimerGroup group = groups.lastEntry().getValue();
      for (int offset = group.readOffset; offset < group.keys.getLength(); ) {
        offset = readKey(group, offset);
        timerKey.setTimeKey(timestamp, scratchKey);
        unlistedTimers.addTimer(timestamp, (int) timerKey.computeHash());
      }
      removeGroup(timestamp);
    }
  }

  /** Fills half of the empty lists' limit with the earliest unlisted timers, and at least one. */
  private void refillLists() {
    while (unlistedTimers.getEntryCount() > 0 && heapBytes <= tree.getHeapLimitBytes() / 2) {
      long timestamp = unlistedTimers.getFirstTimestamp();
      table.forEachRowWithHash(
          unlistedTimers.removeFirstTimer(),
          row -> {
            RowTable.readKey(table.getAddress(row), timerKey);
            if (timerKey.getTime() == timestamp) appendKey(timerKey);
          });
    }
  }

  private void removeGroup(long timestamp) {
    TimerGroup group = Objects.requireNonNull(groups.remove(timestamp));
    heapBytes -= group.getHeapBytes();
    listedCount -= group.unreadCount;
    if (timestamp == firstTimestamp)
      firstTimestamp = groups.isEmpty() ? Long.MAX_VALUE : groups.firstKey();
  }

  void rebuildLists() {
    groups.clear();
    firstTimestamp = Long.MAX_VALUE;
    listedCount = 0;
    heapBytes = 0;
    unlistedTimers.clearTimers();
    RowArena arena = table.getArena();
    arena.forEachRow(
        row -> {
          if (!tree.hasTimer(row)) return;
          RowTable.readKey(arena.getAddress(row), scratchKey);
          listTimer(scratchKey);
        });
  }

  /** Removes the earliest timer up to {@code watermark}, and copies its key to {@code target}. */
  boolean removeDueTimer(long watermark, EntryKey target) {
    int row;
    while ((row = findDueTimer(watermark, true)) == NO_ROW) {
      if (!tree.mayLackTimers(watermark)) return false;
      loadTimers();
    }
    tree.deleteTimer(row, timerKey);
    target.copyFrom(scratchKey);
    removedTimestamp = timerKey.getTime();
    return true;
  }

  /**
   * Returns the key of the timer that {@link #removeDueTimer} would remove without a load, or null.
   * It is valid until the next call.
   */
  @Nullable EntryKey peekDueKey(long watermark) {
    return findDueTimer(watermark, false) == NO_ROW ? null : scratchKey;
  }

  /**
   * Visits up to {@code maxCount} listed keys of a range of timestamps, and returns their count.
   */
  int forEachKey(long minTimestamp, long maxTimestamp, int maxCount, Consumer<EntryKey> action) {
    int count = 0;
    for (TimerGroup group : groups.subMap(minTimestamp, true, maxTimestamp, true).values()) {
      for (int offset = group.readOffset; offset < group.keys.getLength(); count++) {
        if (count == maxCount) return count;
        offset = readKey(group, offset);
        action.accept(scratchKey);
      }
    }
    return count;
  }

  void loadTimers() {
    tree.loadTimers(this::listTimer);
  }

  /**
   * Returns the row of the earliest timer up to {@code watermark}, and sets {@link #timerKey} and
   * {@link #scratchKey}. Returns {@code NO_ROW} if there is none or the runs may have an earlier
   * one.
   */
  private int findDueTimer(long watermark, boolean removesFromList) {
    while (true) {
      Map.Entry<Long, TimerGroup> first = groups.firstEntry();
      // Later registrations stay batched, because many timers register their successor.
      if (first == null || minPendingTimestamp <= first.getKey()) {
        applyRegistrations();
        first = groups.firstEntry();
      }
      if (first == null && hasUnlistedTimer(watermark)) {
        refillLists();
        continue;
      }
      if (first == null || first.getKey() > watermark) return NO_ROW;
      long timestamp = first.getKey();
      if (timestamp > Long.MIN_VALUE && tree.mayLackTimers(timestamp - 1)) return NO_ROW;
      TimerGroup group = first.getValue();
      if (group.readOffset == group.prefetchOffset) prefetchRows(timestamp, group);
      int nextOffset = readKey(group, group.readOffset);
      timerKey.setTimeKey(timestamp, scratchKey);
      int row = table.findRow(timerKey);
      boolean hasTimer = tree.hasTimer(row);
      if (removesFromList || !hasTimer) {
        group.readOffset = nextOffset;
        group.unreadCount--;
        listedCount--;
        if (nextOffset == group.keys.getLength()) removeGroup(timestamp);
      }
      if (hasTimer) return row;
    }
  }

  long getRemovedTimestamp() {
    return removedTimestamp;
  }

  /** Reads the key at {@code offset} into {@link #scratchKey}, and returns the next offset. */
  private int readKey(TimerGroup group, int offset) {
    input.resetTo(group.keys.getArray(), offset);
    int length = (int) input.readVarLong();
    scratchKey.setBytes(group.keys.getArray(), input.getPosition(), length);
    return input.getPosition() + length;
  }

  private void prefetchRows(long timestamp, TimerGroup group) {
    if (keyHashes.length == 0) {
      keyHashes = new long[PREFETCH_COUNT];
      timerHashes = new long[PREFETCH_COUNT];
      prefetchedRows = new int[PREFETCH_COUNT];
      prefetchedAddresses = new long[PREFETCH_COUNT];
    }
    int count = 0;
    for (; count < PREFETCH_COUNT && group.prefetchOffset < group.keys.getLength(); count++) {
      group.prefetchOffset = readKey(group, group.prefetchOffset);
      timerKey.setTimeKey(timestamp, scratchKey);
      keyHashes[count] = scratchKey.computeHash();
      timerHashes[count] = timerKey.computeHash();
    }
    table.prefetchRows(timerHashes, prefetchedRows, prefetchedAddresses, count);
    keyTable.prefetchRows(keyHashes, prefetchedRows, prefetchedAddresses, count);
  }

  void closeQueue() {
    unlistedTimers.clearTimers();
  }
}
