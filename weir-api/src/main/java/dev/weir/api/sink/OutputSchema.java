package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import java.util.List;

/**
 * One output stream.
 *
 * @param keyColumns the upsert key, or the order column of an append stream, or empty; the first
 *     one selects a row's shard
 */
public record OutputSchema<T>(
    String name, RowFormat<T> format, List<Column<T>> keyColumns, boolean isUpsert) {
  public OutputSchema {
    if (format.deleteFlag() != null) checkDeletes(name, format, isUpsert);
    for (Column<T> column : keyColumns) {
      if (format.nullFlags().containsKey(column.name())) {
        throw new ConfigurationException(
            "The column %s of the stream %s is nullable and cannot be a key. Use a column that always has a value."
                .formatted(column.name(), name));
      }
      if (column instanceof Column.OfString<T> text && text.type().isJsonValue()) {
        throw new ConfigurationException(
            "The column %s of the stream %s has the type %s and cannot be a key, because sinks differ in which of its values are equal. Use a long or a String column."
                .formatted(column.name(), name, text.type()));
      }
    }
  }

  /** Returns the schema of an upsert stream, which reads only the key columns of a delete. */
  public static <T> OutputSchema<T> forUpserts(
      String name, RowFormat<T> format, List<String> keyNames) {
    List<Column<T>> keyColumns = format.findColumns(keyNames);
    Column.OfBoolean<T> deleteFlag = format.deleteFlag();
    if (deleteFlag == null) return new OutputSchema<>(name, format, keyColumns, true);
    RowFormat<T> guarded =
        format.convertColumns(
            column ->
                keyColumns.contains(column) || column.equals(deleteFlag)
                    ? column
                    : GuardedGetter.guardColumn(column, deleteFlag.getter()));
    return new OutputSchema<>(name, guarded, keyColumns, true);
  }

  /** Throws {@link ConfigurationException} if {@code sink} would ignore this stream's flags. */
  public void checkSink(Sink sink) {
    if (format.listFlags().isEmpty() || sink.supportsNullsAndDeletes()) return;
    throw new ConfigurationException(
        "The stream %s has nullable columns or deletes, which the output %s does not support"
            .formatted(name, sink.describeLocation()));
  }

  private static void checkDeletes(String name, RowFormat<?> format, boolean isUpsert) {
    if (!isUpsert)
      throw new ConfigurationException(
          "The stream " + name + " has deletes, so it must be written with writeUpserts");
    if (format.columns().stream()
        .anyMatch(column -> column.name().equals(RowFormat.DELETE_FLAG_NAME)))
      throw new ConfigurationException(
          "The stream %s has deletes, so it cannot have a column %s. Rename the column."
              .formatted(name, RowFormat.DELETE_FLAG_NAME));
  }
}
