package dev.weir.state.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Tables that are close together in one object, so that one request reads all of them. */
public record TableGroup(TableRange range, List<Table> tables) {
  /** A request costs as much as this many bytes that are read and not needed. */
  public static final int MAX_UNUSED_BYTES = 128 << 10;

  /** From this size on, the request is a small part of a read's cost. */
  public static final int MAX_BYTES = 1 << 20;

  /** Returns a group for each of {@code tables}. Only a single table exceeds {@link #MAX_BYTES}. */
  public static List<TableGroup> groupTables(List<Table> tables) {
    List<TableGroup> groups = new ArrayList<>();
    for (Table table :
        tables.stream()
            .sorted(
                Comparator.comparing(Table::getObjectName)
                    .thenComparingInt(each -> each.location.offset()))
            .toList()) {
      if (!groups.isEmpty() && groups.getLast().canInclude(table)) {
        TableGroup last = groups.removeLast();
        last.tables.add(table);
        groups.add(new TableGroup(last.range.includeTable(table), last.tables));
      } else {
        groups.add(new TableGroup(TableRange.coverTable(table), new ArrayList<>(List.of(table))));
      }
    }
    return groups;
  }

  private boolean canInclude(Table table) {
    if (!range.objectName().equals(table.getObjectName())) return false;
    int length = range.includeTable(table).length();
    return length <= MAX_BYTES && length - range.length() - table.byteCount <= MAX_UNUSED_BYTES;
  }
}
