package dev.weir.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a row as one JSON object in UTF-8, with no whitespace or line break. Immutable and
 * thread-safe. A delete has the key columns and {@code "weir_deleted":true}.
 *
 * <p>JSON has no non-finite numbers, so those are written as the strings {@code "NaN"}, {@code
 * "Infinity"} and {@code "-Infinity"}. UTF-8 has no unpaired surrogates, so those are escaped.
 */
public final class JsonRowEncoder<T> {
  private static final int MAX_LONG_BYTES = 20;
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private final Column<T>[] columns;

  /** The bytes before each column's value, and then those after the last value. */
  private final byte[][] delimiters;

  private final RowFormat<T> format;
  private final boolean hasFlags;
  private final @Nullable JsonRowEncoder<T> deleteEncoder;

  /** Creates an encoder for a format without deletes. */
  public JsonRowEncoder(RowFormat<T> format) {
    this(new OutputSchema<>("", format, List.of(), false));
  }

  @SuppressWarnings("unchecked")
  public JsonRowEncoder(OutputSchema<T> stream) {
    format = stream.format();
    hasFlags = !format.listFlags().isEmpty();
    Column<T> deleteFlag = format.deleteFlag();
    deleteEncoder =
        deleteFlag == null
            ? null
            : new JsonRowEncoder<>(
                new RowFormat<>(
                    Stream.concat(stream.keyColumns().stream().distinct(), Stream.of(deleteFlag))
                        .toList()));
    List<Column<T>> columnList = format.columns();
    columns = columnList.toArray(Column[]::new);
    delimiters = new byte[columns.length + 1][];
    for (int index = 0; index < columns.length; index++) {
      String separator = index == 0 ? "{" : ",";
      delimiters[index] = (separator + quoteString(columns[index].name()) + ":").getBytes(UTF_8);
    }
    delimiters[columns.length] = (columns.length == 0 ? "{}" : "}").getBytes(UTF_8);
  }

  /** Returns whether a row may have a null or be a delete, which only {@link #writeRow} handles. */
  public boolean hasFlags() {
    return hasFlags;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public boolean isInteger(int columnIndex) {
    return columns[columnIndex] instanceof Column.OfLong<T>;
  }

  /** Returns the bytes before a column's value, or for the column count those that end a row. */
  public byte[] getDelimiter(int columnIndex) {
    return delimiters[columnIndex].clone();
  }

  /** Appends {@code row} to {@code output}. */
  public void writeRow(T row, ByteArrayOutput output) {
    if (deleteEncoder != null && format.isDelete(row)) {
      deleteEncoder.writeRow(row, output);
      return;
    }
    for (int index = 0; index < columns.length; index++) {
      writeBytes(delimiters[index], output);
      if (hasFlags && format.isNull(columns[index], row)) writeBytes(NULL, output);
      else writeValue(index, row, output);
    }
    writeBytes(delimiters[columns.length], output);
  }

  /** Appends one value of {@code row} to {@code output}. */
  public void writeValue(int columnIndex, T row, ByteArrayOutput output) {
    Column<T> column = columns[columnIndex];
    if (column instanceof Column.OfLong<T> longColumn) {
      writeLong(longColumn.getter().applyAsLong(row), output);
    } else if (column instanceof Column.OfString<T> stringColumn) {
      String text = stringColumn.getter().apply(row);
      if (stringColumn.type().isJsonValue()) writeBytes(text.getBytes(UTF_8), output);
      else writeString(text, output);
    } else if (column instanceof Column.OfDouble<T> doubleColumn) {
      writeDouble(doubleColumn.getter().applyAsDouble(row), output);
    } else {
      writeBytes(((Column.OfBoolean<T>) column).getter().test(row) ? TRUE : FALSE, output);
    }
  }

  /** Appends the decimal digits of {@code value} to {@code output}. */
  public static void writeLong(long value, ByteArrayOutput output) {
    int offset = output.reserveBytes(MAX_LONG_BYTES);
    output.truncateTo(NumberOutput.outputLong(value, output.getArray(), offset));
  }

  private static void writeDouble(double value, ByteArrayOutput output) {
    String text = Double.toString(value);
    writeBytes((Double.isFinite(value) ? text : quoteString(text)).getBytes(UTF_8), output);
  }

  private static void writeString(String value, ByteArrayOutput output) {
    int length = value.length();
    int offset = output.reserveBytes(length + 2);
    byte[] bytes = output.getArray();
    bytes[offset] = '"';
    for (int index = 0; index < length; index++) {
      char character = value.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        output.truncateTo(offset);
        writeBytes(quoteString(value).getBytes(UTF_8), output);
        return;
      }
      bytes[offset + 1 + index] = (byte) character;
    }
    bytes[offset + 1 + length] = '"';
  }

  private static String quoteString(String text) {
    StringBuilder quoted = new StringBuilder(text.length() + 16).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return Utf8.escapeUnstorableCharacters(quoted.append('"').toString());
  }

  private static void writeBytes(byte[] bytes, ByteArrayOutput output) {
    output.writeBytes(bytes, 0, bytes.length);
  }
}
