package dev.weir.api.sink;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** One named, typed field of an output row. Values are never null. */
public sealed interface Column<T> {
  String name();

  /** A 64-bit integer column. */
  record OfLong<T>(String name, ToLongFunction<? super T> getter) implements Column<T> {}

  /** A floating-point column. */
  record OfDouble<T>(String name, ToDoubleFunction<? super T> getter) implements Column<T> {}

  /** A boolean column. */
  record OfBoolean<T>(String name, Predicate<? super T> getter) implements Column<T> {}

  /**
   * A text column.
   *
   * @param isInstant whether the text is a result of {@link java.time.Instant#toString}, which a
   *     sink may store in its own type for times
   */
  record OfString<T>(String name, Function<? super T, String> getter, boolean isInstant)
      implements Column<T> {
    public OfString(String name, Function<? super T, String> getter) {
      this(name, getter, false);
    }
  }
}
