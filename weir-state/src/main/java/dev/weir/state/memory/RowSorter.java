package dev.weir.state.memory;

import dev.weir.state.table.EntryKey;
import java.util.Arrays;

/**
 * The dirty rows of a frozen arena in unsigned key order. It sorts primitives of four key bytes and
 * a row, and then each range of equal bytes by the next four. The primitives are in native memory,
 * because a heap may be much smaller than the rows. Only one thread may use it.
 *
 * <p>Most keys of a time map or of timers start with one time. So the rows that share their first 8
 * bytes with a row from the middle of the arena are sorted separately, from the next byte on.
 */
public final class RowSorter implements AutoCloseable {
  /** The longest range that is sorted in a heap array. */
  private static final int MAX_BUFFER_LENGTH = 1 << 16;

  /** A shorter range is sorted by comparisons. */
  private static final int MIN_RADIX_LENGTH = 128;

  private static final int BYTE_VALUE_COUNT = 1 << Byte.SIZE;
  private static final int PREFETCH_COUNT = 32;

  private final RowArena arena;
  private final long itemBytes;
  private final long itemsAddress;
  private final long[] buffer;
  private final long[] addresses = new long[PREFETCH_COUNT];
  private final int capacity;
  private final long sharedPrefix;

  /** The rows that have {@link #sharedPrefix}. Their items come first. */
  private int sharedCount;

  /** The other rows, whose items end at {@link #capacity}. */
  private int otherCount;

  /** The other rows that precede those with {@link #sharedPrefix}. */
  private int lowerCount;

  public RowSorter(RowArena arena) {
    this.arena = arena;
    buffer = new long[Math.min(arena.getRowCount(), MAX_BUFFER_LENGTH)];
    capacity = arena.getRowCount();
    itemBytes = (capacity + 1L) * Long.BYTES;
    itemsAddress = NativeMemory.allocateBytes(itemBytes);
    sharedPrefix = capacity == 0 ? 0 : readPrefix(arena.getAddress(arena.findMiddleRow()));
    arena.forEachRow(this::addRowIfDirty);
    sortByDigits(0, sharedCount, Long.BYTES);
    sortByDigits(capacity - otherCount, capacity, 0);
  }

  private void addRowIfDirty(int row) {
    long address = arena.getAddress(row);
    if (!Rows.hasAnyFlag(address, Rows.DIRTY)) return;
    long prefix = readPrefix(address);
    if (prefix == sharedPrefix) {
      setItem(sharedCount++, readDigit(address, Long.BYTES), row);
    } else {
      setItem(capacity - ++otherCount, (int) (prefix >>> Integer.SIZE), row);
      lowerCount += Long.compareUnsigned(prefix, sharedPrefix) >>> 31;
    }
  }

  /** Entry keys have at least 8 bytes. */
  private static long readPrefix(long address) {
    return Long.reverseBytes(NativeMemory.getLong(Rows.getKeyAddress(address)));
  }

  public int getRowCount() {
    return sharedCount + otherCount;
  }

  public long getAddress(int index) {
    int sharedIndex = index - lowerCount;
    if (sharedIndex >= 0 && sharedIndex < sharedCount) return getItemAddress(sharedIndex);
    return getItemAddress(capacity - otherCount + (sharedIndex < 0 ? index : index - sharedCount));
  }

  private long getItemAddress(int itemIndex) {
    return arena.getAddress((int) getItem(itemIndex));
  }

  public boolean hasKeyAt(int index, EntryKey key) {
    return index >= 0 && index < getRowCount() && RowTable.hasKey(getAddress(index), key);
  }

  /** Returns {@link #getAddress} during a scan, and loads the following rows into the CPU cache. */
  public long scanAddress(int index) {
    if (index % PREFETCH_COUNT == 0) {
      int count = Math.min(getRowCount() - index, PREFETCH_COUNT);
      for (int i = 0; i < count; i++) addresses[i] = getAddress(index + i);
      NativeMemory.prefetchRanges(addresses, count, NativeMemory.CACHE_LINE_BYTES + Long.BYTES);
      // A copied row is not aligned, so it may end in a third cache line.
      NativeMemory.prefetchRanges(addresses, count, arena.getPrefetchBytes());
    }
    return getAddress(index);
  }

