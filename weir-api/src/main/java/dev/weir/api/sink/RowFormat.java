package dev.weir.api.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.internal.Decimals;
import dev.weir.api.sink.Column.TextType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of an output stream. Each sink encodes them in its own way.
 *
 * <p>A getter never returns null. Where a value is null, or is no key of a delete, it returns a
 * placeholder, and a sink must test the flags instead.
 *
 * @param nullFlags for each nullable column, by name, whether a row's value is null
 * @param deleteFlag whether a row deletes its upsert key; null if no row does
 */
public record RowFormat<T>(
    List<Column<T>> columns,
    Map<String, Column.OfBoolean<T>> nullFlags,
    Column.@Nullable OfBoolean<T> deleteFlag) {
  /** The name of the {@link #deleteFlag}, under which files mark a delete. */
  public static final String DELETE_FLAG_NAME = "weir_deleted";

  public RowFormat(
      List<Column<T>> columns,
      Map<String, Column.OfBoolean<T>> nullFlags,
      Column.@Nullable OfBoolean<T> deleteFlag) {
    this.columns = List.copyOf(columns);
    this.nullFlags = Map.copyOf(nullFlags);
    this.deleteFlag = deleteFlag;
    if (columns.stream().map(Column::name).distinct().count() != columns.size()) {
      throw new ConfigurationException(
          "Column names repeat in " + columns.stream().map(Column::name).toList());
    }
  }

  /** Creates a format without nulls and deletes. */
  public RowFormat(List<Column<T>> columns) {
    this(columns, Map.of(), null);
  }

  /** Creates a format with no columns. */
  public RowFormat() {
    this(List.of());
  }

  /**
   * Derives one column for each component of a record, named in snake case. An {@code Instant} is
   * written as by {@link #withInstant}, an enum as its name, and a list, map or record as JSON. A
   * null component halts the job unless it is annotated {@code @Nullable}.
   *
   * @throws ConfigurationException if a component has an unsupported type
   */
  public static <T extends Record> RowFormat<T> forRecord(Class<T> type) {
    return RecordColumns.getFormat(type);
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

  /**
   * Makes the column {@code name} null in each row for which {@code isNull} holds. Its getter is
   * not called for such a row. A key column cannot be null.
   */
  public RowFormat<T> withNulls(String name, Predicate<? super T> isNull) {
    Column<T> nullable = findColumn(name);
    if (nullFlags.containsKey(name))
      throw new ConfigurationException("The column " + name + " is already nullable");
    Map<String, Column.OfBoolean<T>> flags = new HashMap<>(nullFlags);
    flags.put(name, new Column.OfBoolean<>(name + " is null", isNull));
    return new RowFormat<>(
        columns.stream()
            .map(
                column ->
                    column.equals(nullable) ? GuardedGetter.guardColumn(column, isNull) : column)
            .toList(),
        flags,
        deleteFlag);
  }

  /**
   * Makes each row of an upsert stream for which {@code isDelete} holds delete its key. Only the
   * key columns of such a row are read.
   */
  public RowFormat<T> withDeletes(Predicate<? super T> isDelete) {
    if (deleteFlag != null) throw new ConfigurationException("The format already has deletes");
    return new RowFormat<>(columns, nullFlags, new Column.OfBoolean<>(DELETE_FLAG_NAME, isDelete));
  }

  /** Removes the boolean column {@code name}, and makes each row in which it is true a delete. */
  public RowFormat<T> withDeletes(String name) {
    if (!(findColumn(name) instanceof Column.OfBoolean<T> flag) || nullFlags.containsKey(name))
      throw new ConfigurationException(
          "The column " + name + " marks deletes, so it must be a boolean that is not nullable");
    return new RowFormat<>(
            columns.stream().filter(column -> !column.equals(flag)).toList(), nullFlags, deleteFlag)
        .withDeletes(flag.getter());
  }

  /** Returns the null flags in the order of their columns, and then the delete flag. */
  public List<Column<T>> listFlags() {
    List<Column<T>> flags = new ArrayList<>();
    for (Column<T> column : columns) {
      Column.OfBoolean<T> flag = nullFlags.get(column.name());
      if (flag != null) flags.add(flag);
    }
    if (deleteFlag != null) flags.add(deleteFlag);
    return flags;
  }

  public boolean isNull(Column<T> column, T row) {
    Column.OfBoolean<T> flag = nullFlags.isEmpty() ? null : nullFlags.get(column.name());
    return flag != null && flag.getter().test(row);
  }

  public boolean isDelete(T row) {
    return deleteFlag != null && deleteFlag.getter().test(row);
  }

  /** Returns a format whose columns and flags are the results of {@code converter}. */
  public <U> RowFormat<U> convertColumns(Function<Column<T>, Column<U>> converter) {
    Map<String, Column.OfBoolean<U>> flags = new HashMap<>();
    nullFlags.forEach((name, flag) -> flags.put(name, (Column.OfBoolean<U>) converter.apply(flag)));
    return new RowFormat<>(
        columns.stream().map(converter).toList(),
        flags,
        deleteFlag == null ? null : (Column.OfBoolean<U>) converter.apply(deleteFlag));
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
    return new RowFormat<>(
        Stream.concat(columns.stream(), Stream.of(column)).toList(), nullFlags, deleteFlag);
  }
}
