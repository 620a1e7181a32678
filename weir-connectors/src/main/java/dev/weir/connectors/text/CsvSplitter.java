package dev.weir.connectors.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.List;

/** Splits one line into cells by RFC 4180, and removes the spaces around each cell. */
final class CsvSplitter implements FieldModifier {
  private final CsvReader.CsvReaderBuilder readerBuilder;
  private final CsvRecordHandler recordHandler;

  CsvSplitter(char separator) {
    readerBuilder =
        CsvReader.builder()
            .fieldSeparator(separator)
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true);
    recordHandler = CsvRecordHandler.of(handler -> handler.fieldModifier(this));
  }

  /**
   * Returns the cells of {@code line}, which is not empty.
   *
   * @throws CsvParseException if its quoting is malformed
   */
  List<String> splitLine(String line) {
    return readerBuilder.ofSingleCsvRecord(recordHandler, line).getFields();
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
