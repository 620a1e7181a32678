package dev.weir.state.table;

/** A range of one object that contains whole tables. */
public record TableRange(String objectName, int offset, int length) {
  public static TableRange coverTable(Table table) {
    return new TableRange(table.getObjectName(), table.location.offset(), table.byteCount);
  }

  /** Returns the shortest range that also contains {@code table}, which is in the same object. */
  public TableRange includeTable(Table table) {
    int start = Math.min(offset, table.location.offset());
    int end = Math.max(offset + length, table.location.offset() + table.byteCount);
    return new TableRange(objectName, start, end - start);
  }
}
