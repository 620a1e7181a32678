package dev.weir.api;

import dev.weir.api.internal.operator.JoinDefinition;

/**
 * The results, of type {@code R}, of a join of records of types {@code A} and {@code B}. A job must
 * consume the late records of both inputs, or call {@link #discardLateRecords}.
 */
public final class JoinResultStream<A, B, R> extends DataStream<R> {
  private final LateRecords<A> lateLeft;
  private final LateRecords<B> lateRight;

  JoinResultStream(String name, FunctionStream<R> results, JoinDefinition<A, B, R> join) {
    super(results.pipeline, results.ports);
    lateLeft =
        LateRecords.requireConsumer(
            results.getSideOutput(join.left().lateTag()), "join", name, "getLateLeftRecords");
    lateRight =
        LateRecords.requireConsumer(
            results.getSideOutput(join.right().lateTag()), "join", name, "getLateRightRecords");
  }

  /** Returns the left records that were late. They are in no result, not even an outer one. */
  public DataStream<A> getLateLeftRecords() {
    return lateLeft.stream();
  }

  /** Returns the right records that were late. They are in no result, not even an outer one. */
  public DataStream<B> getLateRightRecords() {
    return lateRight.stream();
  }

  /** Declares that late records without a consumer are dropped, and returns the results. */
  public DataStream<R> discardLateRecords() {
    lateLeft.discardRecords();
    lateRight.discardRecords();
    return this;
  }
}
