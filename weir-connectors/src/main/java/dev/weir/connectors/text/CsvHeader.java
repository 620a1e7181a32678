package dev.weir.connectors.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.weir.api.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A line of a CSV file that names every field.
 *
 * @param fieldIndexes for each column, the index of its field, or -1 if it is unknown
 */
record CsvHeader(char separator, List<Integer> fieldIndexes) {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_SEARCHED_LINES = 100;
  private static final Pattern SEPARATOR_LINE =
      Pattern.compile("\"?sep=([\\p{Punct}\\t&&[^\"-]])\"?[\\s,;]*+", Pattern.CASE_INSENSITIVE);

  /** Advances {@code lines} to the header, or throws {@link ConfigurationException}. */
  static CsvHeader readHeader(String fileName, LineReader lines, List<String> fieldNames)
      throws IOException {
    String separators = SEPARATORS;
    String closestLine = "";
    List<String> fewestMissingNames = fieldNames;
    int lineCount = 0;
    while (lineCount < MAX_SEARCHED_LINES && lines.readLine() && !lines.isLineOversized()) {
      String line = lines.getLineText();
      if (line.isBlank()) continue;
      lineCount++;
      Matcher separatorLine = SEPARATOR_LINE.matcher(line);
      if (separatorLine.matches()) {
        separators = separatorLine.group(1);
        continue;
      }
      CsvHeader widestHeader = null;
      for (int index = 0; index < separators.length(); index++) {
        CsvHeader header = parseHeader(lines, separators.charAt(index), fieldNames);
        List<String> missingNames = header.findMissingNames(fieldNames);
        // A tab beside the only name is also white space around it.
        if (missingNames.isEmpty()
            && (widestHeader == null
                || header.fieldIndexes.size() > widestHeader.fieldIndexes.size()))
          widestHeader = header;
        lines.seekTo(lines.getLinePosition());
        lines.readLine();
        if (closestLine.isEmpty() || missingNames.size() < fewestMissingNames.size()) {
          closestLine = line;
          fewestMissingNames = missingNames;
        }
      }
      if (widestHeader != null)
        return parseHeader(lines, widestHeader.separator, fieldNames)
            .checkUniqueColumns(fileName, fieldNames);
    }
    throw new ConfigurationException(
        "%s: the CSV header %s lacks the column %s; expected the columns %s, separated by commas, semicolons or tabs"
            .formatted(
                fileName,
                TextFields.quoteText(closestLine),
                String.join(", ", fewestMissingNames),
                String.join(", ", fieldNames)));
  }

  /**
   * Returns the header that {@code cells} form below this one, or null if they are a record. Throws
   * {@link ConfigurationException} if they are neither, because the columns below are then unknown.
   */
  @Nullable CsvHeader findRecurrence(String fileName, List<String> cells, List<String> fieldNames) {
    CsvHeader candidate = matchCells(cells, separator, fieldNames);
    int nameCount = countFields(cells, fieldNames);
    boolean hasSameCount = cells.size() == fieldIndexes.size();
    if (nameCount == fieldNames.size() && hasSameCount) {
      return candidate.checkUniqueColumns(fileName, fieldNames);
    }
    if (2 * nameCount < fieldNames.size() || nameCount <= (hasSameCount ? 1 : 0)) return null;
    throw new ConfigurationException(
        ("%s: the line %s is a second CSV header with other columns: it has %d cells and names %d"
                + " fields; expected %d cells and the fields %s. Save each export as a file of its"
                + " own, and start a new job.")
            .formatted(
                fileName,
                TextFields.quoteText(String.join(String.valueOf(separator), cells)),
                cells.size(),
                nameCount,
                fieldIndexes.size(),
                String.join(", ", fieldNames)));
  }

  /** Counts the distinct fields that {@code cells} name. */
  static int countFields(List<String> cells, List<String> fieldNames) {
    BitSet namedFields = new BitSet();
    for (String cell : cells) {
      int index = findField(cell, fieldNames);
      if (index >= 0) namedFields.set(index);
    }
    return namedFields.cardinality();
  }

  /** Returns whether {@code cells} name each field in the column that it has in this header. */
  boolean hasSameColumns(List<String> cells, List<String> fieldNames) {
    return equals(matchCells(cells, separator, fieldNames));
  }

