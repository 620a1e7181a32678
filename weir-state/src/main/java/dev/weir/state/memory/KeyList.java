package dev.weir.state.memory;

import dev.weir.state.table.EntryKey;

/**
 * An append-only list of record keys in native memory, with a hash index. Single-threaded. A key is
 * its 8-byte hash and a <em>suffix</em>, which is empty for a record key of 8 bytes.
 *
 * <p>The index is at most half full. A slot is 0, or a key's position plus 1 in the bits of {@link
 * #slotMask} and its hash in the others, so that a collision rarely reads the list.
 */
public final class KeyList {
  private static final int MIN_CAPACITY = 32;
  private static final int MAX_CAPACITY = 1 << 29;

  /** The hash of one key, and two slots. */
  private static final int BYTES_PER_KEY = Long.BYTES + 2 * Integer.BYTES;

  private final MemoryBudget.Account account;
  private long hashesAddress;
  private long slotsAddress;
  private int capacity;
  private int slotMask;
  private int keyCount;
  private int indexedCount;

  /** The offset of each suffix and of the last one's end, or 0 while all suffixes are empty. */
  private long offsetsAddress;

  private long suffixesAddress;
  private long suffixCapacity;

  public KeyList(MemoryBudget.Account account, int expectedCount) {
    this.account = account;
    resizeTo(Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedCount) - 1) * 2);
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the number of leading keys that {@link #findKey} knows. */
  public int getIndexedCount() {
    return indexedCount;
  }

  public long getByteCount() {
    long offsetBytes = offsetsAddress == 0 ? 0 : computeOffsetBytes(capacity);
    return (long) capacity * BYTES_PER_KEY + offsetBytes + suffixCapacity;
  }

  public void appendKey(EntryKey key) {
    if (keyCount == capacity) resizeTo(2 * capacity);
    NativeMemory.putLong(hashesAddress + (long) keyCount * Long.BYTES, key.getLong(0));
    if (offsetsAddress != 0 || key.getLength() > Long.BYTES) appendSuffix(key);
    keyCount++;
  }

  private void appendSuffix(EntryKey key) {
    if (offsetsAddress == 0) {
      offsetsAddress = account.allocateBytes(computeOffsetBytes(capacity));
      NativeMemory.clearBytes(offsetsAddress, computeOffsetBytes(keyCount));
    }
    long offset = getSuffixOffset(keyCount);
    int length = key.getLength() - Long.BYTES;
    if (offset + length > suffixCapacity) {
      long newCapacity = offset + offset / 2 + length;
      suffixesAddress = reallocateBytes(suffixesAddress, suffixCapacity, offset, newCapacity);
      suffixCapacity = newCapacity;
    }
    NativeMemory.writeBytes(suffixesAddress + offset, key.getBytes(), Long.BYTES, length);
    NativeMemory.putLong(offsetsAddress + (keyCount + 1L) * Long.BYTES, offset + length);
  }

  private static long computeOffsetBytes(int count) {
    return (count + 1L) * Long.BYTES;
  }

  private long getSuffixOffset(int position) {
    return NativeMemory.getLong(offsetsAddress + (long) position * Long.BYTES);
  }

  public int getKeyLength(int position) {
    if (offsetsAddress == 0) return Long.BYTES;
    return Long.BYTES + (int) (getSuffixOffset(position + 1) - getSuffixOffset(position));
  }

  private long getHash(int position) {
    return NativeMemory.getLong(hashesAddress + (long) position * Long.BYTES);
  }

  public void readKey(int position, EntryKey target) {
    target.setLongKeyHash(getHash(position));
    int length = getKeyLength(position);
    if (length == Long.BYTES) return;
    NativeMemory.readBytes(
        suffixesAddress + getSuffixOffset(position),
        target.resizeTo(length),
        Long.BYTES,
        length - Long.BYTES);
  }

  /** Returns the position to which the index maps {@code key}, or -1. */
  public int findKey(EntryKey key) {
    return (getSlot(findSlotIndex(key)) & slotMask) - 1;
  }

  /** Loads the slots of the keys that are not indexed yet into the CPU cache. */
  public void prefetchSlots() {
    int sink = 0;
    for (int position = indexedCount; position < keyCount; position++)
      sink += getSlot((int) getHash(position) & slotMask);
    if (sink == Integer.MIN_VALUE) Thread.onSpinWait(); // The compiler would remove unused loads.
  }

  /**
   * Maps the first key that is not indexed to its position, and returns the position that it had
   * before, or -1. It overwrites {@code scratchKey}.
   */
  public int indexNextKey(EntryKey scratchKey) {
    readKey(indexedCount, scratchKey);
    int slotIndex = findSlotIndex(scratchKey);
    int previousPosition = (getSlot(slotIndex) & slotMask) - 1;
    setSlot(slotIndex, indexedCount++);
    return previousPosition;
  }

  /** Maps {@code key} to {@code position}, which holds it and is indexed. */
  public void remapKey(EntryKey key, int position) {
    setSlot(findSlotIndex(key), position);
  }

  private int findSlotIndex(EntryKey key) {
    long hash = key.getLong(0);
    for (int slotIndex = (int) hash & slotMask; ; slotIndex = (slotIndex + 1) & slotMask) {
      int slot = getSlot(slotIndex);
      if (slot == 0) return slotIndex;
      if (((slot ^ (int) hash) & ~slotMask) == 0 && hasKey((slot & slotMask) - 1, key))
        return slotIndex;
    }
  }

  private boolean hasKey(int position, EntryKey key) {
    if (getHash(position) != key.getLong(0) || getKeyLength(position) != key.getLength())
      return false;
    for (int index = Long.BYTES; index < key.getLength(); index++) {
      long address = suffixesAddress + getSuffixOffset(position) + index - Long.BYTES;
      if (NativeMemory.getByte(address) != key.getBytes()[index]) return false;
    }
    return true;
  }

  private int getSlot(int slotIndex) {
    return NativeMemory.getInt(slotsAddress + (long) slotIndex * Integer.BYTES);
  }

  private void setSlot(int slotIndex, int position) {
    NativeMemory.putInt(
        slotsAddress + (long) slotIndex * Integer.BYTES,
        ((int) getHash(position) & ~slotMask) | (position + 1));
  }

  private void resizeTo(int newCapacity) {
    if (newCapacity > MAX_CAPACITY) {
      throw new IllegalStateException(
          "One task holds %d timers of one timestamp in memory, which is the limit. Raise the parallelism."
              .formatted(keyCount));
    }
    long oldAddress = hashesAddress;
    long oldSlotsAddress = slotsAddress;
    int oldCapacity = capacity;
    hashesAddress = account.allocateBytes((long) newCapacity * BYTES_PER_KEY);
    slotsAddress = hashesAddress + (long) newCapacity * Long.BYTES;
    capacity = newCapacity;
    slotMask = 2 * newCapacity - 1;
    NativeMemory.clearBytes(slotsAddress, 2L * newCapacity * Integer.BYTES);
    if (oldCapacity == 0) return;
    NativeMemory.moveBytes(oldAddress, hashesAddress, (long) keyCount * Long.BYTES);
    for (int slotIndex = 0; slotIndex < 2 * oldCapacity; slotIndex++) {
      int slot = NativeMemory.getInt(oldSlotsAddress + (long) slotIndex * Integer.BYTES);
      if (slot != 0) insertSlot((slot & (2 * oldCapacity - 1)) - 1);
    }
    account.freeBytes(oldAddress, (long) oldCapacity * BYTES_PER_KEY);
    if (offsetsAddress == 0) return;
    long oldBytes = computeOffsetBytes(oldCapacity);
    offsetsAddress =
        reallocateBytes(offsetsAddress, oldBytes, oldBytes, computeOffsetBytes(newCapacity));
  }

  private void insertSlot(int position) {
    int slotIndex = (int) getHash(position) & slotMask;
    while (getSlot(slotIndex) != 0) slotIndex = (slotIndex + 1) & slotMask;
    setSlot(slotIndex, position);
  }

  private long reallocateBytes(long address, long oldBytes, long usedBytes, long newBytes) {
    long newAddress = account.allocateBytes(newBytes);
    if (address == 0) return newAddress;
    NativeMemory.moveBytes(address, newAddress, usedBytes);
    account.freeBytes(address, oldBytes);
    return newAddress;
  }

  public void closeList() {
    account.freeBytes(hashesAddress, (long) capacity * BYTES_PER_KEY);
    if (offsetsAddress != 0) account.freeBytes(offsetsAddress, computeOffsetBytes(capacity));
    if (suffixesAddress != 0) account.freeBytes(suffixesAddress, suffixCapacity);
  }
}