  private void sortRange(int start, int end, int keyOffset) {
    boolean hasKeyBytes = false;
    for (int i = start; i < end; i++) {
      long address = getItemAddress(i);
      hasKeyBytes |= Rows.getKeyLength(address) > keyOffset;
      setItem(i, readDigit(address, keyOffset), (int) getItem(i));
    }
    if (hasKeyBytes) {
      sortByDigits(start, end, keyOffset);
      return;
    }
    // The keys differ only in the number of trailing zero bytes.
    for (int i = start; i < end; i++)
      setItem(i, Rows.getKeyLength(getItemAddress(i)), (int) getItem(i));
    sortItems(start, end);
  }

  /** Returns four bytes of a row's key, which is padded with zeros. */
  private static int readDigit(long address, int keyOffset) {
    int remaining = Rows.getKeyLength(address) - keyOffset;
    if (remaining <= 0) return 0;
    int digit = Integer.reverseBytes(NativeMemory.getInt(Rows.getKeyAddress(address) + keyOffset));
    return remaining < Integer.BYTES
        ? digit & -1 << (Byte.SIZE * (Integer.BYTES - remaining))
        : digit;
  }

  /** Sorts items that hold their digits at {@code keyOffset}. */
  private void sortByDigits(int start, int end, int keyOffset) {
    sortItems(start, end);
    for (int first = start, next; first < end; first = next) {
      next = first + 1;
      while (next < end && (getItem(next) ^ getItem(first)) >>> Integer.SIZE == 0) next++;
      if (next - first > 1) sortRange(first, next, keyOffset + Integer.BYTES);
    }
  }

  /** Halves the range of the items' values, which are distinct, until a part fits the buffer. */
  private void sortItems(int start, int end) {
    if (isAscending(start, end)) return;
    int count = end - start;
    if (count <= buffer.length) {
      if (count < MIN_RADIX_LENGTH) sortByComparison(start, count);
      else sortByRadix(start, count);
      return;
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      minimum = Math.min(minimum, getItem(index));
      maximum = Math.max(maximum, getItem(index));
    }
    long pivot = minimum + ((maximum - minimum) >>> 1);
    int boundary = start;
    for (int index = start; index < end; index++) {
      // An unconditional swap avoids a branch that hashed keys make unpredictable.
      long item = getItem(index);
      setItem(index, getItem(boundary));
      setItem(boundary, item);
      boundary += item <= pivot ? 1 : 0;
    }
    sortItems(start, boundary);
    sortItems(boundary, end);
  }

  private void sortByComparison(int start, int count) {
    for (int index = 0; index < count; index++) buffer[index] = getItem(start + index);
    Arrays.sort(buffer, 0, count);
    for (int index = 0; index < count; index++) setItem(start + index, buffer[index]);
  }

  /** Sorts by each byte of the digits, from the lowest, alternately into the buffer and back. */
  private void sortByRadix(int start, int count) {
    int[] indexes = new int[Integer.BYTES * BYTE_VALUE_COUNT];
    for (int index = start; index < start + count; index++) {
      long item = getItem(index);
      for (int pass = 0; pass < Integer.BYTES; pass++) indexes[getBucket(item, pass)]++;
    }
    for (int bucket = 0, sum = 0; bucket < indexes.length; bucket++) {
      if (bucket % BYTE_VALUE_COUNT == 0) sum = 0;
      sum += indexes[bucket];
      indexes[bucket] = sum - indexes[bucket];
    }
    for (int pass = 0; pass < Integer.BYTES; pass += 2) {
      for (int index = start; index < start + count; index++) {
        long item = getItem(index);
        buffer[indexes[getBucket(item, pass)]++] = item;
      }
      for (int index = 0; index < count; index++)
        setItem(start + indexes[getBucket(buffer[index], pass + 1)]++, buffer[index]);
    }
  }

  private static int getBucket(long item, int pass) {
    int value = (int) ((item ^ Long.MIN_VALUE) >>> (Integer.SIZE + pass * Byte.SIZE));
    return pass * BYTE_VALUE_COUNT + (value & (BYTE_VALUE_COUNT - 1));
  }

  /** Rows with equal digits, such as those of one time, are usually in order already. */
  private boolean isAscending(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (getItem(index - 1) > getItem(index)) return false;
    }
    return true;
  }

  private void setItem(int index, int digit, int row) {
    setItem(
        index, (long) (digit ^ Integer.MIN_VALUE) << Integer.SIZE | Integer.toUnsignedLong(row));
  }

  private long getItem(int index) {
    return NativeMemory.getLong(itemsAddress + (long) index * Long.BYTES);
  }

  private void setItem(int index, long item) {
    NativeMemory.putLong(itemsAddress + (long) index * Long.BYTES, item);
  }

  @Override
  public void close() {
    NativeMemory.freeBytes(itemsAddress, itemBytes);
  }
}
