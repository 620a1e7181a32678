package dev.weir.connectors.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The end of a malformed CSV line, after its last misplaced quote.
 *
 * @param cells the cells of the suffix, without their quotes
 * @param startsInFirstCell whether no separator outside quotes precedes the suffix
 */
record CsvLineSuffix(List<String> cells, boolean startsInFirstCell) {
  private static final Pattern WELL_FORMED_CELL = Pattern.compile("[^\"]*+|(?:\"[^\"]*+\")++");
  private static final Pattern QUOTED_TEXT = Pattern.compile("\"[^\"]*+\"?");
  private static final Pattern QUOTE_OR_MARK = Pattern.compile("[\"\ufeff]");

  /** Scans backwards, because a truncated cell leaves the quotes before the suffix unpaired. */
  static CsvLineSuffix parseSuffix(String line, char separator) {
    List<String> cells = new ArrayList<>();
    int endIndex = line.length();
    boolean isQuoted = false;
    for (int index = endIndex - 1; index >= 0; index--) {
      if (line.charAt(index) == '"') isQuoted = !isQuoted;
      if (isQuoted || line.charAt(index) != separator) continue;
      String cell = line.substring(index + 1, endIndex).strip();
      if (!WELL_FORMED_CELL.matcher(cell).matches()) break;
      cells.add(cell.replace("\"", ""));
      endIndex = index;
    }
    String prefix = line.substring(0, endIndex);
    cells.add(QUOTE_OR_MARK.splitAsStream(prefix.strip()).reduce("", (_, last) -> last));
    return new CsvLineSuffix(
        cells.reversed(), QUOTED_TEXT.matcher(prefix).replaceAll("").indexOf(separator) < 0);
  }
}
