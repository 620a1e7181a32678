package dev.weir.connectors.chunk;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Utf8;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;

/**
 * Converts values to the types of a binary format. A value that the format would alter halts the
 * job when its row is staged, because a saved checkpoint that holds it could never be published.
 */
public record ExactValues(String formatName) {
  private static final int MICROSECOND_TEXT_LENGTH = "2000-01-01T00:00:00.000001Z".length();
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final String RANGE_CAUSE = "it is out of range. Correct the value in the job";

  /** Checks the text values of {@code row}, which has them at the indexes of {@code columns}. */
  public void checkTexts(List<? extends Column<?>> columns, ColumnValues row) {
    for (int index = 0; index < columns.size(); index++) {
      if (!(columns.get(index) instanceof Column.OfString<?> column)) continue;
      String text = row.strings[index];
      if (text.isEmpty()) continue; // Also the placeholder of an absent value.
      boolean needsParsing =
          switch (column.type()) {
            // Only a year outside [0, 9999] has a sign, and only nanoseconds make the text longer.
            case INSTANT, DATE ->
                text.length() > MICROSECOND_TEXT_LENGTH || !Character.isDigit(text.charAt(0));
            case STRING -> true;
            case UUID, DECIMAL, JSON -> false;
          };
      if (needsParsing) {
        var _ = parseText(column, text);
      }
    }
  }

  public long convertMillis(Column<?> column, long millis) {
    try {
      return Math.multiplyExact(millis, 1000);
    } catch (ArithmeticException _) {
      throw createHalt(column, Long.toString(millis), RANGE_CAUSE);
    }
  }

  /** Returns a time's epoch microseconds, a date's epoch day, a {@link UUID}, or {@code text}. */
  public Object parseText(Column.OfString<?> column, String text) {
    try {
      return switch (column.type()) {
        case INSTANT -> parseMicros(column, text);
        case DATE -> Math.toIntExact(LocalDate.parse(text).toEpochDay());
        case UUID -> UUID.fromString(text);
        case DECIMAL, JSON -> text;
        case STRING -> {
          if (!Utf8.hasUnpairedSurrogate(text)) yield text;
          throw createHalt(
              column,
              text,
              "it has an unpaired surrogate. Replace it in the job, for example with Utf8.escapeUnstorableCharacters");
        }
      };
    } catch (ArithmeticException _) {
      throw createHalt(column, text, RANGE_CAUSE);
    }
  }

  private long parseMicros(Column<?> column, String text) {
    Instant time = Instant.parse(text);
    if (time.getNano() % 1000 != 0) {
      throw createHalt(
          column,
          text,
          "a timestamp would round it to microseconds. Call truncatedTo(ChronoUnit.MICROS) in the job, or write it as a String");
    }
    return Math.addExact(
        Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
  }

  public JobHaltedException createHalt(Column<?> column, String text, String cause) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return new JobHaltedException(
        "%s cannot store the value '%s' in the column %s: %s."
            .formatted(
                formatName,
                Utf8.escapeUnstorableCharacters(quoted).replaceAll("\\p{Cc}", "?"),
                column.name(),
                cause));
  }
}
