package dev.weir.api.internal;

import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The reusable values of one output row, by column index, without the row's own class. */
public final class ColumnValues {
  /** The type of a column. The names are stored in staged output. */
  public enum Type {
    LONG,
    DOUBLE,
    BOOLEAN,
    STRING,
    INSTANT,
    DATE,
    UUID,
    DECIMAL,
    JSON;

    public static Type fromColumn(Column<?> column) {
      return switch (column) {
        case Column.OfLong<?> _ -> LONG;
        case Column.OfDouble<?> _ -> DOUBLE;
        case Column.OfBoolean<?> _ -> BOOLEAN;
        case Column.OfString<?> text -> valueOf(text.type().name());
      };
    }

    /** Returns a column that reads the value at {@code index}. */
    public Column<ColumnValues> createColumn(String name, int index) {
      Getter getter = new Getter(index);
      return switch (this) {
        case LONG -> new Column.OfLong<>(name, getter);
        case DOUBLE -> new Column.OfDouble<>(name, getter);
        case BOOLEAN -> new Column.OfBoolean<>(name, getter);
        case STRING, INSTANT, DATE, UUID, DECIMAL, JSON ->
            new Column.OfString<>(name, getter, Column.TextType.valueOf(name()));
      };
    }
  }

  /** A record, so that equal schemas have equal formats, and a sink can cache their encoder. */
  private record Getter(int index)
      implements ToLongFunction<ColumnValues>,
          ToDoubleFunction<ColumnValues>,
          Predicate<ColumnValues>,
          Function<ColumnValues, String> {
    @Override
    public long applyAsLong(ColumnValues row) {
      return row.numbers[index];
    }

    @Override
    public double applyAsDouble(ColumnValues row) {
      return Double.longBitsToDouble(row.numbers[index]);
    }

    @Override
    public boolean test(ColumnValues row) {
      return row.numbers[index] != 0;
    }

    @Override
    public String apply(ColumnValues row) {
      return row.strings[index];
    }
  }

  /** The results of {@link #getNumber}; initially 0. */
  public final long[] numbers;

  /** The values of the string columns; initially empty. */
  public final String[] strings;

  public ColumnValues(int columnCount) {
    numbers = new long[columnCount];
    strings = new String[columnCount];
    Arrays.fill(strings, "");
  }

  /** Returns {@code schema} for rows that hold {@code storedColumns}, which include its flags. */
  public static <T> OutputSchema<ColumnValues> convertSchema(
      OutputSchema<T> schema, List<Column<T>> storedColumns) {
    Function<Column<T>, Column<ColumnValues>> converter =
        column ->
            Type.fromColumn(column).createColumn(column.name(), storedColumns.indexOf(column));
    return new OutputSchema<>(
        schema.name(),
        schema.format().convertColumns(converter),
        schema.keyColumns().stream().map(converter).toList(),
        schema.isUpsert());
  }

  /** Returns the index that a column of {@link Type#createColumn} reads, or -1 for any other. */
  public static int findIndex(Column<?> column) {
    Object getter =
        switch (column) {
          case Column.OfLong<?> longs -> longs.getter();
          case Column.OfDouble<?> doubles -> doubles.getter();
          case Column.OfBoolean<?> booleans -> booleans.getter();
          case Column.OfString<?> strings -> strings.getter();
        };
    return getter instanceof Getter(int index) ? index : -1;
  }

  /**
   * Returns the value of a column that is no string. As in state, 0.0 and -0.0 differ, and all NaNs
   * are equal.
   */
  public static <T> long getNumber(Column<T> column, T row) {
    if (column instanceof Column.OfLong<T> longs) return longs.getter().applyAsLong(row);
    if (column instanceof Column.OfDouble<T> doubles)
      return Double.doubleToLongBits(doubles.getter().applyAsDouble(row));
    return ((Column.OfBoolean<T>) column).getter().test(row) ? 1 : 0;
  }
}
