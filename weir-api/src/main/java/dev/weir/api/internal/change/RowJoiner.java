package dev.weir.api.internal.change;

import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Computes the result of a join for one left row. */
@FunctionalInterface
public interface RowJoiner<V, U, R> {
  /** Returns null if the join has no row. */
  @Nullable R joinRows(V left, @Nullable U right);

  static <V, U, R> RowJoiner<V, U, R> forInnerJoin(BiFunction<? super V, ? super U, R> joiner) {
    return (left, right) -> right == null ? null : checkResult(joiner.apply(left, right));
  }

  static <V, U, R> RowJoiner<V, U, R> forLeftJoin(BiFunction<V, @Nullable U, R> joiner) {
    return (left, right) -> checkResult(joiner.apply(left, right));
  }

  private static <R> R checkResult(R row) {
    return Objects.requireNonNull(row, "The joiner returned null; to omit a row, call filterRows");
  }
}
