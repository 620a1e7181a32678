package dev.weir.connectors.avro;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import dev.weir.connectors.chunk.ExactValues;
import dev.weir.connectors.chunk.LastResultCache;
import dev.weir.connectors.chunk.OutputStreamAdapter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** Writes rows in the schema of {@link AvroSchemas}. One thread uses it. */
public final class AvroRowWriter {
  private static final ExactValues CONVERTER = new ExactValues("Avro");

  private interface FieldWriter {
    void writeField(ColumnValues row) throws IOException;
  }

  private final OutputStreamAdapter stream = new OutputStreamAdapter();
  private final BinaryEncoder encoder = EncoderFactory.get().binaryEncoder(stream, null);
  private final FieldWriter[] fields;

  /** {@code units} has the microseconds in a unit of each column, if it is a timestamp. */
  public AvroRowWriter(RowFormat<ColumnValues> format, List<Integer> units) {
    fields = new FieldWriter[units.size()];
    for (int index = 0; index < fields.length; index++) {
      Column<ColumnValues> column = format.columns().get(index);
      FieldWriter value = createValueWriter(column, units.get(index));
      Column.OfBoolean<ColumnValues> nullFlag = format.nullFlags().get(column.name());
      fields[index] =
          nullFlag == null
              ? value
              : row -> {
                boolean isNull = nullFlag.getter().test(row);
                encoder.writeIndex(isNull ? 0 : 1);
                if (!isNull) value.writeField(row);
              };
    }
  }

  /**
   * Returns a check of a row's values, by column index, that halts unless Avro holds them exactly.
   */
  public static Consumer<ColumnValues> createCheck(RowFormat<?> format, List<Integer> units) {
    List<? extends Column<?>> columns = format.columns();
    int[] millisIndexes =
        IntStream.range(0, units.size())
            .filter(
                index ->
                    units.get(index) > 1
                        && columns.get(index) instanceof Column.OfString<?> text
                        && text.isInstant())
            .toArray();
    return row -> {
      CONVERTER.checkTexts(columns, row);
      for (int index : millisIndexes) {
        String text = row.strings[index];
        if (text.indexOf('.') >= 0 && text.length() - text.indexOf('.') > ".001Z".length()) {
          throw CONVERTER.createHalt(
              columns.get(index),
              text,
              "the subject's timestamp-millis would round it. Call truncatedTo(ChronoUnit.MILLIS) in the job");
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

  private FieldWriter createValueWriter(Column<ColumnValues> column, int unit) {
    int index = ColumnValues.findIndex(column);
    return switch (ColumnValues.Type.fromColumn(column)) {
      case LONG -> row -> encoder.writeLong(row.numbers[index]);
      case DOUBLE -> row -> encoder.writeDouble(Double.longBitsToDouble(row.numbers[index]));
      case BOOLEAN -> row -> encoder.writeBoolean(row.numbers[index] != 0);
      case STRING, UUID, DECIMAL, JSON -> row -> encoder.writeString(row.strings[index]);
      case INSTANT, DATE -> {
        // An int and a long have the same encoding.
        LastResultCache<Long> numbers =
            new LastResultCache<>(
                text ->
                    ((Number) CONVERTER.parseText((Column.OfString<?>) column, text)).longValue()
                        / unit);
        yield row -> encoder.writeLong(numbers.parseText(row.strings[index]));
      }
    };
  }
}
