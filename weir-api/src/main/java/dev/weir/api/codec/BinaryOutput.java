package dev.weir.api.codec;

/** A growable sequence of bytes. Fixed-width numbers are little-endian. */
public interface BinaryOutput {
  void writeByte(int value);

  void writeInt(int value);

  void writeLong(long value);

  void writeBytes(byte[] bytes, int offset, int length);

  /** Writes 1 to 10 bytes; small non-negative values take the fewest. */
  default void writeVarLong(long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    writeByte((int) remaining);
  }

  /** Writes 1 to 10 bytes; values of small magnitude take the fewest. */
  default void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes the length and the bytes. */
  default void writeByteArray(byte[] bytes) {
    writeVarLong(bytes.length);
    writeBytes(bytes, 0, bytes.length);
  }

  /** Writes the length and the bytes of {@link Utf8#encodeString}. */
  default void writeString(String value) {
    writeByteArray(Utf8.encodeString(value));
  }
}
