package dev.weir.state.table;

/**
 * Where a table starts in the snapshot store.
 *
 * @param objectName empty for an <em>inline</em> table, which is in the same object as its root
 * @param offset within the object; for an inline table, from the start of the first inline table
 */
public record TableLocation(String objectName, int offset) {
  public static TableLocation createInline(int offset) {
    return new TableLocation("", offset);
  }

  public boolean isInline() {
    return objectName.isEmpty();
  }

  /** Returns the absolute location, given that of the first inline table. */
  public TableLocation resolveLocation(TableLocation inlineStart) {
    return isInline()
        ? new TableLocation(inlineStart.objectName, inlineStart.offset + offset)
        : this;
  }

  /** Returns a name that no other table of the job has. */
  public String formatName() {
    return offset == 0 ? objectName : objectName + "@" + offset;
  }
}
