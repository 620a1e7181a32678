package dev.weir.connectors.text;

import static dev.weir.api.internal.FormatResults.checkRecord;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file, whose records may span lines. Each record has the columns of the header above it. */
final class CsvFile<T> extends TextFile<T> {
  /** Files with these separators are often written without quoting. */
  private static final String UNQUOTED_SEPARATORS = "\t|";

  /** A name's string and array, at an object alignment of 64 bytes, and its indexes. */
  private static final int COLUMN_HEAP_BYTES = 160;

  /** {@code columnIndexes} has the column of each field in the current header. */
  private record Layout<T>(
      String fileName,
      InputFormat<T> format,
      boolean rejectsAppendedHeaders,
      long dataPosition,
      long headerPosition,
      char separator,
      List<Integer> columnIndexes,
      CompressedNames compressedNames)
      implements CompactLayout<T> {
    @Override
    public TextFile<T> restoreText() {
      List<String> names = compressedNames.decompressNames();
      List<Integer> fieldIndexes = new ArrayList<>(Collections.nCopies(names.size(), -1));
      for (int index = 0; index < columnIndexes.size(); index++)
        fieldIndexes.set(columnIndexes.get(index), index);
      CsvFile<T> file =
          new CsvFile<>(
              fileName,
              format,
              rejectsAppendedHeaders,
              new CsvHeader(separator, fieldIndexes),
              names,
              dataPosition);
      file.headerPosition = headerPosition;
      file.compressedNames = compressedNames;
      return file;
    }

    @Override
    public int estimateHeapBytes() {
      return BASE_HEAP_BYTES
          + fileName.length()
          + 20 * columnIndexes.size()
          + compressedNames.getByteCount();
    }
  }

  private final String fileName;
  private final InputFormat<T> format;
  private final CsvNames names;

  /** Whether a line that may end with a header is only an invalid record. */
  private final boolean rejectsAppendedHeaders;

  private final int headerHeapBytes;

  /** Caches the column names for {@link #compactLayout}. */
  private @Nullable CompressedNames compressedNames;

  private CsvHeader header;
  private long headerPosition;
  private CsvRecordDecoder<T> decoder;

  /** Whether the last record that was read spans several lines. */
  private boolean hasLineBreak;

  CsvFile(
      String fileName,
      InputFormat<T> format,
      boolean rejectsAppendedHeaders,
      CsvHeader header,
      List<String> columnNames,
      long dataPosition) {
    super(dataPosition);
    names = new CsvNames(new FieldNames(format.getFieldNames()), columnNames);
    this.rejectsAppendedHeaders = rejectsAppendedHeaders;
    headerHeapBytes =
        Stream.concat(columnNames.stream(), format.getFieldNames().stream())
            .mapToInt(name -> COLUMN_HEAP_BYTES + 2 * name.length())
            .sum();
    this.fileName = fileName;
    this.format = format;
    this.header = header;
    decoder = new CsvRecordDecoder<>(format, header);
  }

  static <T> CsvFile<T> openFile(
      String fileName, ByteSource source, InputFormat<T> format, boolean rejectsAppendedHeaders)
      throws IOException {
    long textPosition = findTextStart(fileName, source);
    LineReader lines = new LineReader(source, textPosition);
    FieldNames fields = new FieldNames(format.getFieldNames());
    CsvHeader header = CsvHeader.readHeader(fileName, lines, fields);
    List<String> columnNames =
        new CsvSplitter(header.separator())
            .splitLine(lines.getLineText()).stream().map(String::strip).toList();
    CsvFile<T> file =
        new CsvFile<>(
            fileName, format, rejectsAppendedHeaders, header, columnNames, lines.getNextPosition());
    if (file.mayLackQuoting() && header.isReadableWithoutQuoting(lines, fields))
      throw file.createQuotingException(lines);
    long titleEndPosition = lines.getLinePosition();
    lines.seekTo(textPosition);
    file.checkTitleLines(lines, titleEndPosition);
    return file;
  }

