package dev.weir.api;

/**
 * The results, of type {@code R}, of an event-time operator over records of type {@code T}. No
 * input is dropped implicitly: a job must consume {@link #getLateRecords} or call {@link
 * #discardLateRecords}.
 */
public sealed class TimedResultStream<T, R> extends DataStream<R> permits WindowResultStream {
  private final LateRecords<T> lateRecords;

  TimedResultStream(DataStream<R> results, LateRecords<T> lateRecords) {
    super(results.pipeline, results.ports);
    this.lateRecords = lateRecords;
  }

  /** Returns the records that were late, and therefore have no effect on the results. */
  public final DataStream<T> getLateRecords() {
    return lateRecords.stream();
  }

  /** Declares that late records are dropped, and returns the results. */
  public final DataStream<R> discardLateRecords() {
    lateRecords.discardRecords();
    return this;
  }
}
