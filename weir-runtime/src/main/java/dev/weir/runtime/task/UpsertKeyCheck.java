package dev.weir.runtime.task;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.runtime.protocol.UpsertKeyColumns;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the key columns of an upsert row hold the key of the function that emits it, so that
 * no other task can have a row with the same upsert key.
 *
 * <p>Invariant: a part of the key keeps only the columns that have held it in every row. The leader
 * saves a checkpoint only if all tasks have kept a common one; see {@link UpsertKeyColumns}.
 */
final class UpsertKeyCheck<T> {
  private record ColumnPair<T>(Column<Object> keyPart, Column<T> rowColumn, int columnIndex) {
    boolean hasEqualValues(Object key, T row) {
      return (keyPart instanceof Column.OfLong<Object> longPart
              && rowColumn instanceof Column.OfLong<T> longColumn)
          ? longPart.getter().applyAsLong(key) == longColumn.getter().applyAsLong(row)
          : formatValue(keyPart, key).equals(formatValue(rowColumn, row));
    }

    private static <V> String formatValue(Column<V> column, V value) {
      return switch (column) {
        case Column.OfLong<V> longs -> Long.toString(longs.getter().applyAsLong(value));
        case Column.OfDouble<V> doubles -> Double.toString(doubles.getter().applyAsDouble(value));
        case Column.OfBoolean<V> booleans -> Boolean.toString(booleans.getter().test(value));
        case Column.OfString<V> strings -> strings.getter().apply(value);
      };
    }
  }

  /** One part of the key, and the pairs whose column has held it so far. */
  private record Part<T>(String name, List<ColumnPair<T>> pairs) {}

  private final OutputSchema<T> schema;
  private final Map<Class<?>, List<Part<T>>> partsByKeyClass = new LinkedHashMap<>();
  private @Nullable Class<?> keyClass;
  private List<Part<T>> parts = List.of();

  UpsertKeyCheck(OutputSchema<T> schema) {
    this.schema = schema;
  }

  void checkRow(Object key, T row) {
    if (key.getClass() != keyClass) {
      keyClass = key.getClass();
      parts = partsByKeyClass.computeIfAbsent(keyClass, _ -> pairColumns(key));
    }
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      List<ColumnPair<T>> pairs = parts.get(partIndex).pairs();
      for (int index = pairs.size() - 1; index >= 0; index--) {
        if (!pairs.get(index).hasEqualValues(key, row)) pairs.remove(index);
      }
      if (pairs.isEmpty()) throw createHalt("no key column holds the function's key in all rows");
    }
  }

  /** Returns the columns that each part has kept. */
  Stream<UpsertKeyColumns> streamColumns() {
    return partsByKeyClass.values().stream()
        .flatMap(List::stream)
        .map(
            part ->
                new UpsertKeyColumns(
                    schema.name(),
                    part.name(),
                    part.pairs().stream().mapToLong(pair -> 1L << pair.columnIndex()).sum()));
  }

  /** Pairs each part with every key column. */
  private List<Part<T>> pairColumns(Object key) {
    List<Part<T>> result = new ArrayList<>();
    for (Column<Object> keyPart : listKeyParts(key)) {
      List<ColumnPair<T>> pairs = new ArrayList<>();
      for (int index = 0; index < Math.min(Long.SIZE, schema.keyColumns().size()); index++)
        pairs.add(new ColumnPair<>(keyPart, schema.keyColumns().get(index), index));
      result.add(new Part<>(key.getClass().getName() + " " + keyPart.name(), pairs));
    }
    return result;
  }

  @SuppressWarnings("unchecked") // The columns are applied only to keys of the class of key.
  private List<Column<Object>> listKeyParts(Object key) {
    RowFormat<Object> format = new RowFormat<>();
    try {
      return (switch (key) {
            case Long _, Integer _, Short _, Byte _ ->
                format.withLong("", value -> ((Number) value).longValue());
            case Double _, Float _ ->
                format.withDouble("", value -> ((Number) value).doubleValue());
            case Boolean _ -> format.withBoolean("", Boolean.class::cast);
            case String _ -> format.withString("", String.class::cast);
            case Enum<?> _ -> format.withString("", value -> ((Enum<?>) value).name());
            case Instant _ -> format.withInstant("", Instant.class::cast);
            case LocalDate _ -> format.withDate("", LocalDate.class::cast);
            case UUID _ -> format.withUuid("", UUID.class::cast);
            case Record record when RowFormat.forRecord(record.getClass()).nullFlags().isEmpty() ->
                (RowFormat<Object>) (RowFormat<?>) RowFormat.forRecord(record.getClass());
            default -> throw createHalt("no column type matches the function's key");
          })
          .columns();
    } catch (ConfigurationException _) {
      throw createHalt("no column type matches the function's key");
    }
  }

  private JobHaltedException createHalt(String cause) {
    return UpsertKeyColumns.createHalt(schema.name(), cause);
  }
}
