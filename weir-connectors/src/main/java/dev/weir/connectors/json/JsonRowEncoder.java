package dev.weir.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import java.util.List;

/**
 * Writes a row as one JSON object in UTF-8, with no whitespace or line break. Immutable and
 * thread-safe.
 *
 * <p>JSON has no non-finite numbers, so those are written as the strings {@code "NaN"}, {@code
 * "Infinity"} and {@code "-Infinity"}. UTF-8 has no unpaired surrogates, so those are escaped.
 */
public final class JsonRowEncoder<T> {
  private static final int MAX_LONG_BYTES = 20;
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private final Column<T>[] columns;

  /** For each column, the bytes between the previous value and its value. */
  private final byte[][] prefixes;

  @SuppressWarnings("unchecked")
  public JsonRowEncoder(RowFormat<T> format) {
    List<Column<T>> columnList = format.columns();
    columns = columnList.toArray(Column[]::new);
    prefixes = new byte[columns.length][];
    for (int index = 0; index < columns.length; index++) {
      String separator = index == 0 ? "" : ",";
      prefixes[index] = (separator + quoteString(columns[index].name()) + ":").getBytes(UTF_8);
    }
  }

  /** Appends {@code row} to {@code output}. */
  public void writeRow(T row, ByteArrayOutput output) {
    output.writeByte('{');
    for (int index = 0; index < columns.length; index++) {
      writeBytes(prefixes[index], output);
      Column<T> column = columns[index];

      if (column instanceof Column.OfLong<T> longColumn) {
        writeLong(longColumn.getter().applyAsLong(row), output);
      } else if (column instanceof Column.OfString<T> stringColumn) {
        writeString(stringColumn.getter().apply(row), output);
      } else if (column instanceof Column.OfDouble<T> doubleColumn) {
        writeDouble(doubleColumn.getter().applyAsDouble(row), output);
      } else {
        writeBytes(((Column.OfBoolean<T>) column).getter().test(row) ? TRUE : FALSE, output);
      }
    }
    output.writeByte('}');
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
