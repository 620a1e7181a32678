package dev.weir.api.sink;

import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** One named, typed field of an output row. {@link RowFormat} tells which values are null. */
public sealed interface Column<T> {
  String name();

  /** A 64-bit integer column. */
  record OfLong<T>(String name, ToLongFunction<? super T> getter) implements Column<T> {}

  /** A floating-point column. */
  record OfDouble<T>(String name, ToDoubleFunction<? super T> getter) implements Column<T> {}

  /** A boolean column. */
  record OfBoolean<T>(String name, Predicate<? super T> getter) implements Column<T> {}

  /** A column whose values are text, in the spelling that {@code type} defines. */
  record OfString<T>(String name, Function<? super T, String> getter, TextType type)
      implements Column<T> {
    public OfString(String name, Function<? super T, String> getter) {
      this(name, getter, TextType.STRING);
    }

    public boolean isInstant() {
      return type == TextType.INSTANT;
    }
  }

  /** What the text of an {@link OfString} means. A sink may store it in its own type for that. */
  enum TextType {
    STRING,
    /** A result of {@link java.time.Instant#toString}. */
    INSTANT,
    /** A result of {@link java.time.LocalDate#toString}. */
    DATE,
    /** A result of {@link java.util.UUID#toString}. */
    UUID,
    /** A result of {@link java.math.BigDecimal#toPlainString}. */
    DECIMAL,
    /** A JSON array or object on one line, with NUL and unpaired surrogates escaped. */
    JSON;

    /**
     * Returns whether the text is itself a JSON value. Different texts can then mean equal values,
     * as {@code 1.0} and {@code 1.00} do, so the column cannot be a key.
     */
    public boolean isJsonValue() {
      return this == DECIMAL || this == JSON;
    }
  }
}
