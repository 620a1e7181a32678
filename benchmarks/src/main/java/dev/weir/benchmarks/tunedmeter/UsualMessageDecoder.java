package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.LittleEndian;

/**
 * Decodes the Protobuf message that serializers write for a valid reading: five varint fields in
 * order. It finds all field boundaries at once, so that no field waits for the length of the one
 * before it.
 */
final class UsualMessageDecoder {
  /** The bytes that are examined; the usual message has about 29. */
  private static final int WINDOW_BYTES = 40;

  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;
  private static final int FIELD_COUNT = 5;

  private UsualMessageDecoder() {}

  /** Overwrites {@code target}, or returns false for any other message. */
  static boolean decodeMessage(byte[] bytes, int offset, int length, Reading target) {
    if (length > WINDOW_BYTES || bytes.length - offset < WINDOW_BYTES + Long.BYTES) return false;
    // One bit for each byte that ends a varint: a tag, its value, the next tag and so on.
    long ends = 0;
    for (int index = 0; index < WINDOW_BYTES; index += Long.BYTES) {
      ends |=
          Long.compress(~LittleEndian.getLong(bytes, offset + index), CONTINUATION_BITS) << index;
    }
    ends &= (1L << length) - 1;
    if (Long.bitCount(ends) != 2 * FIELD_COUNT || (ends >>> (length - 1)) == 0) return false;
    long tags = Long.expand(0b01_0101_0101, ends);
    // A tag that does not directly follow a value is the last byte of a longer tag.
    if ((tags & ~((ends << 1) | 1)) != 0) return false;
    long meterId = readField(bytes, offset, 1);
    tags &= tags - 1;
    long feederId = readField(bytes, offset + Long.numberOfTrailingZeros(tags), 2);
    tags &= tags - 1;
    long timestamp = readField(bytes, offset + Long.numberOfTrailingZeros(tags), 3);
    tags &= tags - 1;
    long receivedAt = readField(bytes, offset + Long.numberOfTrailingZeros(tags), 4);
    tags &= tags - 1;
    long encodedEnergy = readField(bytes, offset + Long.numberOfTrailingZeros(tags), 5);
    long energyMilliwh = ProtobufReader.decodeZigZag(encodedEnergy);
    if (encodedEnergy < 0
        || ReadingFields.findRangeViolation(meterId, feederId, timestamp, receivedAt, energyMilliwh)
            != null) {
      return false;
    }
    target.setFields(meterId, feederId, timestamp, receivedAt, (int) energyMilliwh);
    return true;
  }

  /**
   * Returns the varint field at {@code tagOffset}, or -1 if it has another tag or more than 8
   * bytes.
   */
  private static long readField(byte[] bytes, int tagOffset, int fieldNumber) {
    long word = LittleEndian.getLong(bytes, tagOffset + 1);
    long lastByteBits = ~word & CONTINUATION_BITS;
    if (bytes[tagOffset] != fieldNumber << 3 || lastByteBits == 0) return -1;
    return Long.compress(word & (lastByteBits ^ (lastByteBits - 1)), ~CONTINUATION_BITS);
  }
}
