package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;

/** Writes Kafka's zigzag varints, for values that are not negative. */
final class Varints {
  private static final int MAX_SIZE = 5;
  private static final long VALUE_BITS = 0x7F_7F7F_7F7FL;
  private static final long CONTINUATION_BITS = 0x8080_8080L;

  private Varints() {}

  static void writeVarint(int value, ByteArrayOutput output) {
    int offset = output.reserveBytes(getVarintSize(value));
    putVarint(value, output.getArray(), offset);
  }

  /**
   * Replaces the {@code reservedSize} bytes at {@code offset} with the number of bytes after them.
   * Those bytes move if the varint has another size.
   */
  static void fillLengthPrefix(ByteArrayOutput output, int offset, int reservedSize) {
    int length = output.getLength() - offset - reservedSize;
    int size = getVarintSize(length);
    if (size != reservedSize) {
      output.reserveBytes(size);
      System.arraycopy(
          output.getArray(), offset + reservedSize, output.getArray(), offset + size, length);
      output.truncateTo(offset + size + length);
    }
    putVarint(length, output.getArray(), offset);
  }

  static int getVarintSize(int value) {
    // The number of bits, with the sign's, is divided by 7 and rounded up.
    return ((Integer.SIZE + 7 - Integer.numberOfLeadingZeros(value)) * 37) >>> 8;
  }

  /** Returns the {@code size} bytes of the varint as a little-endian word. */
  static long encodeVarint(int value, int size) {
    return Long.expand((long) value << 1, VALUE_BITS)
        | (CONTINUATION_BITS >>> (Byte.SIZE * (MAX_SIZE - size)));
  }

  private static void putVarint(int value, byte[] bytes, int offset) {
    int size = getVarintSize(value);
    long word = encodeVarint(value, size);
    for (int index = 0; index < size; index++)
      bytes[offset + index] = (byte) (word >>> (index * Byte.SIZE));
  }
}
