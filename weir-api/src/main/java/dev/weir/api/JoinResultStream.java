package dev.weir.api;

/**
 * The results, of type {@code R}, of a join of records of types {@code A} and {@code B}. A job must
 * consume the late records of both inputs, or call {@link #discardLateRecords}.
 */
public final class JoinResultStream<A, B, R> extends DataStream<R> {
  private final LateRecords<A> lateLeft;
  private final LateRecords<B> lateRight;

  JoinResultStream(DataStream<R> results, LateRecords<A> lateLeft, LateRecords<B> lateRight) {
    super(results.pipeline, results.ports);
    this.lateLeft = lateLeft;
    this.lateRight = lateRight;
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
