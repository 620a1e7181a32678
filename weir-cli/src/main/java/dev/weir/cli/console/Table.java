package dev.weir.cli.console;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Left-aligned columns of text. */
public final class Table {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public Table(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  public void addRow(Object... cells) {
    List<String> row = Stream.of(cells).map(cell -> Formats.formatLine(cell.toString())).toList();
    for (int column = 0; column < widths.length; column++) {
      widths[column] = Math.max(widths[column], row.get(column).length());
    }
    rows.add(row);
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', widths[column] + COLUMN_GAP - cell.length());
      }
      lines.add(line.toString().stripTrailing());
    }
    return String.join("\n", lines);
  }
}
