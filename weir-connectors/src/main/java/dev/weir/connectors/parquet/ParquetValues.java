package dev.weir.connectors.parquet;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Utf8;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.chunk.TypedRowWriter;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts values to Parquet's types. A value that Parquet would alter halts the job when its row
 * is staged, because a saved checkpoint that holds it could never be published.
 */
public final class ParquetValues {
  private static final int MICROSECOND_TEXT_LENGTH = "2000-01-01T00:00:00.000001Z".length();
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final String RANGE_CAUSE = "it is out of range. Correct the value in the job";

  private ParquetValues() {}

  /**
   * Creates an encoder of chunks for {@link dev.weir.connectors.chunk.TypedRowReader}.
   *
   * @param timeColumn a column that, if it is an integer, is stored as a timestamp
   */
  public static <T> ChunkEncoder<T> createEncoder(
      OutputSchema<T> stream, long checkpoint, @Nullable String timeColumn) {
    List<Column<T>> columns = stream.format().columns();
    int millisIndex =
        IntStream.range(0, columns.size())
            .filter(index -> isEpochMillis(columns.get(index), timeColumn))
            .findFirst()
            .orElse(-1);
    return TypedRowWriter.createEncoder(
        stream,
        checkpoint,
        row -> {
          if (millisIndex >= 0) {
            var _ = convertMillis(columns.get(millisIndex), row.numbers[millisIndex]);
          }
          checkTexts(columns, row);
        });
  }

  /** Returns whether {@code column} is an integer that is stored as a timestamp. */
  public static boolean isEpochMillis(Column<?> column, @Nullable String timeColumn) {
    return column instanceof Column.OfLong && column.name().equals(timeColumn);
  }

  private static void checkTexts(List<? extends Column<?>> columns, ColumnValues row) {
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

  static long convertMillis(Column<?> column, long millis) {
    try {
      return Math.multiplyExact(millis, 1000);
    } catch (ArithmeticException _) {
      throw createHalt(column, Long.toString(millis), RANGE_CAUSE);
    }
  }

  /** Returns a time's epoch microseconds, a date's epoch day, a {@link UUID}, or {@code text}. */
  static Object parseText(Column.OfString<?> column, String text) {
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

  private static long parseMicros(Column<?> column, String text) {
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

  private static JobHaltedException createHalt(Column<?> column, String text, String cause) {
    String quoted =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return new JobHaltedException(
        "Parquet cannot store the value '%s' in the column %s: %s."
            .formatted(
                Utf8.escapeUnstorableCharacters(quoted).replaceAll("\\p{Cc}", "?"),
                column.name(),
                cause));
  }
}
