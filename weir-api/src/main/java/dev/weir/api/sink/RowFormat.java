package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The columns of an output stream. Each sink encodes them in its own way. */
public record RowFormat<T>(List<Column<T>> columns) {
  public RowFormat {
    columns = List.copyOf(columns);
    if (columns.stream().map(Column::name).distinct().count() != columns.size()) {
      throw new ConfigurationException(
          "Column names repeat in " + columns.stream().map(Column::name).toList());
    }
  }

  /** Creates a format with no columns. */
  public RowFormat() {
    this(List.of());
  }

  /**
   * Derives one column for each component of a record, named in snake case. An {@code Instant} is
   * written as by {@link #withInstant}, and an enum as its name. A null component halts the job.
   *
   * @throws ConfigurationException if a component is a list, a record or of another unsupported
   *     type
   */
  public static <T extends Record> RowFormat<T> forRecord(Class<T> type) {
    return new RowFormat<>(RecordColumns.getColumns(type));
  }

  public RowFormat<T> withLong(String name, ToLongFunction<? super T> getter) {
    return withColumn(new Column.OfLong<>(name, getter));
  }

  public RowFormat<T> withDouble(String name, ToDoubleFunction<? super T> getter) {
    return withColumn(new Column.OfDouble<>(name, getter));
  }

  public RowFormat<T> withBoolean(String name, Predicate<? super T> getter) {
    return withColumn(new Column.OfBoolean<>(name, getter));
  }

  public RowFormat<T> withString(String name, Function<? super T, String> getter) {
    return withColumn(new Column.OfString<>(name, getter));
  }

  /** Adds a time, which is ISO 8601 text unless the sink has a type for times. */
  public RowFormat<T> withInstant(String name, Function<? super T, Instant> getter) {
    return withColumn(new Column.OfString<>(name, row -> getter.apply(row).toString(), true));
  }

  /** Returns the columns with the given names, or throws {@link ConfigurationException}. */
  public List<Column<T>> findColumns(List<String> names) {
    return names.stream().map(this::findColumn).toList();
  }

  private Column<T> findColumn(String name) {
    return columns.stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigurationException(
                    "No column %s in %s"
                        .formatted(name, columns.stream().map(Column::name).toList())));
  }

  private RowFormat<T> withColumn(Column<T> column) {
    return new RowFormat<>(Stream.concat(columns.stream(), Stream.of(column)).toList());
  }
}
