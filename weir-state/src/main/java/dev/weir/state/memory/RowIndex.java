package dev.weir.state.memory;

/**
 * An off-heap linear-probing index, at most half full. A slot is 32 bits of the key's hash and a
 * row, or 0 if it is empty, so that resizing and removal read no row.
 */
final class RowIndex {
  private static final int MIN_CAPACITY = 8;
  private static final int MAX_CAPACITY = 1 << 30;
  private static final int PREFETCHED_SLOT_COUNT = 3;

  private final MemoryBudget.Account account;

  /** 0 until the first row is added, and after {@link #freeSlots}. */
  private long slotsAddress;

  private int mask = -1;
  private int rowCount;

  RowIndex(MemoryBudget.Account account) {
    this.account = account;
  }

  long getByteCount() {
    return (mask + 1L) * Long.BYTES;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the slot at {@code position}, modulo the capacity. The index must not be empty. */
  long getSlot(int position) {
    return NativeMemory.getLong(getSlotAddress(position));
  }

  /** Loads the first slots that each lookup probes, and overwrites {@code addresses}. */
  void prefetchSlots(long[] hashes, long[] addresses, int count) {
    int lastPosition = mask + 1 - PREFETCHED_SLOT_COUNT;
    for (int i = 0; i < count; i++)
      addresses[i] = getSlotAddress(Math.min((int) hashes[i] & mask, lastPosition));
    NativeMemory.prefetchRanges(addresses, count, PREFETCHED_SLOT_COUNT * Long.BYTES);
  }

  /** Stores the first row that has the low 32 bits of each hash, or 0. */
  void findProbableRows(long[] hashes, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      int hash = (int) hashes[i];
      long slot = getSlot(hash);
      for (int position = hash + 1; slot != 0 && getSlotHash(slot) != hash; position++) {
        slot = getSlot(position);
      }
      rows[i] = (int) slot;
    }
  }

  static int getSlotHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private long getSlotAddress(int position) {
    return slotsAddress + (long) (position & mask) * Long.BYTES;
  }

  private static long createSlot(int hash, int row) {
    return ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(row);
  }

  void addRow(int hash, int row) {
    if (rowCount >= (mask + 1) / 2) resizeFor(rowCount + 1L);
    insertSlot(createSlot(hash, row));
    rowCount++;
  }

  private void insertSlot(long slot) {
    int position = getSlotHash(slot);
    while (getSlot(position) != 0) position++;
    NativeMemory.putLong(getSlotAddress(position), slot);
  }

  void replaceRow(int hash, int oldRow, int newRow) {
    NativeMemory.putLong(getSlotAddress(findPosition(hash, oldRow)), createSlot(hash, newRow));
  }

  void removeRow(int hash, int row) {
    int gap = findPosition(hash, row);
    long slot;
    for (int position = gap + 1; (slot = getSlot(position)) != 0; position++) {
      if (((position - getSlotHash(slot)) & mask) >= ((position - gap) & mask)) {
        NativeMemory.putLong(getSlotAddress(gap), slot);
        gap = position;
      }
    }
    NativeMemory.putLong(getSlotAddress(gap), 0);
    rowCount--;
  }

  private int findPosition(int hash, int row) {
    for (int position = hash; ; position++) {
      long slot = getSlot(position);
      if ((int) slot == row) return position;
      if (slot == 0) throw new IllegalStateException("The index has no slot for row=" + row);
    }
  }

  void shrinkIfSparse() {
    if (mask >= MIN_CAPACITY * 16 && rowCount < mask / 16) resizeFor(rowCount * 2L);
  }

  void resizeFor(long expectedRowCount) {
    long minCapacity = Math.max(MIN_CAPACITY, 2 * Math.max(expectedRowCount, rowCount));
    long capacity = Long.highestOneBit(minCapacity - 1) * 2;
    if (capacity > MAX_CAPACITY) {
      throw new IllegalStateException(
          "One task holds %d rows in memory, which is the limit. Raise the parallelism."
              .formatted(expectedRowCount));
    }
    if (capacity == mask + 1L) return;
    long oldAddress = slotsAddress;
    long oldBytes = getByteCount();
    slotsAddress = account.allocateBytes(capacity * Long.BYTES);
    mask = (int) capacity - 1;
    NativeMemory.clearBytes(slotsAddress, capacity * Long.BYTES);
    for (long offset = 0; offset < oldBytes; offset += Long.BYTES) {
      long slot = NativeMemory.getLong(oldAddress + offset);
      if (slot != 0) insertSlot(slot);
    }
    if (oldAddress != 0) account.freeBytes(oldAddress, oldBytes);
  }

  void freeSlots() {
    if (slotsAddress != 0) account.freeBytes(slotsAddress, getByteCount());
    slotsAddress = 0;
    mask = -1;
    rowCount = 0;
  }
}
