package dev.weir.api.source;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private InstantParser() {}

  /** Parses an instant that has a value in epoch milliseconds, so that it can be an event time. */
  static Instant parseInstant(String fieldName, String text) throws InvalidRecordException {
    try {
      Instant instant = Instant.parse(isCanonical(text) ? text : normalizeSpelling(text));
      var _ = instant.toEpochMilli();
      return instant;
    } catch (DateTimeException | ArithmeticException _) {
      throw new InvalidRecordException(
          fieldName + " is not a date and a time with an offset, such as 2027-01-31T08:00:00Z");
    }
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
