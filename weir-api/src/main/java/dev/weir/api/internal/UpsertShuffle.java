package dev.weir.api.internal;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.util.List;
import java.util.stream.Stream;

/** The parts of a shuffle that sends all rows of one upsert key to one task. */
public final class UpsertShuffle<T> {
  /** The function behind the shuffle. It has no state, so keys with equal hashes do not mix. */
  public static final class Forwarder implements KeyedFunction<Long, ColumnValues, ColumnValues> {
    @Override
    public void processRecord(ColumnValues row, KeyedContext<Long, ColumnValues> context) {
      context.emitRecord(row);
    }
  }

  private static final String NAME_SUFFIX = ".upserts";
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final OutputSchema<T> schema;
  private final List<Column<T>> columns;
  private final int[] keyIndexes;

  public UpsertShuffle(OutputSchema<T> schema) {
    this.schema = schema;
    columns =
        Stream.concat(schema.format().columns().stream(), schema.format().listFlags().stream())
            .toList();
    keyIndexes = schema.keyColumns().stream().mapToInt(columns::indexOf).toArray();
  }

  /** Returns the name of the shuffle of {@code streamName}. */
  public static String createNodeName(String streamName) {
    return streamName + NAME_SUFFIX;
  }

  /** Returns {@code nodeName} without the suffix that {@link #createNodeName} adds. */
  public static String removeNameSuffix(String nodeName) {
    return isShuffleName(nodeName)
        ? nodeName.substring(0, nodeName.length() - NAME_SUFFIX.length())
        : nodeName;
  }

  public static boolean isShuffleName(String nodeName) {
    return nodeName.endsWith(NAME_SUFFIX);
  }

  public ColumnValues extractValues(T record) {
    ColumnValues row = new ColumnValues(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Column<T> column = columns.get(index);
      if (column instanceof Column.OfString<T> text) {
        String value = text.getter().apply(record);
        if (value == null)
          throw new IllegalArgumentException("The column " + column.name() + " is null");
        row.strings[index] = value;
      } else {
        row.numbers[index] = ColumnValues.getNumber(column, record);
      }
    }
    return row;
  }

  public long hashKey(ColumnValues row) {
    long hash = 0;
    for (int index : keyIndexes)
      hash = (hash + row.numbers[index] + row.strings[index].hashCode()) * HASH_MULTIPLIER;
    return hash;
  }

  public Codec<ColumnValues> createCodec() {
    return Codecs.createCodec("upsert-row", this::writeRow, this::readRow);
  }

  private void writeRow(ColumnValues row, BinaryOutput output) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index) instanceof Column.OfString<T>) output.writeString(row.strings[index]);
      else output.writeSignedVarLong(row.numbers[index]);
    }
  }

  private ColumnValues readRow(BinaryInput input) {
    ColumnValues row = new ColumnValues(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index) instanceof Column.OfString<T>) row.strings[index] = input.readString();
      else row.numbers[index] = input.readSignedVarLong();
    }
    return row;
  }

  /** Returns the stream's schema for the rows behind the shuffle. */
  public OutputSchema<ColumnValues> createOutputSchema() {
    return ColumnValues.convertSchema(schema, columns);
  }
}
