package dev.weir.connectors.text;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The layout of one JSON Lines or CSV file: where its records start and how each is decoded. It has
 * no read position, and one thread uses it at a time.
 *
 * <p>Any method throws {@link ConfigurationException} if the rest of the file cannot be decoded.
 */
public abstract sealed class TextFile<T> permits CsvFile, JsonLinesFile {
  /** No line contains this character. */
  static final char NO_SEPARATOR = '\n';

  private static final int SIGNATURE_BYTES = 4;

  /** How a file's records are written. */
  public enum Syntax {
    JSON_LINES,
    /** JSON Lines, under a name that an array or an indented document could also have. */
    JSON,
    CSV
  }

  /** Restores a file's layout and current header without reading the file. */
  public interface CompactLayout<T> {
    /** The heap size of a layout without its columns. */
    int BASE_HEAP_BYTES = 320;

    TextFile<T> restoreText();

    default int estimateHeapBytes() {
      return BASE_HEAP_BYTES;
    }
  }

  private final long dataPosition;

  TextFile(long dataPosition) {
    this.dataPosition = dataPosition;
  }

  /** A file that has only blank lines needs no header. */
  public static <T> TextFile<T> openText(
      String fileName,
      Syntax syntax,
      ByteSource source,
      InputFormat<T> format,
      boolean rejectsAppendedHeaders)
      throws IOException {
    long textPosition = findTextStart(fileName, source);
    LineReader lines = new LineReader(source, textPosition);
    if (syntax != Syntax.JSON_LINES && skipBlankLines(lines, NO_SEPARATOR)) {
      if (syntax == Syntax.CSV)
        return CsvFile.openFile(fileName, source, format, rejectsAppendedHeaders);
      JsonLinesFile.checkFirstLine(fileName, lines);
    }
    return new JsonLinesFile<>(format, textPosition);
  }

  /** Returns whether the file has only blank lines. */
  public static boolean isBlank(String fileName, ByteSource source) throws IOException {
    return !skipBlankLines(new LineReader(source, findTextStart(fileName, source)), NO_SEPARATOR);
  }

  /** Returns the position of the first byte after the byte order mark and the first header. */
  public long getDataPosition() {
    return dataPosition;
  }

  /**
   * Advances {@code lines} past the next record, and returns it, or null at the end. It also
   * advances when it throws {@link InvalidRecordException}.
   */
  public abstract @Nullable T readRecord(LineReader lines)
      throws IOException, InvalidRecordException;

  public abstract CompactLayout<T> compactLayout();

  /** Estimates the heap size of this object, with its decoder and header. */
  public int estimateHeapBytes() {
    return 2 << 10;
  }

  /** Returns the position of the last recurring header that was read, or 0 if there was none. */
  public long getHeaderPosition() {
    return 0;
  }

  /** Applies the header at a result of {@link #getHeaderPosition}. */
  public void restoreHeader(ByteSource source, long headerPosition) throws IOException {}

  /**
   * Throws unless each record that starts before {@code endPosition} is one line with the columns
   * of the first header.
   */
  public void checkSimpleLayout(ByteSource source, long endPosition) throws IOException {}

  /**
   * Advances {@code lines} to the next line that is not blank, or returns false at the end. A line
   * with {@code separator} is never blank.
   */
  static boolean skipBlankLines(LineReader lines, char separator) throws IOException {
    while (lines.readLine()) {
      if (lines.isLineOversized()) return true;
      int offset = lines.getLineOffset();
      for (int index = 0; index < lines.getLineLength(); index++) {
        byte value = lines.getBuffer()[offset + index];
        if (value == separator || (value != ' ' && value != '\t')) return true;
      }
    }
    return false;
  }

  /** Returns the length of the current line, or throws if it is oversized. */
  static int checkLineLength(LineReader lines) throws InvalidRecordException {
    if (!lines.isLineOversized()) return (int) lines.getLineLength();
    throw new InvalidRecordException(RecordDecoder.describeOversizedRecord(lines.getLineLength()));
  }

  /**
   * Refuses a file whose signature shows that it is not UTF-8 text, and skips a byte order mark.
   */
  static long findTextStart(String fileName, ByteSource source) throws IOException {
    byte[] signature = new byte[SIGNATURE_BYTES];
    int length = source.readBytes(0, signature, 0, signature.length);
    String hex = HexFormat.of().formatHex(signature, 0, length);
    if (hex.matches("fffe.*|feff.*|0000feff|[1-7].00..00|00[1-7].00..|0[9ad]00..00")) {
      throw new ConfigurationException(
          fileName + ": the file is encoded as UTF-16 or UTF-32; save it as UTF-8");
    }
    if (hex.matches("1f8b08..|504b0304|28b52ffd|d0cf11e0")) {
      throw new ConfigurationException(
          fileName
              + ": the file is compressed or is a workbook; save it as plain UTF-8 text, or end the name of a gzip file in .gz");
    }
    return RecordDecoder.getByteOrderMarkLength(signature, 0, length);
  }
}
