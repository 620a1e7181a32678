package dev.weir.connectors.text;

import static dev.weir.api.internal.FormatResults.checkRecord;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, whose records may span lines. Each record has the columns of the header above it. */
final class CsvFile<T> extends TextFile<T> {
  /** Files with these separators are often written without quoting. */
  private static final String UNQUOTED_SEPARATORS = "\t|";

  /** A name's string and array, at an object alignment of 64 bytes, and the column's indexes. */
  private static final int COLUMN_HEAP_BYTES = 160;

  /** {@code columnIndexes} has the column of each field in the current header. */
  private record Layout<T>(
      String fileName,
      InputFormat<T> format,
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
              fileName, format, new CsvHeader(separator, fieldIndexes), names, dataPosition);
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
  private final List<String> fieldNames;

  /** The cells of the first header, those of unknown columns included. */
  private final List<String> columnNames;

  private final int headerHeapBytes;

  /** Caches {@code columnNames} for {@link #compactLayout}. */
  private @Nullable CompressedNames compressedNames;

  private CsvHeader header;
  private long headerPosition;
  private CsvRecordDecoder<T> decoder;

  /** Whether the last record that was read spans several lines. */
  private boolean hasLineBreak;

  private CsvFile(
      String fileName,
      InputFormat<T> format,
      CsvHeader header,
      List<String> columnNames,
      long dataPosition) {
    super(dataPosition);
    this.columnNames = columnNames;
    headerHeapBytes =
        columnNames.stream().mapToInt(name -> COLUMN_HEAP_BYTES + 2 * name.length()).sum();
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
    List<String> columnNames =
        new CsvSplitter(header.separator())
            .splitLine(lines.getLineText()).stream().map(String::strip).toList();
    CsvFile<T> file = new CsvFile<>(fileName, format, header, columnNames, lines.getNextPosition());
    if (file.mayLackQuoting() && header.isReadableWithoutQuoting(lines, format.getFieldNames()))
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
      List<String> cells = readCells(lines);
      if (!applyHeader(cells, lines, /* isSaved= */ false)) {
        if (endsWithAppendedHeader(cells, lines)) throw createEmbeddedHeaderException(lines);
        return checkRecord(
            decoder.decodeCells(
                cells, lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines)));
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
    if (compressedNames == null) compressedNames = new CompressedNames(columnNames);
    return new Layout<>(
        fileName,
        format,
        getDataPosition(),
        headerPosition,
        header.separator(),
        IntStream.range(0, fieldNames.size()).mapToObj(header.fieldIndexes()::indexOf).toList(),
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
      if (lines.readLine() && applySavedHeader(readCells(lines), lines)) return;
    } catch (InvalidRecordException _) {
      // The line is no header.
    }
    throw new ConfigurationException(
        ("%s: the line at byte %d is not a CSV header with the columns %s; resume with a job that reads the original fields."
                + " If they have not changed, an earlier release took a record for a header, so the published rows may be wrong; start a new job.")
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
      if (!hasLineBreak) {
        checkMalformedLine(lines);
        throw exception;
      }
      if (mayLackQuoting() && scanner.isReadableWithoutQuoting())
        throw createQuotingException(lines);
      return splitLine(lines);
    }
  }

  /** A header that is appended to a quoted cell makes the line's quoting malformed. */
  private void checkMalformedLine(LineReader lines) {
    if (lines.isLineOversized()) return;
    String line = lines.getLineText();
    List<String> cells = header.splitWithoutQuotes(line);
    if ((header.mayRecur(cells, fieldNames)
            && (!hasIsolatedName(cells) || hasNameAfterClosingQuote(line)))
        || endsWithAppendedHeader(cells, lines)) throw createEmbeddedHeaderException(lines);
  }

  /** One name alone is data, unless it may end a header of two columns. */
  private boolean hasIsolatedName(List<String> cells) {
    if (columnNames.size() <= 2 && isColumnName(cells.getLast())) return false;
    return cells.stream().flatMap(cell -> findNameSuffix(cell.strip()).stream()).distinct().count()
        <= 1;
  }

  private Optional<String> findNameSuffix(String cell) {
    return columnNames.stream()
        .filter(name -> !name.isEmpty() && endsWithName(cell, name))
        .max(Comparator.comparingInt(String::length));
  }

  private static boolean endsWithName(String cell, String name) {
    return cell.regionMatches(true, cell.length() - name.length(), name, 0, name.length());
  }

  /** Returns whether text that names a field is appended to a complete quoted cell. */
  private boolean hasNameAfterClosingQuote(String line) {
    int quoteIndex = line.indexOf("\"\ufeff");
    if (quoteIndex < 0) quoteIndex = line.lastIndexOf('"');
    List<String> cells = header.splitWithoutQuotes(line.substring(quoteIndex + 1));
    return line.chars().filter(character -> character == '"').count() % 2 == 0
        && !cells.getFirst().isBlank()
        && CsvHeader.containsFieldName(cells, fieldNames);
  }

  /** Such a header's first name ends the last cell of the record, which may be the line's first. */
  private boolean endsWithAppendedHeader(List<String> cells, LineReader lines) {
    int startIndex = cells.size() - columnNames.size();
    if (startIndex < 0 || columnNames.size() == 1) return false;
    String joinedCell = cells.get(startIndex).replace("\"", "").strip();
    // The first missing name ends these searches. Those below are quadratic in the column count.
    if (lacksAnyName(joinedCell, cells, fieldNames) || lacksAnyName(joinedCell, cells, columnNames))
      return false;
    for (int index = startIndex + 1; index < cells.size(); index++) {
      if (!isColumnName(cells.get(index))) return false;
    }
    List<String> names = new ArrayList<>(cells.subList(startIndex, cells.size()));
    for (String name : columnNames) {
      names.set(0, joinedCell.substring(Math.max(0, joinedCell.length() - name.length())));
      if (!name.isEmpty() && hasAllColumnNames(names))
        return startIndex > 0 || !isRecordWithNameSuffix(cells, names, lines);
    }
    return false;
  }

