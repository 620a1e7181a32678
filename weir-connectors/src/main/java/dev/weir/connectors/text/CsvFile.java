package dev.weir.connectors.text;

import static dev.weir.api.internal.FormatResults.checkRecord;

import dev.weir.api.ConfigurationException;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, whose records may span lines. Each record has the columns of the header above it. */
final class CsvFile<T> extends TextFile<T> {
  /** Files with these separators are often written without quoting. */
  private static final String UNQUOTED_SEPARATORS = "\t|";

  /** These end a footer or a quoted cell, or start an export, and join no words within a value. */
  private static final String EXPORT_BOUNDARIES = ")]\"\ufeff";

  /** Excludes numbers, dates, addresses and most identifiers. */
  private static final Pattern NEW_COLUMN_NAME = Pattern.compile("\\p{L}[\\p{L}_ -]*+");

  /** A new name beside two known ones may also have digits and punctuation. */
  private static final Pattern FURTHER_COLUMN_NAME = Pattern.compile("\\p{L}[^@]*+");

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

  CsvFile(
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
      if (lines.readLine() && applyHeader(readCells(lines), lines, /* isSaved= */ true)) return;
      if (columnNames.size() == 2 && replayHeaders(lines, savedPosition)) return;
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
        if (!lines.isLineOversized() && hasHeaderInMalformedLine(lines.getLineText()))
          throw createEmbeddedHeaderException(lines);
        throw exception;
      }
      if (mayLackQuoting() && scanner.isReadableWithoutQuoting())
        throw createQuotingException(lines);
      return splitLine(lines);
    }
  }

  /**
   * Returns the cells from {@code startIndex}, with the first cut to its suffix {@code fieldName},
   * or null if it has no such suffix or they are no possible header.
   */
  private @Nullable List<String> findHeaderSuffix(
      List<String> cells, int startIndex, String fieldName) {
    String prefix = startIndex < 0 ? null : findNamePrefix(cells.get(startIndex), fieldName);
    if (prefix == null) return null;
    List<String> names = new ArrayList<>(cells.subList(startIndex, cells.size()));
    names.set(0, fieldName);
    boolean isWholeName =
        prefix.isBlank()
            || cells.get(startIndex).endsWith("\"")
            || containsExportBoundary(prefix, prefix.length() - 1);
    return isPossibleHeader(names) && (isWholeName || resemblesFirstHeader(names)) ? names : null;
  }

  /**
   * Many words end with a field's name, as {@code David} does with {@code id}, so the cells after
   * such a word must show that {@code names} are a header.
   */
  private boolean resemblesFirstHeader(List<String> names) {
    int nameCount = countColumnNames(names);
    int missingCount = countColumnNames(columnNames) - nameCount;
    if (nameCount > 2) return nameCount > missingCount;
    if (missingCount > 1) return false;
    Set<String> newNames = collectNames(names);
    columnNames.forEach(newNames::remove);
    return newNames.stream()
        .allMatch((nameCount > 1 ? FURTHER_COLUMN_NAME : NEW_COLUMN_NAME).asMatchPredicate());
  }

  private boolean isPossibleHeader(List<String> cells) {
    int fieldCount = CsvHeader.countFields(cells, fieldNames);
    return 2 * fieldCount >= fieldNames.size() && (fieldCount > 1 || isHeaderOfOnlyField(cells));
  }

  /** Returns the text before {@code name} and its quotes, or null if they don't end the cell. */
  private static @Nullable String findNamePrefix(String cell, String name) {
    int endIndex = cell.endsWith("\"") ? cell.length() - 1 : cell.length();
    while (endIndex > 0 && Character.isWhitespace(cell.charAt(endIndex - 1))) endIndex--;
    if (!cell.regionMatches(true, endIndex - name.length(), name, 0, name.length())) return null;
    String prefix = cell.substring(0, endIndex - name.length());
    if (!cell.endsWith("\"")) return prefix;
    return prefix.stripTrailing().endsWith("\"")
        ? prefix.substring(0, prefix.lastIndexOf('"'))
        : null;
  }

  /** The cell count of {@code line} is unknown, so a header may start in any cell. */
  private boolean hasHeaderInMalformedLine(String line) {
    List<String> cells = header.splitWithoutQuotes(line);
    CsvLineSuffix suffix = CsvLineSuffix.parseSuffix(line, header.separator());
    int suffixIndex = suffix.cells().size() - columnNames.size();
    for (String name : fieldNames) {
      int index = 0;
      while (index < cells.size() - 1 && findNamePrefix(cells.get(index), name) == null) index++;
      if (findHeaderSuffix(cells, index, name) != null
          || findHeaderSuffix(suffix.cells(), suffixIndex, name) != null) return true;
    }
    // As in a well-formed line, one name suffices if there are too many cells.
    return isPossibleHeader(cells)
        || isPossibleHeader(suffix.cells())
        || (suffixIndex >= (suffix.startsInFirstCell() ? 1 : 0)
            && 2 * CsvHeader.countFields(suffix.cells(), fieldNames) >= fieldNames.size());
  }

  private boolean endsWithAppendedHeader(List<String> cells, LineReader lines) {
    int startIndex = cells.size() - columnNames.size();
    // The fast path: isRecordWithNameSuffix would accept such a line.
    if (startIndex == 0
        && !containsExportBoundary(cells.getFirst(), 0)
        && CsvHeader.findField(cells.getLast(), columnNames) < 0) return false;
    for (String name : fieldNames) {
      List<String> names = findHeaderSuffix(cells, startIndex, name);
      if (names == null) continue;
      boolean isRecord =
          startIndex == 0
              ? isRecordWithNameSuffix(cells.getFirst(), names, lines)
              : isTextAfterUnquotedSeparator(cells.get(startIndex), names, lines);
      if (!isRecord) return true;
    }
    return false;
  }

  /**
   * In {@code Smith, David,dsmith} and {@code 2,Kansas City, MO}, a space follows only the
   * separator within the text.
   */
  private boolean isTextAfterUnquotedSeparator(String cell, List<String> names, LineReader lines) {
    if (countColumnNames(names) > 1 || containsExportBoundary(cell, 0)) return false;
    // No word of a text is a number followed by a name, as in "2id".
    boolean followsDigit = cell.matches("(?is).*\\d" + Pattern.quote(names.getFirst()));
    List<String> unstrippedCells = header.splitWithoutQuotes(lines.getLineText());
    boolean hasSpaceInLastCell = unstrippedCells.getLast().startsWith(" ");
    return unstrippedCells.get(unstrippedCells.size() - names.size()).startsWith(" ")
        ? !hasSpaceInLastCell
        : hasSpaceInLastCell && !followsDigit;
  }

  /**
   * Decides a line with the right cell count that ends with the possible header {@code names}:
   * {@code carole,user} is a record, and {@code (0 rows)role,user} is not. Both readings may be
   * valid (journal/bug-ambiguous-csv-line-is-misjudged.md).
   */
  private boolean isRecordWithNameSuffix(String firstCell, List<String> names, LineReader lines) {
    int nameLength = names.getFirst().length() + (firstCell.endsWith("\"") ? 2 : 0);
    String prefix = firstCell.substring(0, Math.max(0, firstCell.length() - nameLength));
    if (lines.getLineText().matches("(?s)\ufeff? *+\".*+")) {
      // Within a quoted cell, a header can only start at what is also an escaped quote.
      if (!prefix.endsWith("\"")) return true;
      prefix = "";
    }
    if (header.hasSameColumns(names, fieldNames))
      return !prefix.replace("\ufeff", "").endsWith("\"");
    if (containsExportBoundary(prefix, prefix.length() - 1)) return false;
    return !hasAllColumnNames(names) || (countColumnNames(names) <= 2 && isValidRecord(lines));
  }

  private static boolean containsExportBoundary(String text, int startIndex) {
    for (int index = 0; index < EXPORT_BOUNDARIES.length(); index++) {
      if (text.indexOf(EXPORT_BOUNDARIES.charAt(index), startIndex) >= 0) return true;
    }
    return false;
  }

  private ConfigurationException createEmbeddedHeaderException(LineReader lines) {
    return new ConfigurationException(
        ("%s: the line %s at byte %d contains a second CSV header, after a record without a line end or with malformed quoting, so the columns below it are unknown."
                + " Save each export as a file of its own, or quote the line's cells by RFC 4180 if it is a record, and start a new job.")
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

  /**
   * Applies all headers up to {@code savedPosition}, and returns whether one starts there. With two
   * columns, that depends on the previous header.
   */
  private boolean replayHeaders(LineReader lines, long savedPosition) throws IOException {
    lines.seekTo(getDataPosition());
    while (skipBlankLines(lines, header.separator()) && lines.getLinePosition() <= savedPosition) {
      try {
        applyHeader(readCells(lines), lines, /* isSaved= */ false);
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
    return fieldNames.size() == 1
        && cells.size() == columnNames.size()
        && !isHeaderOfOnlyField(cells);
  }

  /**
   * Returns whether the job has one field, and {@code cells}, which name it, are more than data.
   */
  private boolean isHeaderOfOnlyField(List<String> cells) {
    if (fieldNames.size() > 1 || cells.size() == 1) return false;
    // A header of two columns has this form if it swaps them and renames the unknown one.
    if (cells.size() == 2
        && columnNames.size() == 2
        && CsvHeader.findField(cells.get(header.fieldIndexes().indexOf(0)), fieldNames) < 0)
      return true;
    return countColumnNames(cells) > 1 || hasAllColumnNames(cells);
  }

  private boolean hasAllColumnNames(List<String> cells) {
    Set<String> names = collectNames(cells);
    return cells.size() == columnNames.size()
        && names.containsAll(columnNames)
        && names.size() == collectNames(columnNames).size();
  }

  /** Counts the distinct names of the first header in {@code cells}, except the empty one. */
  private int countColumnNames(List<String> cells) {
    Set<String> names = collectNames(cells);
    names.remove("");
    names.retainAll(collectNames(columnNames));
    return names.size();
  }

  private static Set<String> collectNames(List<String> cells) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String cell : cells) names.add(cell.strip());
    return names;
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
