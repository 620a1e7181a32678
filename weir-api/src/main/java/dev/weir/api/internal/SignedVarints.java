package dev.weir.api.internal;

import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.LittleEndian;

/** Writes the encoding of {@link BinaryOutput#writeSignedVarLong} to reserved bytes. */
public final class SignedVarints {
  /** The bytes that {@link #putValue} may overwrite. */
  public static final int MAX_BYTES = 10;

  /** The bits of a varint's bytes that are no continuation flags. */
  public static final long VALUE_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

  private static final int WORD_VALUE_BIT_COUNT = 56;

  private SignedVarints() {}

  /**
   * Returns the offset after the value. It writes up to 8 bytes as one word, because a branch on
   * their count is unpredictable.
   */
  public static int putValue(byte[] bytes, int offset, long value) {
    long encoded = (value << 1) ^ (value >> 63);
    long word = Long.expand(encoded, VALUE_BITS);
    int highBits = (int) (encoded >>> WORD_VALUE_BIT_COUNT);
    if (highBits != 0) {
      LittleEndian.putLong(bytes, offset, word | ~VALUE_BITS);
      bytes[offset + Long.BYTES] = (byte) highBits; // The top bit is also the continuation flag.
      bytes[offset + Long.BYTES + 1] = 1;
      return offset + Long.BYTES + 1 + (highBits >>> 7);
    }
    int lastShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
    LittleEndian.putLong(bytes, offset, word | (~VALUE_BITS & ~(-1L << lastShift)));
    return offset + (lastShift >>> 3) + 1;
  }
}
