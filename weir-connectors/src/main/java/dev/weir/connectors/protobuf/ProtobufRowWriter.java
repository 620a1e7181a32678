package dev.weir.connectors.protobuf;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.chunk.ExactValues;
import dev.weir.connectors.chunk.LastResultCache;
import dev.weir.connectors.chunk.OutputStreamAdapter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Writes rows in the schema of {@link ProtobufSchemas}, as generated code does: in the order of the
 * field numbers, and without default values of fields without explicit presence. One thread uses
 * it.
 */
public final class ProtobufRowWriter {
  private static final ExactValues CONVERTER = new ExactValues("Protobuf");

  private interface FieldWriter {
    void writeField(ColumnValues row) throws IOException;
  }

  private final OutputStreamAdapter stream = new OutputStreamAdapter();
  private final CodedOutputStream encoder = CodedOutputStream.newInstance(stream);
  private final FieldWriter[] fields;

  /** {@code codes} has the field code of each column. */
  public ProtobufRowWriter(RowFormat<ColumnValues> format, List<Integer> codes) {
    SortedMap<Integer, FieldWriter> fieldsByNumber = new TreeMap<>();
    for (int index = 0; index < codes.size(); index++) {
      Column<ColumnValues> column = format.columns().get(index);
      int number = codes.get(index) & ~ProtobufSchemas.EXPLICIT_PRESENCE_FLAG;
      FieldWriter value = createValueWriter(column, number);
      Column.OfBoolean<ColumnValues> nullFlag = format.nullFlags().get(column.name());
      int valueIndex = ColumnValues.findIndex(column);
      boolean isText = column instanceof Column.OfString;
      fieldsByNumber.put(
          number,
          number != codes.get(index)
              ? value
              : row -> {
                boolean isAbsent =
                    nullFlag != null
                        ? nullFlag.getter().test(row)
                        : isText ? row.strings[valueIndex].isEmpty() : row.numbers[valueIndex] == 0;
                if (!isAbsent) value.writeField(row);
              });
    }
    fields = fieldsByNumber.values().toArray(FieldWriter[]::new);
  }

  /** Returns a check of a row's values, by column index, that halts unless Protobuf holds them. */
  public static Consumer<ColumnValues> createCheck(RowFormat<?> format) {
    List<? extends Column<?>> columns = format.columns();
    return row -> {
      for (int index = 0; index < columns.size(); index++) {
        if (!(columns.get(index) instanceof Column.OfString<?> column)) continue;
        String text = row.strings[index];
        if (column.type() == Column.TextType.STRING) {
          var _ = CONVERTER.parseText(column, text);
        } else if (column.isInstant()
            && (text.startsWith("+") || text.startsWith("-") || text.startsWith("0000"))) {
          throw CONVERTER.createHalt(
              column, text, "a Timestamp has a year from 1 to 9999. Correct the value in the job");
        }
      }
    };
  }

  public void writeRow(ColumnValues row, ByteArrayOutput output) {
    stream.setTarget(output);
    try {
      for (FieldWriter field : fields) field.writeField(row);
      encoder.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private FieldWriter createValueWriter(Column<ColumnValues> column, int number) {
    int index = ColumnValues.findIndex(column);
    return switch (ColumnValues.Type.fromColumn(column)) {
      case LONG -> row -> encoder.writeInt64(number, row.numbers[index]);
      case DOUBLE ->
          row -> encoder.writeDouble(number, Double.longBitsToDouble(row.numbers[index]));
      case BOOLEAN -> row -> encoder.writeBool(number, row.numbers[index] != 0);
      case STRING, DATE, UUID, DECIMAL, JSON ->
          row -> encoder.writeString(number, row.strings[index]);
      case INSTANT -> {
        LastResultCache<Timestamp> times = new LastResultCache<>(ProtobufRowWriter::parseTimestamp);
        yield row -> encoder.writeMessage(number, times.parseText(row.strings[index]));
      }
    };
  }

  private static Timestamp parseTimestamp(String text) {
    Instant time = Instant.parse(text);
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }
}
