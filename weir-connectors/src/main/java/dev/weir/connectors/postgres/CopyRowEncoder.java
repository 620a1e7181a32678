package dev.weir.connectors.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.ConfigurationException;
import dev.weir.api.codec.ByteArrayOutput;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/**
 * Writes rows as tuples of the binary COPY format, with the checkpoint as the last field.
 *
 * <p>Invariant: the server accepts every tuple. A saved checkpoint is published as it is, so a
 * value that the server refused would stop the job permanently.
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

  /** A B-tree entry has at most 2,704 bytes; the rest is for 32 columns' headers and integers. */
  private static final int MAX_TEXT_KEY_BYTES = 2_176;

  /** A row has at most 8,160 bytes, less its header, the checkpoint and an upsert's row index. */
  private static final int MAX_ROW_BYTES = 8_120;

  /** The server can move any longer text out of the row. */
  private static final int MAX_INLINE_TEXT_BYTES = 24;

  private static final int DIGEST_SUFFIX_BYTES = 65;
  private static final int MAX_UTF8_BYTES_PER_CODE_POINT = 4;
  private static final int REPLACEMENT_CHARACTER = 0xfffd;

  private final List<Column<T>> columns;
  private final boolean[] isKeyColumn;
  private final int maxKeyBytes;
  private final long checkpoint;

  CopyRowEncoder(OutputSchema<T> stream, long checkpoint) {
    this.checkpoint = checkpoint;
    columns = stream.format().columns();
    List<Column<T>> keyColumns = stream.isUpsert() ? stream.keyColumns() : List.of();
    isKeyColumn = new boolean[columns.size()];
    for (Column<T> column : keyColumns) isKeyColumn[columns.indexOf(column)] = true;
    long textKeyCount = keyColumns.stream().filter(Column.OfString.class::isInstance).count();
    maxKeyBytes = MAX_TEXT_KEY_BYTES / (int) Math.max(1, textKeyCount);
  }

  static void checkColumnCount(OutputSchema<?> stream) {
    List<? extends Column<?>> columns = stream.format().columns();
    int rowBytes =
        columns.stream()
            .mapToInt(
                column -> column instanceof Column.OfString ? MAX_INLINE_TEXT_BYTES : Long.BYTES)
            .sum();
    if (rowBytes <= MAX_ROW_BYTES) return;
    throw new ConfigurationException(
        "The %d columns of the stream %s can take %d bytes, but a PostgreSQL row has %d. Split the stream."
            .formatted(columns.size(), stream.name(), rowBytes, MAX_ROW_BYTES));
  }

  void writeRow(T row, ByteArrayOutput output) {
    int fieldCount = columns.size() + 1;
    output.writeByte(fieldCount >> Byte.SIZE);
    output.writeByte(fieldCount);
    for (int index = 0; index < isKeyColumn.length; index++) {
      switch (columns.get(index)) {
        case Column.OfLong<T> column -> writeLong(column.getter().applyAsLong(row), output);
        case Column.OfDouble<T> column ->
            writeLong(Double.doubleToLongBits(column.getter().applyAsDouble(row)), output);
        case Column.OfBoolean<T> column -> {
          writeLength(1, output);
          output.writeByte(column.getter().test(row) ? 1 : 0);
        }
        case Column.OfString<T> column ->
            writeText(column.getter().apply(row), isKeyColumn[index], output);
      }
    }
    writeLong(checkpoint, output);
  }

  private void writeText(String text, boolean isKey, ByteArrayOutput output) {
    String storableText = replaceUnstorableCharacters(text);
    byte[] bytes = storableText.getBytes(UTF_8);
    if (isKey && (bytes.length > maxKeyBytes || !storableText.equals(text))) {
      bytes = abbreviateKey(storableText, text).getBytes(UTF_8);
    }
    writeLength(bytes.length, output);
    output.writeBytes(bytes, 0, bytes.length);
  }

  /** Keeps distinct keys distinct: a prefix, {@code #}, and the SHA-256 of the original text. */
  private String abbreviateKey(String storableText, String originalText) {
    int prefixLength =
        Math.min(
            storableText.codePointCount(0, storableText.length()),
            (maxKeyBytes - DIGEST_SUFFIX_BYTES) / MAX_UTF8_BYTES_PER_CODE_POINT);
    ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * originalText.length());
    chars.asCharBuffer().put(originalText);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(chars.array());
      return storableText.substring(0, storableText.offsetByCodePoints(0, prefixLength))
          + "#"
          + HexFormat.of().formatHex(digest);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("Every Java platform has SHA-256", exception);
    }
  }

  private static String replaceUnstorableCharacters(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (isStorable(text.charAt(index))) continue;
      int[] codePoints =
          text.codePoints().map(code -> isStorable(code) ? code : REPLACEMENT_CHARACTER).toArray();
      return new String(codePoints, 0, codePoints.length);
    }
    return text;
  }

  /** PostgreSQL text has no NUL, and UTF-8 no unpaired surrogate. */
  private static boolean isStorable(int codePoint) {
    return codePoint != 0
        && (codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE);
  }

  // COPY is big-endian, and ByteArrayOutput is little-endian.
  private static void writeLength(int length, ByteArrayOutput output) {
    output.writeInt(Integer.reverseBytes(length));
  }

  private static void writeLong(long value, ByteArrayOutput output) {
    writeLength(Long.BYTES, output);
    output.writeLong(Long.reverseBytes(value));
  }
}
