package dev.weir.api;

import dev.weir.api.internal.Pane;
import dev.weir.api.internal.operator.JoinDefinition;
import dev.weir.api.internal.operator.RecordBatch;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Two keyed streams and a rule that matches their records. A method of this class selects the kind
 * of join; its {@code name} identifies the saved state, and its {@code joiner} may serve several
 * threads. Results have no partition and no offset.
 */
public sealed class StreamJoin<A, B> permits IntervalJoin {
  /** Creates the operator of a join. */
  interface OperatorFactory<A, B> {
    KeyedFunction<Object, Pane<Object, RecordBatch>, Object> createOperator(
        StateRegistry registry, JoinDefinition<A, B, Object> join);
  }

  private final BufferedInput<Object, A> left;
  private final BufferedInput<Object, B> right;
  private final OperatorFactory<A, B> factory;

  @SuppressWarnings("unchecked") // The inputs have one key type, which no result depends on.
  <K> StreamJoin(
      BufferedInput<K, A> left, BufferedInput<K, B> right, OperatorFactory<A, B> factory) {
    this.left = (BufferedInput<Object, A>) left;
    this.right = (BufferedInput<Object, B>) right;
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

  @SuppressWarnings("unchecked") // The operator emits only results of joiner.
  final <R> JoinResultStream<A, B, R> addJoin(
      String name,
      boolean isLeftOuter,
      boolean isRightOuter,
      JoinDefinition.Joiner<A, B, R> joiner) {
    KeyedStream.checkKeySchemas(name, left.partitioning(), right.partitioning());
    JoinDefinition<A, B, Object> join =
        new JoinDefinition<>(
            left.input().codec(),
            right.input().codec(),
            isLeftOuter,
            isRightOuter,
            (JoinDefinition.Joiner<A, B, Object>) joiner);
    var leftBatches = left.createBatches(name, /* isRight= */ false);
    var rightBatches = right.createBatches(name, /* isRight= */ true);
    DataStream<Object> results =
        left.applyOperator(
            name,
            leftBatches.unionWith(rightBatches),
            registry -> factory.createOperator(registry, join));
    return new JoinResultStream<>(
        (DataStream<R>) results,
        left.requireLateConsumer(leftBatches, "join", name, "getLateLeftRecords"),
        right.requireLateConsumer(rightBatches, "join", name, "getLateRightRecords"));
  }
}