  /** Removes quotes and byte order marks from {@code line}, and splits it at each separator. */
  List<String> splitWithoutQuotes(String line) {
    return List.of(
        line.replace("\"", "")
            .replace("\ufeff", "")
            .split(Pattern.quote(String.valueOf(separator)), -1));
  }

  /** Returns the current record, if it has several cells that name at least half of the fields. */
  static @Nullable CsvHeader findPartialHeader(LineReader lines, List<String> fieldNames)
      throws IOException {
    for (int index = 0; index < SEPARATORS.length(); index++) {
      char separator = SEPARATORS.charAt(index);
      List<String> cells = peekCells(lines, separator);
      CsvHeader header = matchCells(cells, separator, fieldNames);
      if (2 * header.findMissingNames(fieldNames).size() <= fieldNames.size()
          && cells.stream().filter(cell -> !cell.isBlank()).count() > 1) return header;
    }
    return null;
  }

  /** Returns whether the current record has a cell for each field that this header names. */
  boolean mayHaveRow(LineReader lines) throws IOException {
    int cellCount = peekCells(lines, separator).size();
    return cellCount == 0
        || cellCount >= Math.max(2, fieldIndexes.stream().filter(index -> index >= 0).count());
  }

  /**
   * Returns whether the current record, which is this header, is a header above rows if quotes are
   * text.
   */
  boolean isReadableWithoutQuoting(LineReader lines, List<String> fieldNames) {
    List<List<String>> rows =
        lines.getLineText().replace("\"", "").lines().map(this::splitWithoutQuotes).toList();
    return rows.size() > 1
        && rows.getFirst().size() == rows.getLast().size()
        && matchCells(rows.getFirst(), separator, fieldNames)
            .findMissingNames(fieldNames)
            .isEmpty();
  }

  /**
   * Returns the cells of the record that starts at the current line, or none if it is malformed.
   */
  private static List<String> peekCells(LineReader lines, char separator) throws IOException {
    try {
      lines.joinQuotedLines(CsvQuoteScanner.createHeaderScanner(separator));
      return new CsvSplitter(separator).splitLine(lines.getLineText());
    } catch (CsvParseException _) {
      return List.of();
    } finally {
      lines.seekTo(lines.getLinePosition());
      lines.readLine();
    }
  }

  /** Returns whether {@code line} declares the separator, as {@code sep=;} does. */
  static boolean isSeparatorLine(String line) {
    return SEPARATOR_LINE.matcher(line).matches();
  }

  /** Extends the current line over the line breaks in its quoted cells. */
  private static CsvHeader parseHeader(LineReader lines, char separator, List<String> fieldNames)
      throws IOException {
    lines.joinQuotedLines(CsvQuoteScanner.createHeaderScanner(separator));
    try {
      return matchCells(
          new CsvSplitter(separator).splitLine(lines.getLineText()), separator, fieldNames);
    } catch (CsvParseException _) {
      return new CsvHeader(separator, List.of());
    }
  }

  private static CsvHeader matchCells(List<String> cells, char separator, List<String> fieldNames) {
    return new CsvHeader(
        separator, cells.stream().map(cell -> findField(cell, fieldNames)).toList());
  }

  /** Returns the index of {@code cell} in {@code fieldNames}, in any case, or -1. */
  static int findField(String cell, List<String> fieldNames) {
    String name = cell.strip();
    for (int index = 0; index < fieldNames.size(); index++) {
      if (name.equalsIgnoreCase(fieldNames.get(index))) return index;
    }
    return -1;
  }

  static boolean containsFieldName(List<String> cells, List<String> fieldNames) {
    for (String cell : cells) {
      if (findField(cell, fieldNames) >= 0) return true;
    }
    return false;
  }

  private List<String> findMissingNames(List<String> fieldNames) {
    List<String> missingNames = new ArrayList<>();
    for (int index = 0; index < fieldNames.size(); index++) {
      if (!fieldIndexes.contains(index)) missingNames.add(fieldNames.get(index));
    }
    return missingNames;
  }

  private CsvHeader checkUniqueColumns(String fileName, List<String> fieldNames) {
    for (int index = 0; index < fieldNames.size(); index++) {
      if (fieldIndexes.indexOf(index) != fieldIndexes.lastIndexOf(index)) {
        throw new ConfigurationException(
            "%s: the CSV header repeats the column %s; remove or rename one"
                .formatted(fileName, fieldNames.get(index)));
      }
    }
    return this;
  }
}
