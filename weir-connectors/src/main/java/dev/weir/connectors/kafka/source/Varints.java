package dev.weir.connectors.kafka.source;

/**
 * Reads Kafka's zigzag varints from an array. A result packs the value and the next index into one
 * {@code long}, so that the caller keeps its index in a register.
 *
 * <p>Nothing here throws: a varint that is too long or outside the array gives the next index
 * {@link #INVALID_INDEX}, as does every read at that index, so one bounds check after several reads
 * covers them all.
 */
final class Varints {
  /** Beyond any array, and still so after a small increment. */
  static final int INVALID_INDEX = Integer.MAX_VALUE - 4;

  private static final int MAX_INT_BYTES = 5;
  private static final int MAX_LONG_BYTES = 10;

  private Varints() {}

  static long readInt(byte[] bytes, int index) {
    if (index >= 0 && index < bytes.length - 1) {
      int first = bytes[index];
      if (first >= 0) {
        return packResult(first, index + 1);
      }
      int second = bytes[index + 1];
      if (second >= 0) {
        return packResult((first & 0x7f) | second << 7, index + 2);
      }
    }
    return readLongerInt(bytes, index);
  }

  /** Returns the index after the varint of up to 64 bits at {@code index}. */
  static int skipLong(byte[] bytes, int index) {
    if (index >= 0 && index < bytes.length - 1) {
      if (bytes[index] >= 0) {
        return index + 1;
      }
      if (bytes[index + 1] >= 0) {
        return index + 2;
      }
    }
    return findEndIndex(bytes, index, MAX_LONG_BYTES);
  }

  static int getValue(long result) {
    return (int) (result >> 32);
  }

  static int getNextIndex(long result) {
    return (int) result;
  }

  private static long readLongerInt(byte[] bytes, int index) {
    int endIndex = findEndIndex(bytes, index, MAX_INT_BYTES);
    int zigzag = 0;
    if (endIndex != INVALID_INDEX) {
      for (int byteIndex = endIndex - 1; byteIndex >= index; byteIndex--) {
        zigzag = zigzag << 7 | (bytes[byteIndex] & 0x7f);
      }
    }
    return packResult(zigzag, endIndex);
  }

  private static int findEndIndex(byte[] bytes, int index, int maxByteCount) {
    int byteCount = index < 0 ? 0 : Math.min(maxByteCount, bytes.length - index);
    for (int count = 0; count < byteCount; count++) {
      if (bytes[index + count] >= 0) {
        return index + count + 1;
      }
    }
    return INVALID_INDEX;
  }

  private static long packResult(int zigzag, int nextIndex) {
    return (long) (zigzag >>> 1 ^ -(zigzag & 1)) << 32 | Integer.toUnsignedLong(nextIndex);
  }
}
