package dev.weir.connectors.json;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;

/** Formats integers eight digits at a time, with no branch on the number of digits in a group. */
public final class DecimalDigits {
  private static final int MAX_LONG_BYTES = 20;
  private static final long GROUP_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;

  private DecimalDigits() {}

  /** Appends {@code value} in ASCII. */
  public static void writeLong(long value, ByteArrayOutput output) {
    int offset = output.reserveBytes(MAX_LONG_BYTES);
    byte[] bytes = output.getArray();
    if (value >= 0 && value < GROUP_LIMIT) {
      offset = putLeadingGroup(value, bytes, offset);
    } else if (value >= 0 && value < GROUP_LIMIT * GROUP_LIMIT) {
      offset = putLeadingGroup(value / GROUP_LIMIT, bytes, offset);
      LittleEndian.putLong(bytes, offset, splitDigits(value % GROUP_LIMIT) | ASCII_ZEROS);
      offset += Long.BYTES;
    } else {
      offset = NumberOutput.outputLong(value, bytes, offset);
    }
    output.truncateTo(offset);
  }

  /** Writes a group without its leading zeros, and returns the offset after it. */
  private static int putLeadingGroup(long group, byte[] bytes, int offset) {
    long digits = splitDigits(group);
    int zeroCount = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
    LittleEndian.putLong(bytes, offset, (digits | ASCII_ZEROS) >>> (zeroCount * Byte.SIZE));
    return offset + Long.BYTES - zeroCount;
  }

  /**
   * Returns the eight digits of {@code group}, one in each byte, the most significant in the lowest
   * byte. Each step divides all lanes at once, by multiplying with a reciprocal.
   */
  private static long splitDigits(long group) {
    long quads = (group / 10_000) | (group % 10_000) << 32;
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
    long pairs = hundreds | (quads - hundreds * 100) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000f_000f_000f_000fL;
    return tens | (pairs - tens * 10) << 8;
  }
}
