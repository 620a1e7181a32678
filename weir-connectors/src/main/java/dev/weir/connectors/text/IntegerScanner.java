package dev.weir.connectors.text;

/**
 * Reads the integers of the fast paths: at most 18 digits, as {@link Long#toString} writes them.
 */
final class IntegerScanner {
  static final int NO_MATCH = -1;

  private static final int MAX_DIGIT_COUNT = 18;
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private IntegerScanner() {}

  /**
   * Stores the integer that starts at {@code start} in the field {@code fieldIndex}, unless that
   * index is negative. Returns the index after its last digit, or {@link #NO_MATCH}.
   */
  static int scanInteger(byte[] bytes, int start, int end, TextFields fields, int fieldIndex) {
    boolean isNegative = start < end && bytes[start] == '-';
    int firstDigit = isNegative ? start + 1 : start;
    int index = firstDigit;
    long magnitude = 0;
    while (end - index >= Long.BYTES) {
      long word = Words.readWord(bytes, index);
      int wordDigitCount = Words.countLeadingDigits(word);
      if (wordDigitCount == 0) break;
      magnitude =
          magnitude * POWERS_OF_TEN[wordDigitCount] + Words.parseDigits(word, wordDigitCount);
      index += wordDigitCount;
      if (wordDigitCount < Long.BYTES) break;
    }
    for (; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit < 0 || digit > 9) break;
      magnitude = magnitude * 10 + digit;
    }
    int digitCount = index - firstDigit;
    if (digitCount == 0 || digitCount > MAX_DIGIT_COUNT) return NO_MATCH;
    if (bytes[firstDigit] == '0' && (digitCount > 1 || isNegative)) return NO_MATCH;
    if (fieldIndex >= 0) fields.setInteger(fieldIndex, isNegative ? -magnitude : magnitude);
    return index;
  }
}