  @Override
  public @Nullable T readRecord(LineReader lines) throws IOException, InvalidRecordException {
    while (skipBlankLines(lines, header.separator())) {
      if (scanIntegers(lines)) return checkRecord(decoder.decodeIntegers());
      CsvQuoteScanner scanner = createScanner();
      List<String> cells;
      try {
        cells = readCells(lines, scanner);
      } catch (InvalidRecordException exception) {
        checkMalformedLine(lines, scanner);
        throw exception;
      }
      boolean hasName = names.countFields(cells) > 0;
      if (hasName && applyHeader(cells, lines, /* isSaved= */ false)) continue;
      if (hasName || names.getFieldCount() == 1) checkHeaderSuffix(cells, lines);
      try {
        return checkRecord(
            decoder.decodeCells(
                cells, lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines)));
      } catch (InvalidRecordException exception) {
        checkInvalidLine(cells, cells.size() > names.getColumnCount(), lines);
        throw exception;
      }
    }
    return null;
  }

  @Override
  public int estimateHeapBytes() {
    return super.estimateHeapBytes() + headerHeapBytes;
  }

  @Override
  public CompactLayout<T> compactLayout() {
    if (compressedNames == null) compressedNames = new CompressedNames(names.columnNames());
    return new Layout<>(
        fileName,
        format,
        rejectsAppendedHeaders,
        getDataPosition(),
        headerPosition,
        header.separator(),
        IntStream.range(0, names.getFieldCount()).mapToObj(header.fieldIndexes()::indexOf).toList(),
        compressedNames);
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
      if (lines.readLine()
          && applyHeader(readCells(lines, createScanner()), lines, /* isSaved= */ true)) return;
      if (names.getColumnCount() == 2 && replayHeaders(lines, savedPosition)) return;
    } catch (InvalidRecordException _) {
      // The line is no header.
    }
    throw new ConfigurationException(
        ("%s: the line at byte %d is not a CSV header with the columns %s; resume with a job that reads the original fields."
                + " If they have not changed, an earlier release took a record for a header, so the published rows may be wrong; start a new job.")
            .formatted(fileName, savedPosition, String.join(", ", format.getFieldNames())));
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

  private CsvQuoteScanner createScanner() {
    return new CsvQuoteScanner(header.separator(), names.getColumnCount());
  }

  /** Splits the current line. One that cannot be split may be the start of a longer record. */
  private List<String> readCells(LineReader lines, CsvQuoteScanner scanner)
      throws IOException, InvalidRecordException {
    try {
      return splitLine(lines);
    } catch (InvalidRecordException exception) {
      lines.joinQuotedLines(scanner);
      hasLineBreak = scanner.hasLineBreak() && scanner.isWellFormed();
      if (!hasLineBreak) throw exception;
      if (mayLackQuoting() && scanner.isReadableWithoutQuoting())
        throw createQuotingException(lines);
      return splitLine(lines);
    }
  }

  /**
   * Checks the current line, which could not be split, and the line on which {@code scanner} found
   * the end of its quoted cell. Malformed quotes enclose nothing, so each separator counts.
   */
  private void checkMalformedLine(LineReader lines, CsvQuoteScanner scanner) throws IOException {
    if (rejectsAppendedHeaders || scanner.isWellFormed()) return;
    long position = lines.getLinePosition();
    String line = lines.peekLineEnd(position, position + lines.getLineLength());
    checkInvalidLine(header.splitWithoutQuotes(line), scanner.hasExtraCellInFirstLine(), lines);
    if (!scanner.hasLineBreak() || !scanner.hasExtraCell()) return;
    String lastLine =
        lines.peekLineEnd(
            position + scanner.getLastLineOffset(), position + scanner.getByteCount());
    if (names.containsFieldName(header.splitWithoutQuotes(lastLine)) && !isWholeHeader(lastLine))
      throw createAppendedHeaderException(lastLine, position + scanner.getLastLineOffset());
  }

  /** A header that is appended to a line without a line end adds all of its cells but the first. */
  private void checkInvalidLine(List<String> cells, boolean hasExtraCell, LineReader lines) {
    if (rejectsAppendedHeaders) return;
    if (hasExtraCell ? names.containsFieldName(cells) : names.hasHalfOfNames(cells)) {
      throw createAppendedHeaderException(
          String.join(String.valueOf(header.separator()), cells), lines.getLinePosition());
    }
  }

  /** A header that is appended to a single cell, such as a footer, may leave a valid record. */
  private void checkHeaderSuffix(List<String> cells, LineReader lines) {
    if (rejectsAppendedHeaders || !names.endsWithHeader(cells)) return;
    // A name that is appended to a quoted cell stays outside it, unless it has quotes of its own.
    if (lines.getLineText().strip().startsWith("\"") && !cells.getFirst().contains("\"")) return;
    throw new ConfigurationException(
        ("%s: the line %s at byte %d ends with the column names, so a second CSV header may have been appended to it, and the columns below it are unknown."
                + " If so, save each export as a file of its own, and start a new job. If the line is data, resume with --on-appended-header reject.")
            .formatted(
                fileName, TextFields.quoteText(lines.getLineText()), lines.getLinePosition()));
  }

  /** Returns whether {@link #applyHeader} will take {@code line} for a header. */
  private boolean isWholeHeader(String line) {
    try {
      List<String> cells = new CsvSplitter(header.separator()).splitLine(line);
      return cells.size() == names.getColumnCount()
          && names.countFields(cells) == names.getFieldCount()
          && !isRecordWithOneName(cells);
    } catch (CsvParseException _) {
      return false;
    }
  }

  private ConfigurationException createAppendedHeaderException(String line, long position) {
    return new ConfigurationException(
        ("%s: the line %s at byte %d is no valid record and contains a column's name, so a second CSV header may have been appended to it, and the columns below it are unknown."
                + " If so, save each export as a file of its own, and start a new job. If not, resume with --on-appended-header reject.")
            .formatted(fileName, TextFields.quoteText(line), position));
  }

  private ConfigurationException createQuotingException(LineReader lines) {
    return new ConfigurationException(
        ("%s: the lines from byte %d to byte %d are one record if quotes enclose cells, and several if quotes are text."
                + " Save the file with commas and RFC 4180 quoting, and start a new job.")
            .formatted(fileName, lines.getLinePosition(), lines.getNextPosition()));
  }

  private boolean mayLackQuoting() {
    return UNQUOTED_SEPARATORS.indexOf(header.separator()) >= 0;
  }

  private List<String> splitLine(LineReader lines) throws InvalidRecordException {
    return decoder.splitRecord(lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines));
  }

  /** Returns whether {@code cells} are a header, which then applies to the following records. */
  private boolean applyHeader(List<String> cells, LineReader lines, boolean isSaved) {
    if (cells.size() > names.getColumnCount()
        || names.countFields(cells) == 0
        || isRecordWithOneName(cells)) return false;
    CsvHeader nextHeader = header.findRecurrence(fileName, cells, names);
    if (nextHeader == null) return false;
    if (!isSaved && !names.hasAllColumnNames(cells) && isValidRecord(lines)) {
      throw new ConfigurationException(
          ("%s: the line %s is a valid record, but could also be a second CSV header, because it names every field."
                  + " Save each export as a file of its own, or rename the columns in the header and the job, and start a new job.")
              .formatted(fileName, TextFields.quoteText(lines.getLineText())));
    }
    setHeader(nextHeader);
    headerPosition = lines.getLinePosition();
    return true;
  }

  /**
   * Applies all headers up to {@code savedPosition}, and returns whether one starts there. With two
   * columns, that depends on the previous header.
   */
  private boolean replayHeaders(LineReader lines, long savedPosition) throws IOException {
    lines.seekTo(getDataPosition());
    while (skipBlankLines(lines, header.separator()) && lines.getLinePosition() <= savedPosition) {
      try {
        applyHeader(readCells(lines, createScanner()), lines, /* isSaved= */ false);
      } catch (InvalidRecordException _) {
        // The line is no header.
      }
    }
    return headerPosition == savedPosition;
  }

  private void setHeader(CsvHeader nextHeader) {
    header = nextHeader;
    decoder = new CsvRecordDecoder<>(format, nextHeader);
  }

  /** One name alone is data, also if it is the job's only field. */
  private boolean isRecordWithOneName(List<String> cells) {
    return names.getFieldCount() == 1
        && cells.size() == names.getColumnCount()
        && !isHeaderOfOnlyField(cells);
  }

  /**
   * Returns whether the job has one field, and {@code cells}, which name it, are more than data.
   */
  private boolean isHeaderOfOnlyField(List<String> cells) {
    if (names.getFieldCount() > 1 || cells.size() == 1) return false;
    // A header of two columns has this form if it swaps them and renames the unknown one.
    if (cells.size() == 2
        && names.getColumnCount() == 2
        && names.fields().findIndex(cells.get(header.fieldIndexes().indexOf(0))) < 0) return true;
    return names.countColumnNames(cells) > 1 || names.hasAllColumnNames(cells);
  }

  /**
   * Lines above the header are skipped, so none may be a valid record, or a row of an incomplete
   * header.
   */
  private void checkTitleLines(LineReader lines, long endPosition) throws IOException {
    CsvHeader partialHeader = null;
    String partialHeaderLine = "";
    while (skipBlankLines(lines, header.separator()) && lines.getLinePosition() < endPosition) {
      if (partialHeader != null && partialHeader.mayHaveRow(lines)) {
        throw new ConfigurationException(
            "%s: the CSV header %s lacks one of the columns %s, and only a later header has them all. Add the column, or remove the lines above the later header."
                .formatted(
                    fileName,
                    TextFields.quoteText(partialHeaderLine),
                    String.join(", ", format.getFieldNames())));
      }
      String line = lines.getLineText();
      CsvHeader candidate = CsvHeader.findPartialHeader(lines, names.fields());
      if (candidate != null) {
        partialHeader = candidate;
        partialHeaderLine = line;
      }
      if (!startsValidRecord(lines, endPosition)) continue;
      if (CsvHeader.isSeparatorLine(line)) continue;
      throw new ConfigurationException(
          "%s: the line %s above the CSV header is a valid record; move it below the header, or remove it"
              .formatted(fileName, TextFields.quoteText(line)));
    }
  }

  /** The record must end by {@code endPosition}. The current line stays. */
  private boolean startsValidRecord(LineReader lines, long endPosition) throws IOException {
    lines.joinQuotedLines(CsvQuoteScanner.createHeaderScanner(header.separator()));
    boolean isValid = lines.getNextPosition() <= endPosition && isValidRecord(lines);
    lines.seekTo(lines.getLinePosition());
    lines.readLine();
    return isValid;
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
