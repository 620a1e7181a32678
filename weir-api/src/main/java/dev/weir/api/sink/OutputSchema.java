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
    for (Column<T> column : keyColumns) {
      if (column instanceof Column.OfString<T> text && text.type().isJsonValue()) {
        throw new ConfigurationException(
            "The column %s of the stream %s has the type %s and cannot be a key, because sinks differ in which of its values are equal. Use a long or a String column."
                .formatted(column.name(), name, text.type()));
      }
    }
  }
}
