package dev.weir.connectors.text;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A CSV file, whose records may span lines. Each record has the columns of the header above it. */
final class CsvFile<T> extends TextFile<T> {
  private final String fileName;
  private final InputFormat<T> format;
  private final List<String> fieldNames;
  private CsvHeader header;
  private long headerPosition;
  private CsvRecordDecoder<T> decoder;

  /** Whether the last record that was read spans several lines. */
  private boolean hasLineBreak;

  private CsvFile(String fileName, InputFormat<T> format, CsvHeader header, long dataPosition) {
    super(dataPosition);
    this.fileName = fileName;
    this.format = format;
    this.header = header;
    fieldNames = format.getFieldNames();
    decoder = new CsvRecordDecoder<>(format, header);
  }

  static <T> CsvFile<T> openFile(String fileName, ByteSource source, InputFormat<T> format)
      throws IOException {
    long textPosition = findTextStart(fileName, source);
    LineReader lines = new LineReader(source, textPosition);
    CsvHeader header = CsvHeader.readHeader(fileName, lines, format.getFieldNames());
    CsvFile<T> file = new CsvFile<>(fileName, format, header, lines.getNextPosition());
    long titleEndPosition = lines.getLinePosition();
    lines.seekTo(textPosition);
    file.checkTitleLines(lines, titleEndPosition);
    return file;
  }

  @Override
  public @Nullable T readRecord(LineReader lines) throws IOException, InvalidRecordException {
    while (skipBlankLines(lines, header.separator())) {
      if (scanIntegers(lines)) return decoder.decodeIntegers();
      List<String> cells = readCells(lines);
      if (!applyHeader(cells, lines.getLinePosition())) {
        return decoder.decodeCells(
            cells, lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines));
      }
    }
    return null;
  }

  @Override
  public long getHeaderPosition() {
    return headerPosition;
  }

  @Override
  public void restoreHeader(ByteSource source, long savedPosition) throws IOException {
    if (savedPosition == 0) return;
    LineReader lines = new LineReader(source, savedPosition);
    try {
      if (lines.readLine() && applyHeader(readCells(lines), savedPosition)) return;
    } catch (InvalidRecordException _) {
      // The line is no header.
    }
    throw new ConfigurationException(
        "%s: the line at byte %d is not a CSV header with the columns %s; resume with a job that reads the original fields"
            .formatted(fileName, savedPosition, String.join(", ", fieldNames)));
  }

  @Override
  public void checkSimpleLayout(ByteSource source, long endPosition) throws IOException {
    CsvHeader firstHeader = header;
    LineReader lines = new LineReader(source, getDataPosition());
    while (lines.getNextPosition() < endPosition) {
      hasLineBreak = false;
      try {
        var _ = readRecord(lines);
      } catch (InvalidRecordException _) {
        // Only the record's extent and header matter.
      }
      if (lines.getLinePosition() < endPosition && (hasLineBreak || !header.equals(firstHeader))) {
        throw new ConfigurationException(
            "%s: an earlier release misread the record at byte %d, which %s, so the published rows may be wrong. Start a new job with another state directory and output."
                .formatted(
                    fileName,
                    lines.getLinePosition(),
                    hasLineBreak
                        ? "has a line break in a quoted cell"
                        : "is below a header with another column order"));
      }
    }
  }

  private boolean scanIntegers(LineReader lines) {
    if (lines.isLineOversized()) return false;
    int offset = lines.getLineOffset();
    return decoder.scanIntegers(lines.getBuffer(), offset, offset + (int) lines.getLineLength());
  }

  /** Splits the current line. One that cannot be split may be the start of a longer record. */
  private List<String> readCells(LineReader lines) throws IOException, InvalidRecordException {
    try {
      return splitLine(lines);
    } catch (InvalidRecordException exception) {
      CsvQuoteScanner scanner =
          new CsvQuoteScanner(header.separator(), header.fieldIndexes().size());
      lines.joinQuotedLines(scanner);
      hasLineBreak = scanner.hasLineBreak() && scanner.isWellFormed();
      if (!hasLineBreak) throw exception;
      return splitLine(lines);
    }
  }

  private List<String> splitLine(LineReader lines) throws InvalidRecordException {
    return decoder.splitRecord(lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines));
  }

  /** Returns whether {@code cells} are a header, which then applies to the following records. */
  private boolean applyHeader(List<String> cells, long position) {
    CsvHeader nextHeader = header.findRecurrence(fileName, cells, fieldNames);
    if (nextHeader == null) return false;
    header = nextHeader;
    headerPosition = position;
    decoder = new CsvRecordDecoder<>(format, nextHeader);
    return true;
  }

  /** Lines above the header are skipped, so none of them may be a valid record. */
  private void checkTitleLines(LineReader lines, long endPosition) throws IOException {
    while (skipBlankLines(lines, header.separator()) && lines.getLinePosition() < endPosition) {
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
      decoder.decodeRecord(lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines));
      return true;
    } catch (InvalidRecordException _) {
      return false;
    }
  }
}
