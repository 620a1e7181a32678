package dev.weir.connectors.json;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;

/**
 * Writes integers in decimal, eight digits at a time in one word. No branch depends on the number
 * of digits below eight, which a CPU cannot predict (journal/live-cost.md).
 */
public final class DecimalDigits {
  private static final long WORD_LIMIT = 100_000_000;
  private static final long ZERO_CHARACTERS = 0x3030_3030_3030_3030L;
  private static final long LAST_DIGIT_BIT = 1L << 56;

  private DecimalDigits() {}

  /** Appends the characters of {@link Long#toString(long)} to {@code output}. */
  public static void writeLong(long value, ByteArrayOutput output) {
    if (value < 0 || value >= WORD_LIMIT) {
      writeLargeOrNegative(value, output);
      return;
    }
    long digits = splitDigits(value);
    int zeroCount = Long.numberOfTrailingZeros(digits | LAST_DIGIT_BIT) / Byte.SIZE;
    int offset = output.reserveBytes(Long.BYTES);
    LittleEndian.putLong(
        output.getArray(), offset, (digits | ZERO_CHARACTERS) >>> (zeroCount * Byte.SIZE));
    output.truncateTo(offset + Long.BYTES - zeroCount);
  }

  private static void writeLargeOrNegative(long value, ByteArrayOutput output) {
    if (value < 0) output.writeByte('-');
    long high = Math.abs(value / WORD_LIMIT);
    long low = Math.abs(value % WORD_LIMIT);
    writeLong(high == 0 ? low : high, output);
    if (high != 0) output.writeLong(splitDigits(low) | ZERO_CHARACTERS);
  }

  /**
   * Returns one digit in each byte, the most significant in the lowest. Each step divides all lanes
   * at once, by a multiplication and a shift that are exact in the lanes' range.
   */
  private static long splitDigits(long value) {
    long firstFour = value / 10_000;
    long fours = firstFour | (value - firstFour * 10_000) << 32;
    long firstPairs = (fours * 5243 >>> 19) & 0x7F_0000_007FL;
    long pairs = firstPairs | (fours - firstPairs * 100) << 16;
    long firstDigits = (pairs * 103 >>> 10) & 0x000F_000F_000F_000FL;
    return firstDigits | (pairs - firstDigits * 10) << 8;
  }
}
