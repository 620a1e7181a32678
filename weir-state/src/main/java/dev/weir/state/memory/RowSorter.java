package dev.weir.state.memory;

import dev.weir.state.table.EntryKey;
import java.util.Arrays;

/**
 * The dirty rows of a frozen arena in unsigned key order. It sorts primitives of four key bytes and
 * a row, and then each range of equal bytes by the next four.
 */
public final class RowSorter {
  private static final int PREFETCH_COUNT = 32;

  private final RowArena arena;
  private final long[] items;
  private final long[] addresses = new long[PREFETCH_COUNT];
  private int rowCount;

  public RowSorter(RowArena arena) {
    this.arena = arena;
    items = new long[arena.getRowCount()];
    arena.forEachRow(this::addRowIfDirty);
    sortRange(0, rowCount, 0);
  }

  private void addRowIfDirty(int row) {
    if (!Rows.hasAnyFlag(arena.getAddress(row), Rows.DIRTY)) return;

    items[rowCount++] = Integer.toUnsignedLong(row);
  }

  public int getRowCount() {
    return rowCount;
  }

  public long getAddress(int index) {
    return arena.getAddress((int) items[index]);
  }

  public boolean hasKeyAt(int index, EntryKey key) {
    return index >= 0 && index < rowCount && RowTable.hasKey(getAddress(index), key);
  }

  /** Returns {@link #getAddress} during a scan, and loads the following rows into the CPU cache. */
  public long scanAddress(int index) {
    if (index % PREFETCH_COUNT == 0) {
      int count = Math.min(rowCount - index, PREFETCH_COUNT);
      for (int i = 0; i < count; i++) addresses[i] = getAddress(index + i);
      NativeMemory.prefetchRanges(addresses, count, NativeMemory.CACHE_LINE_BYTES + Long.BYTES);
    }
    return getAddress(index);
  }

  private void sortRange(int start, int end, int keyOffset) {
    boolean hasKeyBytes = false;
    for (int i = start; i < end; i++) {
      long address = getAddress(i);
      int remaining = Rows.getKeyLength(address) - keyOffset;
      int digit = 0;
      if (remaining > 0) {
        hasKeyBytes = true;
        digit = Integer.reverseBytes(NativeMemory.getInt(Rows.getKeyAddress(address) + keyOffset));
        if (remaining < Integer.BYTES) digit &= -1 << (Byte.SIZE * (Integer.BYTES - remaining));
      }
      setDigit(i, digit);
    }
    if (!hasKeyBytes) {
      // The keys differ only in the number of trailing zero bytes.
      for (int i = start; i < end; i++) setDigit(i, Rows.getKeyLength(getAddress(i)));
    }
    Arrays.sort(items, start, end);
    for (int first = start, next; hasKeyBytes && first < end; first = next) {
      next = first + 1;
      while (next < end && (items[next] ^ items[first]) >>> Integer.SIZE == 0) next++;
      if (next - first > 1) sortRange(first, next, keyOffset + Integer.BYTES);
    }
  }

  private void setDigit(int index, int digit) {
    items[index] =
        ((long) (digit ^ Integer.MIN_VALUE) << Integer.SIZE) | (items[index] & 0xFFFF_FFFFL);
  }
}
