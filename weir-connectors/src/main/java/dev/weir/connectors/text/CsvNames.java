package dev.weir.connectors.text;

import static dev.weir.api.internal.FieldNames.normalizeName;

import dev.weir.api.internal.FieldNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Compares the cells of a line with the job's fields and with a file's first header.
 *
 * @param columnNames the cells of the first header, those of unknown columns included
 */
record CsvNames(FieldNames fields, List<String> columnNames) {
  int getFieldCount() {
    return fields.getNames().size();
  }

  int getColumnCount() {
    return columnNames.size();
  }

  /** Counts the distinct fields that {@code cells} name. */
  int countFields(List<String> cells) {
    Set<Integer> fieldIndexes = new HashSet<>();
    for (String cell : cells) {
      int index = fields.findIndex(cell);
      if (index != FieldNames.UNKNOWN) fieldIndexes.add(index);
    }
    return fieldIndexes.size();
  }

  /** Counts the distinct names of the first header in {@code cells}, except the empty one. */
  int countColumnNames(List<String> cells) {
    Set<String> names = collectNames(cells);
    names.remove("");
    names.retainAll(collectNames(columnNames));
    return names.size();
  }

  boolean hasAllColumnNames(List<String> cells) {
    return cells.size() == columnNames.size()
        && collectNames(cells).equals(collectNames(columnNames));
  }

  /** Returns whether several cells name at least half of the fields or of the columns. */
  boolean hasHalfOfNames(List<String> cells) {
    return cells.size() > 1
        && (2 * countFields(cells) >= getFieldCount()
            || 2 * countColumnNames(cells) >= getColumnCount());
  }

  /**
   * Returns whether {@code cells} are a header with further text before its first name. With one
   * field, the other names must be those of the first header.
   */
  boolean endsWithHeader(List<String> cells) {
    if (cells.size() != getColumnCount() || cells.size() == 1) return false;
    String firstCell = FieldNames.normalizeName(cells.getFirst().replace("\"", "").strip());
    List<String> otherCells = cells.subList(1, cells.size());
    if (otherCells.stream().allMatch(String::isBlank)) return false;
    Set<String> missingNames = collectNames(fields.getNames());
    missingNames.removeAll(collectNames(otherCells));
    if (missingNames.size() > 1 || !missingNames.stream().allMatch(firstCell::endsWith))
      return false;
    if (getFieldCount() > 1) return true;
    Set<String> missingColumns = collectNames(columnNames);
    missingColumns.removeAll(collectNames(otherCells));
    return missingColumns.size() == 1 && missingColumns.stream().allMatch(firstCell::endsWith);
  }

  /** Returns whether a field's name occurs in one of {@code cells}, also within a word. */
  boolean containsFieldName(List<String> cells) {
    Set<String> names = collectNames(fields.getNames());
    return cells.stream()
        .map(FieldNames::normalizeName)
        .anyMatch(cell -> names.stream().anyMatch(cell::contains));
  }

  private static Set<String> collectNames(List<String> cells) {
    Set<String> names = new HashSet<>();
    for (String cell : cells) names.add(normalizeName(cell));
    return names;
  }
}
