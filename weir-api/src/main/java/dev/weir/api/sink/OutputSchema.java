package dev.weir.api.sink;

import java.util.List;

/**
 * One output stream.
 *
 * @param keyColumns the upsert key, or the order column of an append stream, or empty; the first
 *     one selects a row's shard
 */
public record OutputSchema<T>(
    String name, RowFormat<T> format, List<Column<T>> keyColumns, boolean isUpsert) {}
