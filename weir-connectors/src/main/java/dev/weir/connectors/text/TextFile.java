package dev.weir.connectors.text;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.connectors.text.LineReader.ByteSource;
import java.io.IOException;
import java.util.HexFormat;

/**
 * The layout of one JSON Lines or CSV file: where its records start and how each is decoded. It has
 * no read position, and one thread uses it at a time.
 *
 * <p>Opening throws {@link ConfigurationException} if no record of the file can be decoded.
 */
public final class TextFile<T> {
  private static final int SIGNATURE_BYTES = 4;

  private final RecordDecoder<T> decoder;
  private final long dataPosition;

  private TextFile(RecordDecoder<T> decoder, long dataPosition) {
    this.decoder = decoder;
    this.dataPosition = dataPosition;
  }

  public static <T> TextFile<T> openJsonLines(
      String fileName, ByteSource source, long size, InputFormat<T> format) throws IOException {
    return new TextFile<>(new JsonRecordDecoder<>(format), findTextStart(fileName, source, size));
  }

  public static <T> TextFile<T> openCsv(
      String fileName, ByteSource source, long size, InputFormat<T> format) throws IOException {
    long textPosition = findTextStart(fileName, source, size);
    LineReader lines = new LineReader(source, size, textPosition);
    CsvHeader header = CsvHeader.readHeader(fileName, lines, format.getFieldNames());
    TextFile<T> file =
        new TextFile<>(new CsvRecordDecoder<>(format, header), lines.getNextPosition());
    file.checkTitleLines(fileName, new LineReader(source, lines.getLinePosition(), textPosition));
    return file;
  }

  /** Returns the position of the first byte after the byte order mark and the header. */
  public long getDataPosition() {
    return dataPosition;
  }

  /** Advances {@code lines} to the next line that is not blank, or returns false at the end. */
  public boolean readRecordLine(LineReader lines) throws IOException {
    while (lines.readLine()) {
      if (lines.isLineOversized()) return true;
      int offset = lines.getLineOffset();
      for (int index = 0; index < lines.getLineLength(); index++) {
        if (!decoder.isBlankByte(lines.getBuffer()[offset + index])) return true;
      }
    }
    return false;
  }

  /** Decodes the current line of {@code lines}. */
  public T decodeLine(LineReader lines) throws InvalidRecordException {
    if (lines.isLineOversized()) {
      throw new InvalidRecordException(
          RecordDecoder.describeOversizedRecord(lines.getLineLength()));
    }
    return decoder.decodeRecord(
        lines.getBuffer(), lines.getLineOffset(), (int) lines.getLineLength());
  }

  /** Lines above the header are skipped, so none of them may be a valid record. */
  private void checkTitleLines(String fileName, LineReader lines) throws IOException {
    while (readRecordLine(lines)) {
      if (!isValidRecord(lines)) continue;
      String line = lines.getLineText();
      if (CsvHeader.isSeparatorLine(line)) continue;
      throw new ConfigurationException(
          "%s: the line %s above the CSV header is a valid record; move it below the header, or remove it"
              .formatted(fileName, TextFields.quoteText(line)));
    }
  }

  private boolean isValidRecord(LineReader lines) {
    try {
      decodeLine(lines);
      return true;
    } catch (InvalidRecordException _) {
      return false;
    }
  }

  /**
   * Refuses a file whose signature shows that it is not UTF-8 text, and skips a byte order mark.
   */
  private static long findTextStart(String fileName, ByteSource source, long size)
      throws IOException {
    byte[] signature = new byte[(int) Math.min(size, SIGNATURE_BYTES)];
    source.readBytes(0, signature, 0, signature.length);
    String hex = HexFormat.of().formatHex(signature);
    if (hex.matches("fffe.*|feff.*|0000feff|[1-7].00..00|00[1-7].00..|0[9ad]00..00")) {
      throw new ConfigurationException(
          fileName + ": the file is encoded as UTF-16 or UTF-32; save it as UTF-8");
    }
    if (hex.matches("1f8b08..|504b0304|28b52ffd|d0cf11e0")) {
      throw new ConfigurationException(
          fileName + ": the file is compressed or is a workbook; save it as plain UTF-8 text");
    }
    return RecordDecoder.getByteOrderMarkLength(signature, 0, signature.length);
  }
}
