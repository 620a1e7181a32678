package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.codec.Utf8;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes rows as tuples of the binary COPY format, followed by the checkpoint and, if the stream
 * has deletes, the delete flag. A delete has only its key.
 *
 * <p>Invariant: the server stores every tuple exactly, after {@link TimeColumns} has converted it.
 * Any other value halts the job here, before its checkpoint is saved, so a corrected job can
 * resume.
 */
final class CopyRowEncoder<T> {
  /** The signature, no flags and no header extension. */
  static final byte[] COPY_HEADER =
      ByteBuffer.allocate(19)
          .put("PGCOPY\n".getBytes(US_ASCII))
          .put((byte) 0xff)
          .put("\r\n".getBytes(US_ASCII))
          .array();

  static final byte[] COPY_TRAILER = {-1, -1};

  static final int NULL_LENGTH = -1;

  /** A B-tree entry has at most 2,704 bytes; the rest is for 32 columns' headers and integers. */
  private static final int MAX_TEXT_KEY_BYTES = 2_176;

  /** A row has at most 8,160 bytes, less its header, the checkpoint and an upsert's row index. */
  private static final int MAX_ROW_BYTES = 8_120;

  /** The server can move any longer text out of the row. */
  private static final int MAX_INLINE_TEXT_BYTES = 24;

  private final String streamName;
  private final RowFormat<T> format;
  private final List<Column<T>> columns;
  private final boolean[] isKeyColumn;
  private final long checkpoint;

  CopyRowEncoder(OutputSchema<T> stream, long checkpoint) {
    this.checkpoint = checkpoint;
    streamName = stream.name();
    format = stream.format();
    columns = format.columns();
    List<Column<T>> keyColumns = stream.isUpsert() ? stream.keyColumns() : List.of();
    isKeyColumn = new boolean[columns.size()];
    for (Column<T> column : keyColumns) isKeyColumn[columns.indexOf(column)] = true;
  }

  static void checkColumnCount(OutputSchema<?> stream) {
    List<? extends Column<?>> columns = stream.format().columns();
    int rowBytes =
        columns.stream()
            .mapToInt(
                column -> column instanceof Column.OfString ? MAX_INLINE_TEXT_BYTES : Long.BYTES)
            .sum();
    // A null bitmap and the delete flag, with their padding.
    if (!stream.format().listFlags().isEmpty())
      rowBytes += columns.size() / Byte.SIZE + 2 * Long.BYTES;
    if (rowBytes <= MAX_ROW_BYTES) return;
    throw new ConfigurationException(
        "The %d columns of the stream %s can take %d bytes, but a PostgreSQL row has %d. Split the stream."
            .formatted(columns.size(), stream.name(), rowBytes, MAX_ROW_BYTES));
  }

  void writeRow(T row, ByteArrayOutput output) {
    boolean hasDeletes = format.deleteFlag() != null;
    boolean isDelete = format.isDelete(row);
    int fieldCount = columns.size() + (hasDeletes ? 2 : 1);
    output.writeByte(fieldCount >> Byte.SIZE);
    output.writeByte(fieldCount);
    int remainingKeyBytes = MAX_TEXT_KEY_BYTES;
    for (int index = 0; index < isKeyColumn.length; index++) {
      if ((isDelete && !isKeyColumn[index]) || format.isNull(columns.get(index), row)) {
        writeLength(NULL_LENGTH, output);
        continue;
      }
      switch (columns.get(index)) {
        case Column.OfLong<T> column -> writeLong(column.getter().applyAsLong(row), output);
        case Column.OfDouble<T> column ->
            writeLong(encodeDouble(column, row, isKeyColumn[index]), output);
        case Column.OfBoolean<T> column -> writeBoolean(column.getter().test(row), output);
        case Column.OfString<T> column -> {
          String text = column.getter().apply(row);
          byte[] bytes = encodeText(column, text);
          if (isKeyColumn[index]) remainingKeyBytes -= bytes.length;
          if (remainingKeyBytes < 0) {
            throw UnstorableValues.createHalt(
                streamName,
                column.name(),
                text,
                "the key's text exceeds the index limit of %d bytes. Shorten or hash the key in the job"
                    .formatted(MAX_TEXT_KEY_BYTES));
          }
          writeLength(bytes.length, output);
          output.writeBytes(bytes, 0, bytes.length);
        }
      }
    }
    writeLong(checkpoint, output);
    if (hasDeletes) writeBoolean(isDelete, output);
  }

  private long encodeDouble(Column.OfDouble<T> column, T row, boolean isKey) {
    double value = column.getter().applyAsDouble(row);
    if (isKey && Double.compare(value, -0.0) == 0) {
      throw UnstorableValues.createHalt(
          streamName,
          column.name(),
          value,
          "its primary key would equal that of 0.0, which is another key. Add 0.0 to the key in the job");
    }
    return Double.doubleToLongBits(value);
  }

  private byte[] encodeText(Column.OfString<T> column, String text) {
    return switch (column.type()) {
      case STRING -> {
        if (text.indexOf(0) >= 0 || Utf8.hasUnpairedSurrogate(text))
          throw UnstorableValues.createCharacterHalt(streamName, column.name(), text);
        yield text.getBytes(UTF_8);
      }
      case INSTANT -> {
        TimeColumns.checkTime(streamName, column.name(), text);
        yield text.getBytes(UTF_8);
      }
      case DATE -> NativeValues.encodeDate(streamName, column.name(), text);
      case UUID -> NativeValues.encodeUuid(text);
      case DECIMAL -> NativeValues.encodeNumeric(text);
      case JSON -> NativeValues.encodeJsonb(streamName, column.name(), text);
    };
  }

  // COPY is big-endian, and ByteArrayOutput is little-endian.
  private static void writeLength(int length, ByteArrayOutput output) {
    output.writeInt(Integer.reverseBytes(length));
  }

  private static void writeBoolean(boolean value, ByteArrayOutput output) {
    writeLength(1, output);
    output.writeByte(value ? 1 : 0);
  }

  private static void writeLong(long value, ByteArrayOutput output) {
    writeLength(Long.BYTES, output);
    output.writeLong(Long.reverseBytes(value));
  }
}
