package dev.weir.api.internal.change;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.RowFormat;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;

/**
 * The output columns of a change stream. The key columns come from the key alone, so that a delete
 * has them, and so that no two tasks write one key.
 */
public final class ChangeRowFormats<K, V> {
  private final String streamName;
  private final RowFormat<K> keyFormat;
  private final RowFormat<V> rowFormat;

  /** The columns of the row that repeat a key column, and are therefore not written. */
  private final Map<Column<V>, Column<K>> keyColumnsByRowColumn = new HashMap<>();

  /** {@code keyColumn} names the column of a key that is no record, and is otherwise empty. */
  public ChangeRowFormats(
      String streamName, Class<K> keyType, List<String> keyColumn, Class<V> rowType) {
    this.streamName = streamName;
    if (keyType.isRecord() != keyColumn.isEmpty()) {
      throw new ConfigurationException(
          "The stream %s has the key type %s. Pass keyColumn to writeChanges exactly if the key is no record, because a record's components name their columns."
              .formatted(streamName, keyType.getName()));
    }
    keyFormat =
        keyType.isRecord() ? deriveFormat(keyType) : createKeyFormat(keyType, keyColumn.getFirst());
    rowFormat = deriveFormat(rowType);
    if (!keyFormat.nullFlags().isEmpty())
      throw new ConfigurationException(
          "The key of the stream %s has the nullable columns %s; expected none"
              .formatted(streamName, keyFormat.nullFlags().keySet()));
    for (Column<V> column : rowFormat.columns()) {
      for (Column<K> key : keyFormat.columns()) {
        if (key.name().equals(column.name())) keyColumnsByRowColumn.put(column, key);
      }
    }
  }

  @SuppressWarnings("unchecked") // forRecord refuses a class that is not a record.
  private static <T> RowFormat<T> deriveFormat(Class<T> type) {
    return (RowFormat<T>) RowFormat.forRecord((Class<? extends Record>) type);
  }

  private RowFormat<K> createKeyFormat(Class<K> type, String name) {
    RowFormat<K> format = new RowFormat<>();
    if (type == Long.class || type == Integer.class)
      return format.withLong(name, key -> ((Number) key).longValue());
    if (type == String.class) return format.withString(name, String.class::cast);
    if (type == Boolean.class) return format.withBoolean(name, Boolean.class::cast);
    if (type == UUID.class) return format.withUuid(name, UUID.class::cast);
    if (type == LocalDate.class) return format.withDate(name, LocalDate.class::cast);
    if (type == Instant.class) return format.withInstant(name, Instant.class::cast);
    if (type.isEnum()) return format.withString(name, key -> ((Enum<?>) key).name());
    throw new ConfigurationException(
        "The stream %s has the key type %s; expected a record, an enum, Long, Integer, String, Boolean, UUID, LocalDate or Instant"
            .formatted(streamName, type.getName()));
  }

  public String[] listKeyColumns() {
    return keyFormat.columns().stream().map(Column::name).toArray(String[]::new);
  }

  /** Returns a format of which only the key columns can be read from a delete. */
  public RowFormat<TableChange<K, V>> createFormat() {
    RowFormat<TableChange<K, V>> keys =
        keyFormat.convertColumns(column -> selectPart(column, TableChange::key));
    RowFormat<TableChange<K, V>> rows =
        rowFormat.convertColumns(
            column -> selectPart(column, change -> Objects.requireNonNull(change.row())));
    List<String> keyNames = List.of(listKeyColumns());
    List<Column<TableChange<K, V>>> columns = new ArrayList<>(keys.columns());
    rows.columns().stream()
        .filter(column -> !keyNames.contains(column.name()))
        .forEach(columns::add);
    Map<String, Column.OfBoolean<TableChange<K, V>>> nullFlags = new HashMap<>(rows.nullFlags());
    keyNames.forEach(nullFlags::remove);
    return new RowFormat<>(columns, nullFlags, null).withDeletes(change -> change.row() == null);
  }

  /** Returns {@code change}, or halts the job if its row contradicts its key. */
  public TableChange<K, V> checkChange(TableChange<K, V> change) {
    V row = change.row();
    if (row == null) return change;
    keyColumnsByRowColumn.forEach(
        (rowColumn, keyColumn) -> {
          Object rowValue = getValue(rowColumn, row);
          Object keyValue = getValue(keyColumn, change.key());
          if (rowValue.equals(keyValue) || rowValue.toString().equals(keyValue.toString())) return;
          throw new JobHaltedException(
              "A row of the stream %s has %s=%s, but its key has %2$s=%s. Start a job in which the row's component and the key column have different names."
                  .formatted(streamName, rowColumn.name(), rowValue, keyValue));
        });
    return change;
  }

  private static <T> Object getValue(Column<T> column, T value) {
    return switch (column) {
      case Column.OfLong<T> longs -> longs.getter().applyAsLong(value);
      case Column.OfDouble<T> doubles -> doubles.getter().applyAsDouble(value);
      case Column.OfBoolean<T> booleans -> booleans.getter().test(value);
      case Column.OfString<T> strings -> strings.getter().apply(value);
    };
  }

  private static <T, P> Column<T> selectPart(Column<P> column, Function<T, P> selector) {
    String name = column.name();
    return switch (column) {
      case Column.OfLong<P> longs ->
          new Column.OfLong<>(name, row -> longs.getter().applyAsLong(selector.apply(row)));
      case Column.OfDouble<P> doubles ->
          new Column.OfDouble<>(name, row -> doubles.getter().applyAsDouble(selector.apply(row)));
      case Column.OfBoolean<P> booleans ->
          new Column.OfBoolean<>(name, row -> booleans.getter().test(selector.apply(row)));
      case Column.OfString<P> strings ->
          new Column.OfString<>(
              name, row -> strings.getter().apply(selector.apply(row)), strings.type());
    };
  }
}
