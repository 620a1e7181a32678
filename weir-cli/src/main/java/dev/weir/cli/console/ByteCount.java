package dev.weir.cli.console;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A size on the command line, such as {@code 512m} or {@code 16g}. Units are powers of 1,024. */
public record ByteCount(long value) {
  private static final String UNITS = "kmgt";
  private static final Pattern PATTERN = Pattern.compile("([1-9]\\d{0,5})([kmgt])(?:i?b)?");

  public static ByteCount parseByteCount(String text) {
    Matcher matcher = PATTERN.matcher(text.toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a positive whole number and one of the units k, m, g, t, such as 512m");
    }
    int shift = 10 * (UNITS.indexOf(matcher.group(2)) + 1);
    return new ByteCount(Long.parseLong(matcher.group(1)) << shift);
  }
}
