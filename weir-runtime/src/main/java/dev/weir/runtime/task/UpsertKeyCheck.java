package dev.weir.runtime.task;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.ColumnValues;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the key columns of an upsert row hold the key of the function that emits it, so that
 * no other task can have a row with the same upsert key.
 *
 * <p>Invariant: the column of each part of the key depends only on names and types, never on the
 * rows seen, so all tasks compare the same columns.
 */
final class UpsertKeyCheck<T> {
  private record ColumnPair<T>(Column<Object> keyPart, Column<T> rowColumn) {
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

  private final OutputSchema<T> schema;
  private @Nullable Class<?> keyClass;
  private List<ColumnPair<T>> pairs = List.of();

  UpsertKeyCheck(OutputSchema<T> schema) {
    this.schema = schema;
  }

  void checkRow(Object key, T row) {
    if (key.getClass() != keyClass) {
      pairs = pairColumns(key);
      keyClass = key.getClass();
    }
    for (int index = 0; index < pairs.size(); index++) {
      ColumnPair<T> pair = pairs.get(index);
      if (!pair.hasEqualValues(key, row))
        throw createHalt(
            "the column " + pair.rowColumn().name() + " differs from the function's key");
    }
  }

  /**
   * Pairs each part with the key column of its name, else the first of its type, else the first.
   */
  private List<ColumnPair<T>> pairColumns(Object key) {
    List<ColumnPair<T>> result = new ArrayList<>();
    List<Column<T>> freeColumns = new ArrayList<>(schema.keyColumns());
    List<Column<Object>> freeParts = new ArrayList<>(listKeyParts(key));
    List<BiPredicate<Column<Object>, Column<T>>> rules =
        List.of(
            (part, column) -> part.name().equals(column.name()),
            (part, column) ->
                ColumnValues.Type.fromColumn(part) == ColumnValues.Type.fromColumn(column),
            (_, _) -> true);
    for (BiPredicate<Column<Object>, Column<T>> rule : rules) {
      for (Column<Object> part : List.copyOf(freeParts)) {
        Optional<Column<T>> column =
            freeColumns.stream().filter(free -> rule.test(part, free)).findFirst();
        if (column.isEmpty()) continue;
        result.add(new ColumnPair<>(part, column.get()));
        freeColumns.remove(column.get());
        freeParts.remove(part);
      }
    }
    if (!freeParts.isEmpty()) throw createHalt("it has fewer key columns than the function's key");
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
    return new JobHaltedException(
        "Cannot confirm that one task writes each key of the upsert stream %s: %s. Upgrade to a job that calls writeShuffledUpserts (for a group, writeUpsertsByDerivedKey) instead of writeUpserts for the key columns %s."
            .formatted(
                schema.name(), cause, schema.keyColumns().stream().map(Column::name).toList()));
  }
}
