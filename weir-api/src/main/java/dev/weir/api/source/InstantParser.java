package dev.weir.api.source;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a time with an offset, as ISO 8601, pandas and PostgreSQL write it. */
final class InstantParser {
  private static final Pattern TIME =
      Pattern.compile(
          """
          (?<year>\\d{4}) (?<dash>-?) (?<month>\\d\\d) \\k<dash> (?<day>\\d\\d) [T\\x20]
          (?<hour>\\d\\d) (?<colon>:?) (?<minute>\\d\\d)
          (?: \\k<colon> (?<second>\\d\\d) (?: [.,] (?<fraction>\\d{1,9}) )? )?
          \\x20? (?: Z | UTC | (?<offset> [+-] \\d\\d (?: :?\\d\\d ){0,2} ) )
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private static final int SECOND_END = "0000-00-00T00:00:00".length();
  private static final int SECONDS_PER_DAY = 86_400;

  /** The nanoseconds of a fraction's last digit, by the number of its digits. */
  private static final int[] NANOS_PER_UNIT = {
    0, 100_000_000, 10_000_000, 1_000_000, 100_000, 10_000, 1_000, 100, 10, 1
  };

  private InstantParser() {}

  /** Parses an instant that has a value in epoch milliseconds, so that it can be an event time. */
  static Instant parseInstant(String fieldName, String text) throws InvalidRecordException {
    Instant usual = parseUsualInstant(text);
    if (usual != null) return usual;
    try {
      Instant instant = Instant.parse(isCanonical(text) ? text : normalizeSpelling(text));
      var _ = instant.toEpochMilli();
      return instant;
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidRecordException(
          fieldName + " is not a date and a time with an offset, such as 2027-01-31T08:00:00Z");
    }
  }

  /**
   * Parses a valid time in the form {@code 2027-01-31T08:00:00[.123]Z} many times faster than
   * {@link Instant#parse}. Returns null for any other text.
   */
  private static @Nullable Instant parseUsualInstant(String text) {
    int end = text.length() - 1;
    if (end < SECOND_END
        || text.charAt(4) != '-'
        || text.charAt(7) != '-'
        || text.charAt(10) != 'T'
        || text.charAt(13) != ':'
        || text.charAt(16) != ':'
        || text.charAt(end) != 'Z') return null;
    int century = parsePair(text, 0);
    int year = parsePair(text, 2);
    int month = parsePair(text, 5);
    int day = parsePair(text, 8);
    int hour = parsePair(text, 11);
    int minute = parsePair(text, 14);
    int second = parsePair(text, 17);
    int nanos = end == SECOND_END ? 0 : parseFraction(text, end);
    // Instant.parse accepts a leap second and the hour 24.
    if ((century | year | month | day | hour | minute | second | nanos) < 0
        || hour > 23
        || minute > 59
        || second > 59) return null;
    try {
      long epochDay = LocalDate.of(century * 100 + year, month, day).toEpochDay();
      return Instant.ofEpochSecond(
          epochDay * SECONDS_PER_DAY + (hour * 60L + minute) * 60 + second, nanos);
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Returns the nanoseconds of the fraction before {@code end}, or -1 if it is malformed. */
  private static int parseFraction(String text, int end) {
    int digitCount = end - SECOND_END - 1;
    if (text.charAt(SECOND_END) != '.' || digitCount == 0 || digitCount >= NANOS_PER_UNIT.length)
      return -1;
    int fraction = 0;
    for (int index = end - digitCount; index < end; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) return -1;
      fraction = fraction * 10 + digit;
    }
    return fraction * NANOS_PER_UNIT[digitCount];
  }

  /** Returns the value of two digits, or a negative number for other characters. */
  private static int parsePair(String text, int index) {
    int high = text.charAt(index) - '0';
    int low = text.charAt(index + 1) - '0';
    return (high * 10 + low) | ((high | low | (9 - high) | (9 - low)) & Integer.MIN_VALUE);
  }

  /** Recognizes what {@link Instant#toString} writes, which needs no pattern match. */
  private static boolean isCanonical(String text) {
    return text.startsWith("T", 10)
        && text.startsWith(":", 16)
        && text.endsWith("Z")
        && text.indexOf(',') < 0
        && text.indexOf(' ') < 0;
  }

  /** Returns the spelling that {@link Instant#parse} takes, or {@code text} if it has none. */
  private static String normalizeSpelling(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) return text;
    return time.group("year")
        + ("-" + time.group("month") + "-" + time.group("day"))
        + ("T" + time.group("hour") + ":" + time.group("minute"))
        + (":" + Objects.requireNonNullElse(time.group("second"), "00"))
        + ("." + Objects.requireNonNullElse(time.group("fraction"), "0"))
        + ZoneOffset.of(Objects.requireNonNullElse(time.group("offset"), "Z"));
  }
}
