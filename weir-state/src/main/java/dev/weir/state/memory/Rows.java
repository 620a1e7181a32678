package dev.weir.state.memory;

import dev.weir.state.table.EntryKey;

/**
 * The layout of a row in native memory: a 16-byte header, the entry key, the value and spare bytes.
 */
public final class Rows {
  /** The value length of a row whose entry does not exist. */
  public static final int TOMBSTONE = -1;

  /** The flags of a table's four {@link RowSet}s. Those of a pair swap their roles at a barrier. */
  static final int FIRST_DIRTY = 1;

  static final int SECOND_DIRTY = 2;
  static final int FIRST_MARKED = 4;
  static final int SECOND_MARKED = 8;

  /** The row has a change that no snapshot has copied. */
  public static final int DIRTY = FIRST_DIRTY | SECOND_DIRTY;

  public static final int MARKED = FIRST_MARKED | SECOND_MARKED;

  /** A run may hold a value for this key, so deleting the row needs a stored tombstone. */
  public static final int STORED = 16;

  /** The row was read since eviction last visited it. */
  public static final int REFERENCED = 32;

  /** The row was moved or removed. */
  public static final int DEAD = 64;

  static final int HEADER_BYTES = 16;
  static final int ALIGNMENT_BITS = 4;

  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int KEY_LENGTH_OFFSET = 12;
  private static final int FLAGS_OFFSET = 14;

  private Rows() {}

  public static int computeRowBytes(int keyLength, int valueLength) {
    int alignment = 1 << ALIGNMENT_BITS;
    return (HEADER_BYTES + keyLength + Math.max(0, valueLength) + alignment - 1) & -alignment;
  }

  /** Returns the size to allocate: whole cache lines, if at most a quarter of them is spare. */
  static int computeCapacity(int keyLength, int valueLength) {
    int rowBytes = computeRowBytes(keyLength, valueLength);
    int lineBytes = (rowBytes + NativeMemory.CACHE_LINE_BYTES - 1) & -NativeMemory.CACHE_LINE_BYTES;
    return rowBytes > NativeMemory.CACHE_LINE_BYTES && lineBytes - rowBytes <= lineBytes / 4
        ? lineBytes
        : rowBytes;
  }

  /** Initializes a new row, except for its size and its value's bytes. */
  static void initializeRow(long address, EntryKey key, int valueLength, int flags) {
    setValueLength(address, valueLength);
    // The sequence number 0, the key's length and the flags.
    NativeMemory.putLong(
        address + SEQUENCE_OFFSET, (long) (key.getLength() | flags << Short.SIZE) << Integer.SIZE);
    NativeMemory.writeBytes(getKeyAddress(address), key.getBytes(), 0, key.getLength());
  }

  public static int getRowBytes(long address) {
    return NativeMemory.getInt(address);
  }

  static void setRowBytes(long address, int rowBytes) {
    NativeMemory.putInt(address, rowBytes);
  }

  public static int getValueLength(long address) {
    return NativeMemory.getInt(address + VALUE_LENGTH_OFFSET);
  }

  static void setValueLength(long address, int valueLength) {
    NativeMemory.putInt(address + VALUE_LENGTH_OFFSET, valueLength);
  }

  /** Returns the sequence number of the snapshot that last stored the row, or 0. */
  public static int getSequence(long address) {
    return NativeMemory.getInt(address + SEQUENCE_OFFSET);
  }

  static void setSequence(long address, int sequence) {
    NativeMemory.putInt(address + SEQUENCE_OFFSET, sequence);
  }

  public static int getKeyLength(long address) {
    return NativeMemory.getShort(address + KEY_LENGTH_OFFSET);
  }

  static int getFlags(long address) {
    return NativeMemory.getByte(address + FLAGS_OFFSET);
  }

  static void setFlags(long address, int flags) {
    NativeMemory.putByte(address + FLAGS_OFFSET, flags);
  }

  public static boolean hasAnyFlag(long address, int flags) {
    return (getFlags(address) & flags) != 0;
  }

  /** Sets {@link #STORED} or {@link #REFERENCED}; a {@link RowSet} sets its own flag. */
  public static void addFlag(long address, int flag) {
    setFlags(address, getFlags(address) | flag);
  }

  public static void removeFlag(long address, int flag) {
    setFlags(address, getFlags(address) & ~flag);
  }

  /** Returns whether the row is live and has the 8-byte entry key that encodes {@code keyHash}. */
  public static boolean hasLongKey(long address, long keyHash) {
    int lengthAndFlags = NativeMemory.getInt(address + KEY_LENGTH_OFFSET);
    return (lengthAndFlags & (0xFFFF | DEAD << Short.SIZE)) == Long.BYTES
        && NativeMemory.getLong(address + HEADER_BYTES) == Long.reverseBytes(keyHash);
  }

  public static long getKeyAddress(long address) {
    return address + HEADER_BYTES;
  }

  public static long getValueAddress(long address) {
    return address + HEADER_BYTES + getKeyLength(address);
  }
}
