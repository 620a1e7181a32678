package dev.weir.tools.io;

import static java.util.stream.Collectors.joining;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.jspecify.annotations.Nullable;

/** Divides a CSV file into headers and records. */
final class CsvScanner {
  private static final String SEPARATORS = ",;\t|";
  private static final String SEPARATOR_PREFIX = "sep=";

  private final Path file;
  private final BufferedReader reader;
  private final FieldNames fields;
  private final boolean rejectsAppendedHeaders;

  /** The lines that were read ahead for a quoted cell which then did not close. */
  private final Deque<String> unreadLines = new ArrayDeque<>();

  private String separator = ",";
  private int columnCount;
  private int[] columns = {};

  private CsvScanner(
      Path file, BufferedReader reader, List<String> fieldNames, boolean rejectsAppendedHeaders) {
    this.file = file;
    this.reader = reader;
    fields = new FieldNames(fieldNames);
    this.rejectsAppendedHeaders = rejectsAppendedHeaders;
  }

  /**
   * Passes each record's cells to {@code action} in the order of {@code fieldNames}, or no cells if
   * the record is malformed.
   */
  static void scanFile(
      Path file,
      List<String> fieldNames,
      boolean rejectsAppendedHeaders,
      Consumer<List<String>> action)
      throws IOException {
    try (BufferedReader reader = LineFiles.openReader(file)) {
      CsvScanner scanner = new CsvScanner(file, reader, fieldNames, rejectsAppendedHeaders);
      scanner.readFirstHeader();
      scanner.scanRecords(action);
    }
  }

  /** Skips the lines above the first one that names all fields. */
  private void readFirstHeader() throws IOException {
    String candidates = SEPARATORS;
    List<String> fewestMissingNames = null;
    for (String line = readLine(); line != null; line = readLine()) {
      if (LineFiles.isBlank(line)) continue;
      if (line.length() == SEPARATOR_PREFIX.length() + 1
          && line.toLowerCase(Locale.ROOT).startsWith(SEPARATOR_PREFIX)) {
        candidates = line.substring(SEPARATOR_PREFIX.length());
      }
      for (int index = 0; index < candidates.length(); index++) {
        separator = candidates.substring(index, index + 1);
        ContinuationReader text = new ContinuationReader(LineFiles.removeByteOrderMark(line));
        List<String> names = splitCells(text.lines.getFirst(), text);
        List<String> missingNames = findMissingNames(names);
        if (missingNames.isEmpty()) {
          setHeader(names);
          return;
        }
        text.unreadContinuation();
        if (fewestMissingNames == null || missingNames.size() < fewestMissingNames.size())
          fewestMissingNames = missingNames;
      }
    }
    if (fewestMissingNames != null) {
      throw new ConfigurationException(
          "The header of %s lacks the column %s".formatted(file, fewestMissingNames.getFirst()));
    }
  }

  private void scanRecords(Consumer<List<String>> action) throws IOException {
    for (String line = readLine(); line != null; line = readLine()) {
      if (LineFiles.isBlank(line) && !line.contains(separator)) continue;
      List<String> cells = readRecord(LineFiles.removeByteOrderMark(line));
      if (applyRecurringHeader(line, cells)) continue;
      List<String> values = new ArrayList<>(columns.length);
      if (!cells.isEmpty()) for (int column : columns) values.add(cells.get(column));
      action.accept(values);
    }
  }

  /**
   * Returns whether the record with {@code cells}, which starts with {@code line}, is a header,
   * whose column order then applies.
   */
  private boolean applyRecurringHeader(String line, List<String> cells) {
    if (line.chars().noneMatch(character -> Character.isLetter(character) || character == '"')
        || !hasHalfOfFields(cells)) return false;
    if (!findMissingNames(cells).isEmpty()) throw createOtherColumnsException(line);
    setHeader(cells);
    return true;
  }

  /** Refuses a line that is no record and may contain a header. */
  private void checkInvalidLine(String line) throws IOException {
    List<String> cells = splitLine(line);
    if (!cells.isEmpty() && cells.size() < columnCount && hasHalfOfFields(cells))
      throw createOtherColumnsException(line);
    if (cells.isEmpty()) cells = splitWithoutQuotes(line);
    if (cells.size() > columnCount ? containsFieldName(cells) : hasHalfOfFields(cells))
      refuseAppendedHeader(line);
  }

  /**
   * Refuses a header in the last of {@code lines}, if that adds a cell too many to their record.
   */
  private void checkLastLine(List<String> lines) throws IOException {
    String lastLine = lines.getLast();
    if (countCells(lines) <= columnCount
        || countCells(lines.subList(0, lines.size() - 1)) > columnCount
        || !containsFieldName(splitWithoutQuotes(lastLine))) return;
    List<String> cells = splitLine(LineFiles.removeByteOrderMark(lastLine));
    if (cells.size() != columnCount || !findMissingNames(cells).isEmpty())
      refuseAppendedHeader(lastLine);
  }