  private static boolean lacksAnyName(String joinedCell, List<String> cells, List<String> names) {
    for (String name : names) {
      if (!endsWithName(joinedCell, name) && !CsvHeader.containsFieldName(cells, List.of(name)))
        return true;
    }
    return false;
  }

  /**
   * A line such as {@code monkey,value} is data if {@code names} keep the column order, or if it is
   * a valid record, unless a quote and a second name show the end of a multiline cell.
   */
  private boolean isRecordWithNameSuffix(List<String> cells, List<String> names, LineReader lines) {
    boolean hasSecondName = !cells.stream().skip(1).allMatch(String::isBlank);
    if (hasSecondName && endsMultilineCell(cells.getFirst(), names.getFirst(), lines)) return false;
    return names.stream()
            .map(name -> CsvHeader.findField(name, fieldNames))
            .toList()
            .equals(header.fieldIndexes())
        || isValidRecord(lines);
  }

  /**
   * Returns whether {@code firstCell} is unquoted, and has a quote directly before {@code name}.
   */
  private static boolean endsMultilineCell(String firstCell, String name, LineReader lines) {
    String text = firstCell.replace("\ufeff", "").strip();
    return lines.getLineText().startsWith(firstCell)
        && (text.endsWith("\"" + name) || text.endsWith("\"\"" + name + "\""));
  }

  private ConfigurationException createEmbeddedHeaderException(LineReader lines) {
    return new ConfigurationException(
        ("%s: the line %s at byte %d contains a second CSV header, after a record without a line end or with malformed quoting, so the columns below it are unknown."
                + " Save each export as a file of its own with RFC 4180 quoting, and start a new job.")
            .formatted(
                fileName, TextFields.quoteText(lines.getLineText()), lines.getLinePosition()));
  }

  private ConfigurationException createQuotingException(LineReader lines) {
    return new ConfigurationException(
        ("%s: the lines from byte %d to byte %d are one record if quotes enclose cells, and several if quotes are text."
                + " Save the file with commas and RFC 4180 quoting, and start a new job.")
            .formatted(fileName, lines.getLinePosition(), lines.getNextPosition()));
  }

  /** A header of one column shows no separator, so only the file's name tells it. */
  private boolean mayLackQuoting() {
    return columnNames.size() == 1
        ? fileName.matches("(?is).*\\.tsv(\\.gz)?")
        : UNQUOTED_SEPARATORS.indexOf(header.separator()) >= 0;
  }

  private List<String> splitLine(LineReader lines) throws InvalidRecordException {
    return decoder.splitRecord(lines.getBuffer(), lines.getLineOffset(), checkLineLength(lines));
  }

  /** Returns whether {@code cells} are a header, which then applies to the following records. */
  private boolean applyHeader(List<String> cells, LineReader lines, boolean isSaved) {
    if (!CsvHeader.containsFieldName(cells, fieldNames) || isRecordWithOneName(cells)) return false;
    CsvHeader nextHeader = header.findRecurrence(fileName, cells, fieldNames);
    if (nextHeader == null) return false;
    if (!isSaved && !hasAllColumnNames(cells) && isValidRecord(lines)) {
      throw new ConfigurationException(
          ("%s: the line %s is a valid record, but could also be a second CSV header, because it names every field."
                  + " Save each export as a file of its own, or rename the columns in the header and the job, and start a new job.")
              .formatted(fileName, TextFields.quoteText(lines.getLineText())));
    }
    setHeader(nextHeader);
    headerPosition = lines.getLinePosition();
    return true;
  }

  /** With two columns, the result depends on the previous header, which may have either order. */
  private boolean applySavedHeader(List<String> cells, LineReader lines) {
    if (applyHeader(cells, lines, /* isSaved= */ true)) return true;
    if (columnNames.size() != 2) return false;
    setHeader(new CsvHeader(header.separator(), header.fieldIndexes().reversed()));
    return !isValidRecord(lines) && applyHeader(cells, lines, /* isSaved= */ true);
  }

  private void setHeader(CsvHeader nextHeader) {
    header = nextHeader;
    decoder = new CsvRecordDecoder<>(format, nextHeader);
  }

  /** One name alone is data, also if it is the job's only field. */
  private boolean isRecordWithOneName(List<String> cells) {
    if (fieldNames.size() > 1 || cells.size() != columnNames.size()) return false;
    if (cells.size() > 1 && hasAllColumnNames(cells)) return false;
    // A header of two columns has this form if it swaps them and renames the unknown one.
    if (cells.size() == 2
        && CsvHeader.findField(cells.get(header.fieldIndexes().indexOf(0)), fieldNames) < 0)
      return false;
    return cells.stream()
            .filter(cell -> !cell.isBlank() && isColumnName(cell))
            .map(cell -> CsvHeader.findField(cell, columnNames))
            .distinct()
            .count()
        <= 1;
  }

  private boolean hasAllColumnNames(List<String> cells) {
    List<String> names = cells.stream().map(String::strip).toList();
    return cells.stream().allMatch(this::isColumnName)
        && columnNames.stream().allMatch(name -> CsvHeader.findField(name, names) >= 0);
  }

  private boolean isColumnName(String cell) {
    return CsvHeader.findField(cell, columnNames) >= 0;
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
                    String.join(", ", fieldNames)));
      }
      String line = lines.getLineText();
      CsvHeader candidate = CsvHeader.findPartialHeader(lines, fieldNames);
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
