package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.RowArena;
import dev.weir.state.memory.RowTable;
import dev.weir.state.table.EntryKey;
import java.util.Map;
import java.util.TreeMap;

/**
 * The timers of a store. A resident tree with one empty entry for each timer is the truth, and is
 * what snapshots contain. The order comes from lists of keys, grouped by timestamp.
 *
 * <p>Invariant: every timer is in its timestamp's list. A list may also name deleted timers, which
 * are skipped.
 */
final class TimerQueue {
  private static final int PREFETCH_COUNT = 64;
  private static final int MIN_REBUILD_COUNT = 1024;
  private static final byte[] NO_BYTES = {};

  /** The record keys of one timestamp, each after its length. */
  private static final class TimerGroup {
    final ByteArrayOutput keys = new ByteArrayOutput(16);
    int readOffset;
    int prefetchOffset;
  }

  private final HotTree tree;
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
  private long listedCount;
  private long removedTimestamp;

  TimerQueue(HotTree tree, RowTable keyTable) {
    this.tree = tree;
    this.keyTable = keyTable;
    table = tree.getTable();
  }

  void registerTimer(long timestamp, EntryKey recordKey) {
    registrations.addWrite(table, timestamp, recordKey);
  }

  /** Must precede any read of the tree. */
  void applyRegistrations() {
    registrations.applyWrites(table);
  }

  private void addTimer(int row, EntryKey key) {
    if (row != RowTable.NO_ROW) return;
    table.setDirty(table.insertRow(key, 0));
    listTimer(key);
    if (listedCount > 2L * table.getRowCount() + MIN_REBUILD_COUNT) rebuildLists();
  }

  /** Deletes a timer, and returns whether it existed. */
  boolean deleteTimer(long timestamp, EntryKey recordKey) {
    applyRegistrations();
    timerKey.setTimeKey(timestamp, recordKey);
    int row = table.findRow(timerKey);
    if (row == RowTable.NO_ROW) return false;
    tree.deleteEntry(row);
    return true;
  }

  private void listTimer(EntryKey key) {
    ByteArrayOutput keys = groups.computeIfAbsent(key.getTime(), _ -> new TimerGroup()).keys;
    keys.writeVarLong(key.getLength() - Long.BYTES);
    keys.writeBytes(key.getBytes(), Long.BYTES, key.getLength() - Long.BYTES);
    listedCount++;
  }

  void rebuildLists() {
    groups.clear();
    listedCount = 0;
    RowArena arena = table.getArena();
    arena.forEachRow(
        row -> {
          RowTable.readKey(arena.getAddress(row), scratchKey);
          listTimer(scratchKey);
        });
  }

  /** Removes the earliest timer up to {@code watermark}, and copies its key to {@code target}. */
  boolean removeDueTimer(long watermark, EntryKey target) {
    applyRegistrations();
    for (Map.Entry<Long, TimerGroup> first;
        (first = groups.firstEntry()) != null && first.getKey() <= watermark; ) {
      long timestamp = first.getKey();
      TimerGroup group = first.getValue();
      if (group.readOffset == group.prefetchOffset) prefetchRows(timestamp, group);
      group.readOffset = readKey(group, group.readOffset);
      if (group.readOffset == group.keys.getLength()) groups.remove(timestamp);
      listedCount--;
      if (deleteTimer(timestamp, scratchKey)) {
        target.copyFrom(scratchKey);
        removedTimestamp = timestamp;
        return true;
      }
    }
    return false;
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
    }
    int count = 0;
    for (; count < PREFETCH_COUNT && group.prefetchOffset < group.keys.getLength(); count++) {
      group.prefetchOffset = readKey(group, group.prefetchOffset);
      timerKey.setTimeKey(timestamp, scratchKey);
      keyHashes[count] = scratchKey.computeHash();
      timerHashes[count] = timerKey.computeHash();
    }
    table.prefetchRows(timerHashes, prefetchedRows, count);
    keyTable.prefetchRows(keyHashes, prefetchedRows, count);
  }
}