  /** A quoted cell that does not close is the last one. */
  private int countCells(List<String> lines) {
    String quotedCell =
        "(?:^|(?<=%s))\\h*+\"(?:[^\"]++|\"\")*+\"?".formatted(Pattern.quote(separator));
    return splitWithoutQuotes(String.join("\n", lines).replaceAll(quotedCell, "")).size();
  }

  private void refuseAppendedHeader(String line) {
    if (rejectsAppendedHeaders) return;
    throw new ConfigurationException(
        "%s has a later header that may be appended to the line %s. If the job ran with --on-appended-header reject, pass that flag."
            .formatted(file, line));
  }

  private ConfigurationException createOtherColumnsException(String line) {
    return new ConfigurationException(
        "%s has a later header whose columns differ from the first one's: %s"
            .formatted(file, line));
  }

  private boolean hasHalfOfFields(List<String> cells) {
    int fieldCount = fields.getNames().size();
    int nameCount = fieldCount - findMissingNames(cells).size();
    return nameCount >= 2 && 2 * nameCount >= fieldCount;
  }

  private boolean containsFieldName(List<String> cells) {
    String text = cells.stream().map(FieldNames::normalizeName).collect(joining("\n"));
    return fields.getNames().stream().map(FieldNames::normalizeName).anyMatch(text::contains);
  }

  private List<String> findMissingNames(List<String> cells) {
    List<String> missingNames = new ArrayList<>(fields.getNames());
    for (String cell : cells) {
      int index = fields.findIndex(cell);
      if (index >= 0) missingNames.remove(fields.getNames().get(index));
    }
    return missingNames;
  }

  private void setHeader(List<String> names) {
    int[] fieldIndexes = fields.matchNames(names, "A header of " + file);
    columnCount = names.size();
    columns = new int[fields.getNames().size()];
    for (int column = 0; column < columnCount; column++) {
      if (fieldIndexes[column] >= 0) columns[fieldIndexes[column]] = column;
    }
  }

  private List<String> splitLine(String line) throws IOException {
    return splitCells(line, new StringReader(line + "\n"));
  }

  private List<String> splitWithoutQuotes(String line) {
    return List.of(line.replaceAll("[\"\uFEFF]", "").split(Pattern.quote(separator), -1));
  }

  /** Returns the cells of the record that starts with {@code firstLine}, or none. */
  private List<String> readRecord(String firstLine) throws IOException {
    ContinuationReader text = new ContinuationReader(firstLine);
    List<String> cells = splitCells(firstLine, text);
    if (cells.size() != columnCount) {
      checkInvalidLine(firstLine);
      if (text.lines.size() > 1) checkLastLine(text.lines);
      text.unreadContinuation();
      return List.of();
    }
    return LineFiles.exceedsRecordLimit(String.join("\n", text.lines)) ? List.of() : cells;
  }

  /**
   * Splits the first record of {@code text}, which starts with {@code firstLine}. Returns no cells
   * if the quoting is malformed.
   */
  private List<String> splitCells(String firstLine, Reader text) throws IOException {
    if (separator.equals(",") && firstLine.indexOf('"') < 0) // The common case, without a parser.
    return Stream.of(firstLine.split(",", -1)).map(CsvScanner::stripSpaces).toList();
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    try (CSVParser parser = CSVParser.parse(text, format)) {
      return parser.iterator().next().stream().map(CsvScanner::stripSpaces).toList();
    } catch (UncheckedIOException exception) {
      if (exception.getCause() instanceof CSVException) return List.of();
      throw exception;
    }
  }

  /** Unlike {@link String#strip}, also removes no-break spaces. */
  private static String stripSpaces(String cell) {
    return cell.replace('\u00A0', ' ').replace('\u2007', ' ').replace('\u202F', ' ').strip();
  }

  private @Nullable String readLine() throws IOException {
    return unreadLines.isEmpty() ? reader.readLine() : unreadLines.removeFirst();
  }

  /** Reads a further line of the file only when the parser has consumed the previous one. */
  private final class ContinuationReader extends Reader {
    private final List<String> lines = new ArrayList<>(1);
    private @Nullable Reader currentLine;

    ContinuationReader(String firstLine) {
      lines.add(firstLine);
    }

    void unreadContinuation() {
      lines.subList(1, lines.size()).reversed().forEach(unreadLines::addFirst);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      if (currentLine == null) currentLine = new StringReader(lines.getLast() + "\n");
      int count = currentLine.read(buffer, offset, length);
      if (count >= 0) return count;
      String line = readLine();
      if (line == null) return -1;
      lines.add(line);
      currentLine = null;
      return read(buffer, offset, length);
    }

    @Override
    public void close() {}
  }
}
