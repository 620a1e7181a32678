package dev.weir.api.source;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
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

  private static final String USUAL_FORM = "0000-00-00T00:00:00";
  private static final int NANO_DIGIT_COUNT = 9;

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
    int fractionLength = Math.max(0, end - USUAL_FORM.length() - 1);
    if (end < USUAL_FORM.length() || text.charAt(end) != 'Z') return null;
    for (int index = 0; index < USUAL_FORM.length(); index++) {
      char expected = USUAL_FORM.charAt(index);
      if (expected == '0' ? !isDigit(text, index) : text.charAt(index) != expected) return null;
    }
    if (end > USUAL_FORM.length()
        && (text.charAt(USUAL_FORM.length()) != '.'
            || fractionLength == 0
            || fractionLength > NANO_DIGIT_COUNT)) return null;
    int nanos = 0;
    for (int index = end - fractionLength;
        index < end - fractionLength + NANO_DIGIT_COUNT;
        index++) {
      if (index < end && !isDigit(text, index)) return null;
      nanos = nanos * 10 + (index < end ? text.charAt(index) - '0' : 0);
    }
    try {
      LocalDate date =
          LocalDate.of(
              parsePair(text, 0) * 100 + parsePair(text, 2),
              parsePair(text, 5),
              parsePair(text, 8));
      LocalTime time = LocalTime.of(parsePair(text, 11), parsePair(text, 14), parsePair(text, 17));
      return Instant.ofEpochSecond(date.toEpochSecond(time, ZoneOffset.UTC), nanos);
    } catch (DateTimeException _) {
      return null; // Instant.parse accepts a leap second and the hour 24.
    }
  }

  private static boolean isDigit(String text, int index) {
    return text.charAt(index) >= '0' && text.charAt(index) <= '9';
  }

  private static int parsePair(String text, int index) {
    return (text.charAt(index) - '0') * 10 + text.charAt(index + 1) - '0';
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
