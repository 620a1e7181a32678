package dev.weir.connectors.chunk;

import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.internal.SignedVarints;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Stages rows as typed values, which take a fraction of the bytes of compressed JSON. The shard's
 * writer makes Kafka records or Parquet files of them (journal/window-close.md). Numbers below are
 * varints.
 *
 * <pre>
 * chunk:  checkpoint, length of the schema, schema, rows
 * schema: count of value columns, 1 + index of the key column or 0, count of all columns,
 *         and for each column its type and name. Only the key and the flags follow the
 *         value columns. A stream with flags then has the count and the indexes of its nullable
 *         columns, and the count and the indexes of the columns that identify a deleted row.
 * row:    one bit for each column that differs from the previous row, in at least one byte; then
 *         for each of those its string, or the signed difference of its number
 * </pre>
 */
public final class TypedRowWriter<T> {
  private final long checkpoint;
  private final Column<T>[] columns;
  private final ByteArrayOutput schema = new ByteArrayOutput(128);
  private final boolean[] isString;

  /** Whether the rows are {@link ColumnValues}, which need no call of a getter. */
  private final boolean takesValues;

  private final int[] valueIndexes;
  private final int maskBytes;

  /** The most bytes of a row without its strings. */
  private final int maxNumberBytes;

  private final ColumnValues current;
  private ColumnValues previous = new ColumnValues(0);

  @SuppressWarnings("unchecked")
  private TypedRowWriter(OutputSchema<T> stream, long checkpoint, boolean maySkipGetters) {
    this.checkpoint = checkpoint;
    List<Column<T>> allColumns = new ArrayList<>(stream.format().columns());
    schema.writeVarLong(allColumns.size());
    if (stream.keyColumns().isEmpty()) {
      schema.writeVarLong(0);
    } else {
      Column<T> keyColumn = stream.keyColumns().getFirst();
      if (!allColumns.contains(keyColumn)) allColumns.add(keyColumn);
      schema.writeVarLong(1L + allColumns.indexOf(keyColumn));
    }
    List<Column<T>> flags = stream.format().listFlags();
    allColumns.addAll(flags);
    schema.writeVarLong(allColumns.size());
    for (Column<T> column : allColumns) {
      schema.writeString(ColumnValues.Type.fromColumn(column).name());
      schema.writeString(column.name());
    }
    if (!flags.isEmpty()) {
      RowFormat<T> format = stream.format();
      writeIndexes(
          format.columns().stream()
              .filter(column -> format.nullFlags().containsKey(column.name()))
              .toList(),
          allColumns);
      writeIndexes(format.deleteFlag() == null ? List.of() : stream.keyColumns(), allColumns);
    }
    columns = allColumns.toArray(Column[]::new);
    isString = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++)
      isString[index] = columns[index] instanceof Column.OfString;
    int[] foundIndexes = allColumns.stream().mapToInt(ColumnValues::findIndex).toArray();
    takesValues =
        maySkipGetters
            && columns.length > 0
            && IntStream.of(foundIndexes).allMatch(index -> index >= 0);
    valueIndexes = takesValues ? foundIndexes : IntStream.range(0, columns.length).toArray();
    current = new ColumnValues(columns.length);
    maskBytes = countMaskBytes(columns.length);
    maxNumberBytes = maskBytes + columns.length * SignedVarints.MAX_BYTES;
  }

  private void writeIndexes(List<Column<T>> selectedColumns, List<Column<T>> allColumns) {
    schema.writeVarLong(selectedColumns.size());
    for (Column<T> column : selectedColumns) schema.writeVarLong(allColumns.indexOf(column));
  }

  public static <T> ChunkEncoder<T> createEncoder(OutputSchema<T> stream, long checkpoint) {
    return new CompressedChunkEncoder<>(
        CompressedChunkEncoder.Content.KAFKA_ROWS,
        new TypedRowWriter<>(stream, checkpoint, true)::writeRow);
  }

  /** Creates an encoder that first passes each row's values, by column index, to {@code check}. */
  public static <T> ChunkEncoder<T> createEncoder(
      OutputSchema<T> stream, long checkpoint, Consumer<ColumnValues> check) {
    TypedRowWriter<T> writer = new TypedRowWriter<>(stream, checkpoint, false);
    return new CompressedChunkEncoder<>(
        CompressedChunkEncoder.Content.KAFKA_ROWS,
        (row, output) -> {
          ColumnValues values = writer.readValues(row);
          check.accept(values);
          writer.writeValues(values, output);
        });
  }

  static int countMaskBytes(int columnCount) {
    return Math.max(1, Math.ceilDiv(columnCount, Byte.SIZE));
  }

  private void writeRow(T row, ByteArrayOutput output) {
    writeValues(takesValues ? (ColumnValues) row : readValues(row), output);
  }

  private ColumnValues readValues(T row) {
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] instanceof Column.OfString<T> strings) {
        current.strings[index] = strings.getter().apply(row);
      } else {
        current.numbers[index] = ColumnValues.getNumber(columns[index], row);
      }
    }
    return current;
  }

  private void writeValues(ColumnValues row, ByteArrayOutput output) {
    if (output.getLength() == 0) beginChunk(output);
    int maskOffset = output.reserveBytes(maxNumberBytes);
    // The loop keeps the array and its offset in registers, and returns to output for a new string.
    byte[] bytes = output.getArray();
    int offset = maskOffset + maskBytes;
    long[] numbers = previous.numbers;
    int mask = 0;
    for (int index = 0; index < columns.length; index++) {
      int bitIndex = index & (Byte.SIZE - 1);
      if (bitIndex == 0 && index > 0) {
        bytes[maskOffset++] = (byte) mask;
        mask = 0;
      }
      if (isString[index]) {
        String value = row.strings[valueIndexes[index]];
        if (value.equals(previous.strings[index])) continue;
        output.truncateTo(offset);
        output.writeString(value);
        offset = output.reserveBytes(maxNumberBytes);
        bytes = output.getArray();
        previous.strings[index] = value;
        mask |= 1 << bitIndex;
      } else {
        long value = row.numbers[valueIndexes[index]];
        long difference = value - numbers[index];
        numbers[index] = value;
        // A branch on the difference would be unpredictable, so the byte of a 0 is removed again.
        int isChanged = (int) ((difference | -difference) >>> (Long.SIZE - 1));
        offset = SignedVarints.putValue(bytes, offset, difference) - 1 + isChanged;
        mask |= isChanged << bitIndex;
      }
    }
    bytes[maskOffset] = (byte) mask;
    output.truncateTo(offset);
  }

  private void beginChunk(ByteArrayOutput output) {
    output.writeVarLong(checkpoint);
    output.writeByteArray(schema.toByteArray());
    previous = new ColumnValues(columns.length);
  }
}
