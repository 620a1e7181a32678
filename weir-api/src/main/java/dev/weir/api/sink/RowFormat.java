package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.Decimals;
import dev.weir.api.sink.Column.TextType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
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
   * written as by {@link #withInstant}, an enum as its name, and a list, map or record as JSON. A
   * null component halts the job; only values inside a list, map or record may be null.
   *
   * @throws ConfigurationException if a component has an unsupported type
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
    return withColumn(
        new Column.OfString<>(name, row -> getter.apply(row).toString(), TextType.INSTANT));
  }

  /** Adds a date, which is ISO 8601 text unless the sink has a type for dates. */
  public RowFormat<T> withDate(String name, Function<? super T, LocalDate> getter) {
    return withColumn(
        new Column.OfString<>(name, row -> getter.apply(row).toString(), TextType.DATE));
  }

  public RowFormat<T> withUuid(String name, Function<? super T, UUID> getter) {
    return withColumn(
        new Column.OfString<>(name, row -> getter.apply(row).toString(), TextType.UUID));
  }

  /** Adds an exact number. A value with more than 1,000 digits halts the job. */
  public RowFormat<T> withDecimal(String name, Function<? super T, BigDecimal> getter) {
    return withColumn(
        new Column.OfString<>(
            name, row -> Decimals.formatDecimal(getter.apply(row), name), TextType.DECIMAL));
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
