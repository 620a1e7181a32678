package dev.weir.state.store;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.state.memory.RowTable;
import dev.weir.state.table.EntryKey;

/**
 * Delays writes to a table, so that the cache misses of their index slots overlap. The owner calls
 * {@link #applyWrites} before it reads the table.
 */
final class WriteBatch {
  private static final int MAX_WRITE_COUNT = 32;
  private static final int MAX_VALUE_BYTES = 4096;

  /** Applies one write. {@code row} is the key's current row, or {@code NO_ROW}. */
  @FunctionalInterface
  interface Writer {
    void writeEntry(int row, EntryKey key, byte[] value, int offset, int length);
  }

  private final Writer writer;
  private final EntryKey[] keys = new EntryKey[MAX_WRITE_COUNT];
  private final long[] hashes = new long[MAX_WRITE_COUNT];
  private final long[] addresses = new long[MAX_WRITE_COUNT];
  private final int[] valueEnds = new int[MAX_WRITE_COUNT];
  private ByteArrayOutput values = ValueBuffers.createBuffer();
  private int count;

  WriteBatch(Writer writer) {
    this.writer = writer;
  }

  /** Returns the output to which the value of the next {@link #addWrite} is appended. */
  ByteArrayOutput startValue() {
    values.truncateTo(getValueStart(count));
    return values;
  }

  private int getValueStart(int index) {
    return index == 0 ? 0 : valueEnds[index - 1];
  }

  void addWrite(RowTable table, long time, EntryKey recordKey) {
    ValueBuffers.checkValueLength(values.getLength() - getValueStart(count));
    if (keys[count] == null) keys[count] = new EntryKey();
    keys[count].setTimeKey(time, recordKey);
    valueEnds[count++] = values.getLength();
    if (count == MAX_WRITE_COUNT || values.getLength() > MAX_VALUE_BYTES) applyWrites(table);
  }

  void applyWrites(RowTable table) {
    int writeCount = count;
    if (writeCount == 0) return;
    count = 0;
    for (int i = 0; i < writeCount; i++) hashes[i] = keys[i].retainHash();
    table.prefetchSlots(hashes, addresses, writeCount);
    for (int i = 0; i < writeCount; i++) {
      int start = getValueStart(i);
      writer.writeEntry(
          table.findRow(keys[i]), keys[i], values.getArray(), start, valueEnds[i] - start);
    }
    if (ValueBuffers.isOversized(values)) values = ValueBuffers.createBuffer();
    if (table.hasGrown()) table.collectDeadRows();
  }
}
