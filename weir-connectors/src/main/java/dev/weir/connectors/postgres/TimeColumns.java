package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;

/**
 * The {@code timestamptz} columns of one stream. A staged chunk holds their values as text, like
 * any text column, and they are converted when it is published (journal/keys-and-values.md).
 */
final class TimeColumns {
  private static final Instant SERVER_EPOCH = Instant.parse("2000-01-01T00:00:00Z");
  private static final Instant MIN_TIME = Instant.parse("-4713-11-24T00:00:00Z");
  private static final Instant END_TIME = Instant.parse("+294277-01-01T00:00:00Z");
  private static final int MICROSECOND_TEXT_LENGTH = "2000-01-01T00:00:00.000001Z".length();

  private final OutputSchema<?> stream;
  private final boolean[] isTimeColumn;
  private final List<String> names;

  TimeColumns(OutputSchema<?> stream) {
    this.stream = stream;
    List<? extends Column<?>> columns = stream.format().columns();
    isTimeColumn = new boolean[columns.size()];
    for (int index = 0; index < isTimeColumn.length; index++) {
      isTimeColumn[index] = isTimeColumn(columns.get(index));
    }
    names = columns.stream().filter(TimeColumns::isTimeColumn).map(Column::name).toList();
  }

  static boolean isTimeColumn(Column<?> column) {
    return column instanceof Column.OfString<?> text && text.isInstant();
  }

  /** Halts unless {@code timestamptz} holds the result of {@link Instant#toString} exactly. */
  static void checkTime(String stream, String column, String text) {
    // Only a year outside [0, 9999] has a sign, and only nanoseconds make the text longer.
    if (text.length() <= MICROSECOND_TEXT_LENGTH && Character.isDigit(text.charAt(0))) return;
    var _ = convertTime(stream, column, text);
  }

  /** Returns microseconds since {@link #SERVER_EPOCH}. */
  private static long convertTime(String stream, String column, String text) {
    Instant time;
    try {
      time = Instant.parse(text);
    } catch (DateTimeParseException _) {
      throw UnstorableValues.createHalt(
          stream,
          column,
          text,
          "it was staged as a String. Resume and stop the previous version of the job first");
    }
    if (time.isBefore(MIN_TIME) || !time.isBefore(END_TIME)) {
      throw UnstorableValues.createHalt(
          stream,
          column,
          time,
          "it is outside the range of timestamptz. Correct the time in the job, or write it as a String");
    }
    if (!time.truncatedTo(ChronoUnit.MICROS).equals(time)) {
      throw UnstorableValues.createHalt(
          stream,
          column,
          time,
          "timestamptz would round it to microseconds. Call truncatedTo(ChronoUnit.MICROS) in the job, or write it as a String");
    }
    return ChronoUnit.MICROS.between(SERVER_EPOCH, time);
  }

  List<String> getNames() {
    return names;
  }

  /** Returns the tuples of {@link CopyRowEncoder} with each time in the server's binary form. */
  byte[] convertTuples(byte[] tuples) {
    if (names.isEmpty()) return tuples;
    ByteBuffer input = ByteBuffer.wrap(tuples);
    ByteBuffer output = ByteBuffer.allocate(tuples.length); // A time's text exceeds 8 bytes.
    while (input.hasRemaining()) {
      short fieldCount = input.getShort();
      output.putShort(fieldCount);
      for (int index = 0; index < fieldCount; index++) {
        int length = input.getInt();
        if (length == CopyRowEncoder.NULL_LENGTH) {
          output.putInt(length);
          continue;
        }
        if (index < isTimeColumn.length && isTimeColumn[index]) {
          String text = new String(tuples, input.position(), length, US_ASCII);
          String column = stream.format().columns().get(index).name();
          output.putInt(Long.BYTES).putLong(convertTime(stream.name(), column, text));
        } else {
          output.putInt(length).put(tuples, input.position(), length);
        }
        input.position(input.position() + length);
      }
    }
    return Arrays.copyOf(output.array(), output.position());
  }
}
