package dev.weir.api;

import dev.weir.api.internal.operator.JoinDefinition;
import dev.weir.api.internal.operator.TimedInput;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Two keyed streams and a rule that matches their records. A method of this class selects the kind
 * of join; its {@code name} identifies the saved state, and its {@code joiner} may serve several
 * threads. Results have no partition and no offset.
 */
public sealed class StreamJoin<A, B> permits IntervalJoin {
  /** Adds the operator of a join to the pipeline. */
  interface OperatorFactory<A, B> {
    <R> FunctionStream<R> addOperator(String name, JoinDefinition<A, B, R> join);
  }

  private final TimedInput<A> left;
  private final TimedInput<B> right;
  private final OperatorFactory<A, B> factory;

  StreamJoin(TimedInput<A> left, TimedInput<B> right, OperatorFactory<A, B> factory) {
    this.left = left;
    this.right = right;
    this.factory = factory;
  }

  /** Emits one result for each matching pair. */
  public final <R> JoinResultStream<A, B, R> joinInner(
      String name, BiFunction<? super A, ? super B, ? extends R> joiner) {
    return addJoin(
        name,
        /* isLeftOuter= */ false,
        /* isRightOuter= */ false,
        (a, b) -> joiner.apply(Objects.requireNonNull(a), Objects.requireNonNull(b)));
  }

  /** Also emits one result, with a null right record, for each left record without a match. */
  public final <R> JoinResultStream<A, B, R> joinLeftOuter(
      String name, BiFunction<A, @Nullable B, R> joiner) {
    return addJoin(
        name,
        /* isLeftOuter= */ true,
        /* isRightOuter= */ false,
        (a, b) -> joiner.apply(Objects.requireNonNull(a), b));
  }

  final <R> JoinResultStream<A, B, R> addJoin(
      String name,
      boolean isLeftOuter,
      boolean isRightOuter,
      JoinDefinition.Joiner<A, B, R> joiner) {
    JoinDefinition<A, B, R> join =
        new JoinDefinition<>(left, right, isLeftOuter, isRightOuter, joiner);
    return new JoinResultStream<>(name, factory.addOperator(name, join), join);
  }
}
