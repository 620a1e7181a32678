package dev.weir.api;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between durations and text such as {@code 500ms}, {@code 30s} and {@code 35d}. */
public final class Durations {
  private static final Pattern PATTERN = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
  private static final List<String> UNIT_NAMES = List.of("d", "h", "m", "s", "ms");
  private static final long[] UNIT_MILLIS = {86_400_000, 3_600_000, 60_000, 1000, 1};

  private Durations() {}

  /** Parses a whole number and a unit, or throws {@link IllegalArgumentException}. */
  public static Duration parseDuration(String text) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a whole number and one of the units ms, s, m, h, d, such as 30s");
    }
    return Duration.ofMillis(
        Long.parseLong(matcher.group(1)) * UNIT_MILLIS[UNIT_NAMES.indexOf(matcher.group(2))]);
  }

  /** Formats {@code duration} in the largest unit that divides it. */
  public static String formatDuration(Duration duration) {
    long millis = duration.toMillis();
    int unit = 0;
    while (millis % UNIT_MILLIS[unit] != 0) unit++;
    return millis == 0 ? "0s" : millis / UNIT_MILLIS[unit] + UNIT_NAMES.get(unit);
  }
}
