package dev.weir.connectors.kafka.sink.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Writes Kafka's zigzag varints, for values that are not negative. */
final class Varints {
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
    return ByteUtils.sizeOfUnsignedVarint(value << 1);
  }

  private static void putVarint(int value, byte[] bytes, int offset) {
    int remainingBits = value << 1;
    for (; (remainingBits & ~0x7f) != 0; remainingBits >>>= 7) {
      bytes[offset++] = (byte) (remainingBits | 0x80);
    }
    bytes[offset] = (byte) remainingBits;
  }
}
