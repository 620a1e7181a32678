package dev.weir.api.sink;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Reads a column unless the row lacks its value, and then returns 0, false or an empty string. It
 * is a record, so that equal formats stay equal and can share compiled code.
 */
record GuardedGetter<T>(Column<T> column, Predicate<? super T> isAbsent)
    implements ToLongFunction<T>, ToDoubleFunction<T>, Predicate<T>, Function<T, String> {
  static <T> Column<T> guardColumn(Column<T> column, Predicate<? super T> isAbsent) {
    GuardedGetter<T> getter = new GuardedGetter<>(column, isAbsent);
    return switch (column) {
      case Column.OfLong<T> _ -> new Column.OfLong<>(column.name(), getter);
      case Column.OfDouble<T> _ -> new Column.OfDouble<>(column.name(), getter);
      case Column.OfBoolean<T> _ -> new Column.OfBoolean<>(column.name(), getter);
      case Column.OfString<T> text -> new Column.OfString<>(column.name(), getter, text.type());
    };
  }

  @Override
  public long applyAsLong(T row) {
    return isAbsent.test(row) ? 0 : ((Column.OfLong<T>) column).getter().applyAsLong(row);
  }

  @Override
  public double applyAsDouble(T row) {
    return isAbsent.test(row) ? 0 : ((Column.OfDouble<T>) column).getter().applyAsDouble(row);
  }

  @Override
  public boolean test(T row) {
    return !isAbsent.test(row) && ((Column.OfBoolean<T>) column).getter().test(row);
  }

  @Override
  public String apply(T row) {
    return isAbsent.test(row) ? "" : ((Column.OfString<T>) column).getter().apply(row);
  }
}
