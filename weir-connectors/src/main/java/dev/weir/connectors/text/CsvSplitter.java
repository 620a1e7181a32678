package dev.weir.connectors.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.List;

/** Splits one record into cells by RFC 4180, and removes the spaces around each cell. */
final class CsvSplitter implements FieldModifier {
  private final CsvReader.CsvReaderBuilder readerBuilder;

  CsvSplitter(char separator) {
    readerBuilder =
        CsvReader.builder()
            .fieldSeparator(separator)
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true);
  }

  /**
   * Returns the cells of {@code line}, which is not empty and may start with a byte order mark.
   *
   * @throws CsvParseException if its quoting is malformed
   */
  List<String> splitLine(String line) {
    // A reused handler would retain the cells of its last line.
    CsvRecordHandler recordHandler = CsvRecordHandler.of(handler -> handler.fieldModifier(this));
    boolean hasByteOrderMark = line.length() > 1 && line.charAt(0) == '\ufeff';
    return readerBuilder
        .ofSingleCsvRecord(recordHandler, hasByteOrderMark ? line.substring(1) : line)
        .getFields();
  }

  @Override
  public String modify(long lineNumber, int columnIndex, boolean isQuoted, String cell) {
    if (isQuoted) return cell;
    int start = 0;
    int end = cell.length();
    while (start < end && isSpace(cell.charAt(start))) start++;
    while (start < end && isSpace(cell.charAt(end - 1))) end--;
    return cell.substring(start, end);
  }

  /** Includes the no-break spaces, which {@link String#strip} keeps. */
  private static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }
}
