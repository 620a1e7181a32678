package dev.weir.api;

import dev.weir.api.internal.change.DebeziumMapper;
import dev.weir.api.internal.table.TableFormats;
import dev.weir.api.source.InputFormat;

/**
 * Formats for {@link Connectors#createTableSource} that read Debezium's change events as JSON, with
 * or without the {@code schema} and {@code payload} envelope.
 *
 * <p>The operations {@code r}, {@code c} and {@code u} set the row to {@code after}. The operation
 * {@code d} and a tombstone delete it. The key is that of the message, or, if it has none, that of
 * the row. A truncation halts the job, even if it consumes invalid records. A row is invalid if a
 * column that it reads has the default placeholder of an unchanged large value.
 */
public final class DebeziumFormats {
  private DebeziumFormats() {}

  /**
   * Returns the format of a table whose primary key is the column {@code keyColumn}.
   *
   * @param keyType {@code Long.class} or {@code String.class}
   */
  public static <K, V extends Record> InputFormat<TableChange<K, V>> createFormat(
      String keyColumn, Class<K> keyType, Class<V> rowType) {
    return DebeziumMapper.createFormat(
        TableFormats.createKeyFormat(keyColumn, keyType), InputFormat.forRecord(rowType));
  }

  /** Returns the format of a table whose primary key has the components of {@code keyType}. */
  public static <K extends Record, V extends Record> InputFormat<TableChange<K, V>> createFormat(
      Class<K> keyType, Class<V> rowType) {
    return DebeziumMapper.createFormat(
        InputFormat.forRecord(keyType), InputFormat.forRecord(rowType));
  }
}
