package dev.weir.api.internal;

import java.math.BigDecimal;

/** The size limit of decimals in input and output, where they are written without an exponent. */
public final class Decimals {
  public static final int MAX_DIGIT_COUNT = 1000;

  private Decimals() {}

  /**
   * Returns whether {@link BigDecimal#toPlainString} has at most {@link #MAX_DIGIT_COUNT} digits.
   */
  public static boolean isWithinLimit(BigDecimal value) {
    long scale = value.scale();
    return Math.max(1, value.precision() - scale) + Math.max(0, scale) <= MAX_DIGIT_COUNT;
  }

  /**
   * Returns {@code value} without an exponent, or throws {@link IllegalArgumentException} that
   * names {@code location}.
   */
  public static String formatDecimal(BigDecimal value, String location) {
    if (isWithinLimit(value)) return value.toPlainString();
    throw new IllegalArgumentException(
        "%s has precision=%d and scale=%d, which exceeds the output limit of %d digits. Round it in the job."
            .formatted(location, value.precision(), value.scale(), MAX_DIGIT_COUNT));
  }
}
