package dev.weir.state.store;

import static dev.weir.state.memory.RowTable.NO_ROW;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.RowTable;
import dev.weir.state.memory.Rows;
import dev.weir.state.table.BlockCursor;
import dev.weir.state.table.EntryKey;
import dev.weir.state.table.LargeValueLimit;
import dev.weir.state.table.RunCursor;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Applies restored entries to a tree in batches, so that the cache misses of their index slots and
 * rows overlap. A key's entries arrive from the oldest to the newest, and are applied in that
 * order.
 */
final class RestoreBatch {
  private static final int MAX_ENTRY_COUNT = 128;
  private static final int MAX_BATCH_BYTES = 16 << 10;

  private final HotTree tree;
  private final RowTable table;
  private final Predicate<BlockCursor> otherTarget;
  private final EntryKey[] keys = new EntryKey[MAX_ENTRY_COUNT];
  private final long[] hashes = new long[MAX_ENTRY_COUNT];
  private final int[] sequences = new int[MAX_ENTRY_COUNT];
  private final int[] valueLengths = new int[MAX_ENTRY_COUNT];
  private final int[] probableRows = new int[MAX_ENTRY_COUNT];
  private final long[] addresses = new long[MAX_ENTRY_COUNT];
  private ByteArrayOutput values = ValueBuffers.createBuffer();
  private int entryCount;

  /** An entry that {@code otherTarget} takes gets no row. */
  RestoreBatch(HotTree tree, Predicate<BlockCursor> otherTarget) {
    this.otherTarget = otherTarget;
    this.tree = tree;
    table = tree.getTable();
    Arrays.setAll(keys, _ -> new EntryKey());
  }

  /**
   * Applies the current entry of {@code cursor} and all that follow. Returns false, with entries
   * left, as soon as {@code exceedsMemory} holds.
   */
  boolean loadEntries(RunCursor cursor, BooleanSupplier exceedsMemory) throws IOException {
    BlockCursor entry = cursor.getEntry();
    int otherCount = 0;
    do {
      if (entry.lacksValue()) {
        LargeValueLimit.SCANS.runAction(entry.getValueLength(), () -> applyLargeEntry(cursor));
      } else if (otherTarget.test(entry)) {
        if (++otherCount % MAX_ENTRY_COUNT != 0) continue;
      } else {
        addEntry(entry);
        if (entryCount < MAX_ENTRY_COUNT && values.getLength() < MAX_BATCH_BYTES) continue;
        applyEntries();
      }
      if (exceedsMemory.getAsBoolean()) return false;
    } while (cursor.advanceEntry());
    applyEntries();
    return !exceedsMemory.getAsBoolean();
  }

  private void applyLargeEntry(RunCursor cursor) throws IOException {
    cursor.loadValue();
    addEntry(cursor.getEntry());
    cursor.releaseBlock();
    applyEntries();
    values = ValueBuffers.createBuffer();
  }

  private void addEntry(BlockCursor entry) {
    keys[entryCount].copyFrom(entry.getKey());
    hashes[entryCount] = entry.getKey().computeHash();
    sequences[entryCount] = entry.getSequence();
    valueLengths[entryCount++] =
        tree.getDroppedStates()
            .copyValue(
                entry.getKey(),
                entry.getBytes(),
                entry.getValueOffset(),
                entry.getValueLength(),
                values);
  }

  private void applyEntries() {
    table.prefetchRows(hashes, probableRows, addresses, entryCount);
    for (int index = 0, valueOffset = 0; index < entryCount; index++) {
      applyEntry(index, valueOffset);
      valueOffset += Math.max(0, valueLengths[index]);
    }
    entryCount = 0;
    values.truncateTo(0);
    table.freeGarbagePages();
  }

  private void applyEntry(int index, int valueOffset) {
    int row = table.findRow(keys[index]);
    if (valueLengths[index] != Rows.TOMBSTONE) {
      tree.markStored(
          table.writeRow(row, keys[index], values.getArray(), valueOffset, valueLengths[index]),
          sequences[index]);
    } else if (row != NO_ROW) {
      table.removeRow(row);
    }
  }
}
