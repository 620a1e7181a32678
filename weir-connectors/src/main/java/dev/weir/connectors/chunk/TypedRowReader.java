package dev.weir.connectors.chunk;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the rows of one chunk of {@link TypedRowWriter}. */
public final class TypedRowReader {
  private static final Map<ByteBuffer, Schema> SCHEMAS = new ConcurrentHashMap<>();

  /** The columns of a chunk. Chunks with equal columns share one instance. */
  public static final class Schema {
    private final boolean[] isString;
    private final OutputSchema<ColumnValues> stream;

    private Schema(byte[] bytes) {
      ByteArrayInput input = new ByteArrayInput(bytes);
      int valueCount = (int) input.readVarLong();
      int keyIndex = (int) input.readVarLong() - 1;
      isString = new boolean[(int) input.readVarLong()];
      List<Column<ColumnValues>> columns = new ArrayList<>();
      for (int index = 0; index < isString.length; index++) {
        ColumnValues.Type type = ColumnValues.Type.valueOf(input.readString());
        columns.add(type.createColumn(input.readString(), index));
        isString[index] = columns.getLast() instanceof Column.OfString;
      }
      boolean hasFlags = input.getPosition() < bytes.length;
      List<Column<ColumnValues>> nullableColumns =
          hasFlags ? readColumns(input, columns) : List.of();
      List<Column<ColumnValues>> deleteKey = hasFlags ? readColumns(input, columns) : List.of();
      int flagIndex = Math.max(valueCount, keyIndex + 1);
      Map<String, Column.OfBoolean<ColumnValues>> nullFlags = new HashMap<>();
      for (Column<ColumnValues> column : nullableColumns)
        nullFlags.put(column.name(), (Column.OfBoolean<ColumnValues>) columns.get(flagIndex++));
      boolean hasDeletes = !deleteKey.isEmpty();
      stream =
          new OutputSchema<>(
              "",
              new RowFormat<>(
                  columns.subList(0, valueCount),
                  nullFlags,
                  hasDeletes ? (Column.OfBoolean<ColumnValues>) columns.get(flagIndex) : null),
              hasDeletes || keyIndex < 0 ? deleteKey : List.of(columns.get(keyIndex)),
              hasDeletes);
    }

    private static List<Column<ColumnValues>> readColumns(
        ByteArrayInput input, List<Column<ColumnValues>> allColumns) {
      List<Column<ColumnValues>> columns = new ArrayList<>();
      for (long count = input.readVarLong(); count > 0; count--)
        columns.add(allColumns.get((int) input.readVarLong()));
      return columns;
    }

    /**
     * Returns the stream without its name. Unless it has deletes, it appears as an append stream
     * with its first key column.
     */
    public OutputSchema<ColumnValues> getStream() {
      return stream;
    }
  }

  private final byte[] bytes;
  private final ByteArrayInput input;
  private final long checkpoint;
  private final Schema schema;
  private final boolean[] isString;
  private final boolean[] isChanged;
  private final ColumnValues row;

  public TypedRowReader(byte[] chunk) {
    bytes =
        CompressedChunkEncoder.decompressChunk(CompressedChunkEncoder.Content.KAFKA_ROWS, chunk);
    input = new ByteArrayInput(bytes);
    checkpoint = input.readVarLong();
    byte[] schemaBytes = input.readByteArray();
    schema = SCHEMAS.computeIfAbsent(ByteBuffer.wrap(schemaBytes), _ -> new Schema(schemaBytes));
    isString = schema.isString;
    isChanged = new boolean[isString.length];
    row = new ColumnValues(isString.length);
  }

  public long getCheckpoint() {
    return checkpoint;
  }

  public Schema getSchema() {
    return schema;
  }

  public int getUncompressedByteCount() {
    return bytes.length;
  }

  /** Returns, for each column, whether the last {@link #readRow} has changed its value. */
  public boolean[] getChangeFlags() {
    return isChanged;
  }

  public boolean hasRows() {
    return input.getPosition() < bytes.length;
  }

  /** Returns the next row, in an object that the next call overwrites. */
  public ColumnValues readRow() {
    int maskOffset = input.getPosition();
    input.setPosition(maskOffset + TypedRowWriter.countMaskBytes(isString.length));
    for (int index = 0; index < isString.length; index++) {
      isChanged[index] = (bytes[maskOffset + index / Byte.SIZE] & (1 << (index % Byte.SIZE))) != 0;
      if (!isChanged[index]) continue;
      if (isString[index]) {
        row.strings[index] = input.readString();
      } else {
        row.numbers[index] += input.readSignedVarLong();
      }
    }
    return row;
  }
}
