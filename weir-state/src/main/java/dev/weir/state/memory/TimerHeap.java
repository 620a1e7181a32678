package dev.weir.state.memory;

/**
 * A binary min-heap of timers in native memory, ordered by timestamp. Single-threaded. An entry
 * identifies its row by the key's hash, because rows move.
 */
public final class TimerHeap {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MIN_CAPACITY = 16;

  private final MemoryBudget.Account account;
  private long address;
  private long capacity;
  private long entryCount;

  public TimerHeap(MemoryBudget.Account account) {
    this.account = account;
  }

  public long getEntryCount() {
    return entryCount;
  }

  /** Returns the earliest timestamp of a heap that is not empty. */
  public long getFirstTimestamp() {
    return getTimestamp(0);
  }

  public void addTimer(long timestamp, int hash) {
    if (entryCount == capacity) resizeTo(Math.max(MIN_CAPACITY, capacity + capacity / 2));
    fillGap(entryCount++, timestamp, hash);
  }

  /** Removes the earliest entry of a heap that is not empty, and returns its hash. */
  public int removeFirstTimer() {
    int firstHash = getHash(0);
    long lastIndex = --entryCount;
    long lastTimestamp = getTimestamp(lastIndex);
    long index = 0;
    for (long child = 1; child < lastIndex; child = 2 * index + 1) {
      if (child + 1 < lastIndex && getTimestamp(child + 1) < getTimestamp(child)) child++;
      if (getTimestamp(child) >= lastTimestamp) break;
      setEntry(index, getTimestamp(child), getHash(child));
      index = child;
    }
    setEntry(index, lastTimestamp, getHash(lastIndex));
    if (entryCount < capacity / 4) resizeTo(2 * entryCount);
    return firstHash;
  }

  /** Removes all entries and frees their memory. */
  public void clearTimers() {
    entryCount = 0;
    resizeTo(0);
  }

  private void fillGap(long gapIndex, long timestamp, int hash) {
    long index = gapIndex;
    while (index > 0 && getTimestamp((index - 1) / 2) > timestamp) {
      long parent = (index - 1) / 2;
      setEntry(index, getTimestamp(parent), getHash(parent));
      index = parent;
    }
    setEntry(index, timestamp, hash);
  }

  private void resizeTo(long newCapacity) {
    long newAddress = newCapacity == 0 ? 0 : account.allocateBytes(newCapacity * ENTRY_BYTES);
    if (entryCount > 0) NativeMemory.moveBytes(address, newAddress, entryCount * ENTRY_BYTES);
    if (capacity > 0) account.freeBytes(address, capacity * ENTRY_BYTES);
    address = newAddress;
    capacity = newCapacity;
  }

  private long getTimestamp(long index) {
    return NativeMemory.getLong(address + index * ENTRY_BYTES);
  }

  private int getHash(long index) {
    return NativeMemory.getInt(address + index * ENTRY_BYTES + Long.BYTES);
  }

  private void setEntry(long index, long timestamp, int hash) {
    NativeMemory.putLong(address + index * ENTRY_BYTES, timestamp);
    NativeMemory.putInt(address + index * ENTRY_BYTES + Long.BYTES, hash);
  }
}
