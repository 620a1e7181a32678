package dev.weir.state.memory;

/**
 * The layout of a row in native memory: a 16-byte header, the entry key, the value and spare bytes.
 */
public final class Rows {
  /** The value length of a row whose entry does not exist. */
  public static final int TOMBSTONE = -1;

  /** The row changed since the last snapshot. */
  public static final int DIRTY = 1;

  public static final int MARKED = 2;

  /** A run may hold a value for this key, so deleting the row needs a stored tombstone. */
  public static final int STORED = 4;

  /** The row was read since eviction last visited it. */
  public static final int REFERENCED = 8;

  /** The row was moved or removed. */
  static final int DEAD = 16;

  static final int HEADER_BYTES = 16;
  static final int ALIGNMENT_BITS = 4;

  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int SEQUENCE_OFFSET = 8;
  private static final int KEY_LENGTH_OFFSET = 12;
  private static final int FLAGS_OFFSET = 14;

  private Rows() {}

  static int computeRowBytes(int keyLength, int valueLength) {
    int alignment = 1 << ALIGNMENT_BITS;
    return (HEADER_BYTES + keyLength + Math.max(0, valueLength) + alignment - 1) & -alignment;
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

  public static void setSequence(long address, int sequence) {
    NativeMemory.putInt(address + SEQUENCE_OFFSET, sequence);
  }

  public static int getKeyLength(long address) {
    return NativeMemory.getShort(address + KEY_LENGTH_OFFSET);
  }

  static void setKeyLength(long address, int keyLength) {
    NativeMemory.putShort(address + KEY_LENGTH_OFFSET, keyLength);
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

  /** Sets {@link #STORED} or {@link #REFERENCED}; {@link RowTable} sets the other flags. */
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
