package dev.weir.runtime.staging;

import dev.weir.api.codec.ByteArrayInput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.LittleEndian;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.state.KeyGroups;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Encodes the rows of a stream, independently of the sink; {@link RowChunkEncoder} stores them. A
 * row is its length and the length of its key, in 4 bytes each, then the key columns, and then the
 * other columns. Two keys are equal exactly if their bytes are. Immutable.
 */
final class UpsertCodec<T> {
  private static final int KEY_LENGTH_OFFSET = Integer.BYTES;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Column<T>[] columns;
  private final boolean[] isString;
  private final int keyColumnCount;
  private final ColumnReader reader;
  private final OutputSchema<ColumnValues> decodedSchema;

  @SuppressWarnings("unchecked")
  UpsertCodec(OutputSchema<T> schema) {
    List<Column<T>> keyColumns = schema.keyColumns().stream().distinct().toList();
    columns =
        Stream.of(keyColumns, schema.format().columns(), schema.format().listFlags())
            .flatMap(List::stream)
            .distinct()
            .toArray(Column[]::new);
    isString = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++)
      isString[index] = columns[index] instanceof Column.OfString<T>;
    keyColumnCount = keyColumns.size();
    reader = ColumnReader.getReader(List.of(columns));
    decodedSchema = ColumnValues.convertSchema(schema, List.of(columns));
  }

  /** Returns the stream's schema for the results of {@link #readRow} and {@link #decodeRow}. */
  OutputSchema<ColumnValues> getDecodedSchema() {
    return decodedSchema;
  }

  ColumnValues createDecodedRow() {
    return new ColumnValues(columns.length);
  }

  /** Overwrites {@code target} with the values of {@code row}, and returns it. */
  ColumnValues readRow(T row, ColumnValues target) {
    reader.readColumns(row, target);
    return target;
  }

  void encodeRow(ColumnValues row, ByteArrayOutput output) {
    encodeColumns(row, columns.length, output);
  }

  /** Appends a row that has only the key columns, for a lookup. */
  void encodeKey(ColumnValues row, ByteArrayOutput output) {
    encodeColumns(row, keyColumnCount, output);
  }

  private void encodeColumns(ColumnValues row, int columnCount, ByteArrayOutput output) {
    int offset = output.reserveBytes(HEADER_BYTES);
    writeValues(row, 0, keyColumnCount, output);
    int keyEnd = output.getLength();
    writeValues(row, keyColumnCount, columnCount, output);
    LittleEndian.putInt(output.getArray(), offset, output.getLength() - offset);
    LittleEndian.putInt(
        output.getArray(), offset + KEY_LENGTH_OFFSET, keyEnd - offset - HEADER_BYTES);
  }

  private void writeValues(ColumnValues row, int start, int end, ByteArrayOutput output) {
    for (int index = start; index < end; index++) {
      if (isString[index]) output.writeString(row.strings[index]);
      else output.writeLong(row.numbers[index]);
    }
  }

  /** Overwrites {@code target} with the row at {@code offset}, and returns it. */
  ColumnValues decodeRow(byte[] bytes, int offset, ColumnValues target) {
    int position = offset + HEADER_BYTES;
    for (int index = 0; index < columns.length; index++) {
      if (isString[index]) {
        position = decodeString(bytes, position, target.strings, index);
      } else {
        target.numbers[index] = LittleEndian.getLong(bytes, position);
        position += Long.BYTES;
      }
    }
    return target;
  }

  /** Returns the offset after the string. A repeated ASCII value keeps its object. */
  private static int decodeString(byte[] bytes, int offset, String[] strings, int index) {
    if (hasAsciiString(bytes, offset, strings[index])) return offset + 1 + bytes[offset];
    ByteArrayInput input = new ByteArrayInput(bytes);
    input.setPosition(offset);
    strings[index] = input.readString();
    return input.getPosition();
  }

  private static boolean hasAsciiString(byte[] bytes, int offset, String text) {
    if (bytes[offset] != text.length()) return false;
    for (int index = 0; index < text.length(); index++) {
      if (bytes[offset + 1 + index] != text.charAt(index)) return false;
    }
    return true;
  }

  static int getRowLength(byte[] bytes, int offset) {
    return LittleEndian.getInt(bytes, offset);
  }

  static int hashKey(byte[] bytes, int offset) {
    return (int) KeyGroups.hashKey(bytes, offset + HEADER_BYTES, getKeyLength(bytes, offset));
  }

  static boolean hasSameKey(byte[] first, int firstOffset, byte[] second, int secondOffset) {
    return Arrays.equals(
        first,
        firstOffset + HEADER_BYTES,
        firstOffset + HEADER_BYTES + getKeyLength(first, firstOffset),
        second,
        secondOffset + HEADER_BYTES,
        secondOffset + HEADER_BYTES + getKeyLength(second, secondOffset));
  }

  /** Marks a row that a later one has replaced. Only its length can be read afterwards. */
  static void markReplaced(byte[] bytes, int offset) {
    LittleEndian.putInt(bytes, offset + KEY_LENGTH_OFFSET, -1);
  }

  static boolean isReplaced(byte[] bytes, int offset) {
    return getKeyLength(bytes, offset) < 0;
  }

  private static int getKeyLength(byte[] bytes, int offset) {
    return LittleEndian.getInt(bytes, offset + KEY_LENGTH_OFFSET);
  }
}
