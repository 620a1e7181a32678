package dev.weir.tools.io;

import dev.weir.api.ConfigurationException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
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
  private final List<String> fieldNames;

  /** The lines that were read ahead for a quoted cell which then did not close. */
  private final Deque<String> unreadLines = new ArrayDeque<>();

  private String separator = ",";
  private List<String> header = List.of();
  private int[] columns = {};

  private CsvScanner(Path file, BufferedReader reader, List<String> fieldNames) {
    this.file = file;
    this.reader = reader;
    this.fieldNames = fieldNames;
  }

  /**
   * Passes each record's cells to {@code action} in the order of {@code fieldNames}, or no cells if
   * the record is malformed.
   */
  static void scanFile(Path file, List<String> fieldNames, Consumer<List<String>> action)
      throws IOException {
    try (BufferedReader reader = LineFiles.openReader(file)) {
      CsvScanner scanner = new CsvScanner(file, reader, fieldNames);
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
        List<String> names = parseNames(text);
        List<String> missingNames =
            fieldNames.stream().filter(name -> !names.contains(name)).toList();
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
      String text = LineFiles.removeByteOrderMark(line);
      List<String> cells = readRecord(text);
      if (applyRecurringHeader(text, cells)) continue;
      List<String> fields = new ArrayList<>(columns.length);
      if (!cells.isEmpty()) for (int column : columns) fields.add(cells.get(column));
      action.accept(fields);
    }
  }

  /**
   * Returns whether {@code line}, or the record with {@code cells} that it starts, is a header,
   * whose column order then applies.
   */
  private boolean applyRecurringHeader(String line, List<String> cells) throws IOException {
    if (line.chars().noneMatch(character -> Character.isLetter(character) || character == '"'))
      return false;
    List<String> names =
        convertToNames(cells.isEmpty() ? splitCells(line, new StringReader(line + "\n")) : cells);
    boolean isMalformed = names.isEmpty();
    if (isMalformed) {
      String[] parts = line.replaceAll("[\"\uFEFF]", "").split(Pattern.quote(separator), -1);
      names = convertToNames(Stream.of(parts).map(String::strip).toList());
    }
    long nameCount = fieldNames.stream().filter(names::contains).count();
    if (nameCount < 2 || 2 * nameCount < fieldNames.size()) return false;
    if (isMalformed || nameCount < fieldNames.size() || names.size() != header.size()) {
      throw new ConfigurationException(
          "%s has a later header whose columns differ from the first one's: %s"
              .formatted(file, line));
    }
    setHeader(names);
    return true;
  }

  private void setHeader(List<String> names) {
    for (String name : fieldNames) {
      if (Collections.frequency(names, name) > 1)
        throw new ConfigurationException(
            "A header of %s repeats the column %s".formatted(file, name));
    }
    header = names;
    columns = fieldNames.stream().mapToInt(names::indexOf).toArray();
  }

  private List<String> parseNames(ContinuationReader text) throws IOException {
    return convertToNames(splitCells(text.lines.getFirst(), text));
  }

  private static List<String> convertToNames(List<String> cells) {
    return cells.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
  }

  /** Returns the cells of the record that starts with {@code firstLine}, or none. */
  private List<String> readRecord(String firstLine) throws IOException {
    ContinuationReader text = new ContinuationReader(firstLine);
    List<String> cells = splitCells(firstLine, text);
    if (cells.size() != header.size()) {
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
