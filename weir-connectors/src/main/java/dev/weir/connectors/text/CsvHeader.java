package dev.weir.connectors.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.FieldNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final String TSV_SEPARATORS = "\t,;|";
  private static final Pattern TSV_NAME = Pattern.compile("(?is).*\\.tsv(\\.gz)?");
  private static final int MAX_SEARCHED_LINES = 100;
  private static final Pattern SEPARATOR_LINE =
      Pattern.compile("\"?sep=([\\p{Punct}\\t&&[^\"-]])\"?[\\s,;]*+", Pattern.CASE_INSENSITIVE);

  /** Advances {@code lines} to the header, or throws {@link ConfigurationException}. */
  static CsvHeader readHeader(String fileName, LineReader lines, FieldNames fields)
      throws IOException {
    List<String> fieldNames = fields.getNames();
    // A header of one column shows no separator, so it gets the first.
    String separators = TSV_NAME.matcher(fileName).matches() ? TSV_SEPARATORS : SEPARATORS;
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
        char separator = separators.charAt(index);
        CsvHeader header = matchCells(peekCells(lines, separator), separator, fields);
        List<String> missingNames = header.findMissingNames(fields);
        // A tab beside the only name is also white space around it.
        if (missingNames.isEmpty()
            && (widestHeader == null
                || header.fieldIndexes.size() > widestHeader.fieldIndexes.size()))
          widestHeader = header;
        if (closestLine.isEmpty() || missingNames.size() < fewestMissingNames.size()) {
          closestLine = line;
          fewestMissingNames = missingNames;
        }
      }
      if (widestHeader != null) {
        char separator = widestHeader.separator;
        List<String> cells = peekCells(lines, separator);
        lines.joinQuotedLines(CsvQuoteScanner.createHeaderScanner(separator));
        return createHeader(fileName, cells, separator, fields);
      }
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
  @Nullable CsvHeader findRecurrence(String fileName, List<String> cells, CsvNames names) {
    List<String> fieldNames = names.fields().getNames();
    int nameCount = names.countFields(cells);
    boolean hasSameCount = cells.size() == fieldIndexes.size();
    if (nameCount == fieldNames.size() && hasSameCount) {
      return createHeader(fileName, cells, separator, names.fields());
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

  /** Removes quotes and byte order marks from {@code line}, and splits it at each separator. */
  List<String> splitWithoutQuotes(String line) {
    return List.of(
        line.replace("\"", "")
            .replace("\ufeff", "")
            .split(Pattern.quote(String.valueOf(separator)), -1));
  }

  /** Returns the current record, if it has several cells that name at least half of the fields. */
  static @Nullable CsvHeader findPartialHeader(LineReader lines, FieldNames fields)
      throws IOException {
    for (int index = 0; index < SEPARATORS.length(); index++) {
      char separator = SEPARATORS.charAt(index);
      List<String> cells = peekCells(lines, separator);
      CsvHeader header = matchCells(cells, separator, fields);
      if (2 * header.findMissingNames(fields).size() <= fields.getNames().size()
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
  boolean isReadableWithoutQuoting(LineReader lines, FieldNames fields) {
    List<List<String>> rows =
        lines.getLineText().replace("\"", "").lines().map(this::splitWithoutQuotes).toList();
    return rows.size() > 1
        && rows.getFirst().size() == rows.getLast().size()
        && matchCells(rows.getFirst(), separator, fields).findMissingNames(fields).isEmpty();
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

  private static CsvHeader matchCells(List<String> cells, char separator, FieldNames fields) {
    return new CsvHeader(separator, cells.stream().map(fields::findIndex).toList());
  }

  /** Like {@link #matchCells}, but refuses two cells that name one field. */
  private static CsvHeader createHeader(
      String fileName, List<String> cells, char separator, FieldNames fields) {
    int[] fieldIndexes = fields.matchNames(cells, fileName + ": the CSV header");
    return new CsvHeader(separator, Arrays.stream(fieldIndexes).boxed().toList());
  }

  private List<String> findMissingNames(FieldNames fields) {
    List<String> missingNames = new ArrayList<>();
    for (int index = 0; index < fields.getNames().size(); index++) {
      if (!fieldIndexes.contains(index)) missingNames.add(fields.getNames().get(index));
    }
    return missingNames;
  }
}
