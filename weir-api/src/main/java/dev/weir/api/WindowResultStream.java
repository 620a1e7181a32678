package dev.weir.api;

/**
 * The results, of type {@code R}, of windows over records of type {@code T}. No input is dropped
 * implicitly: a job must consume {@link #getLateRecords} or call {@link #discardLateRecords}.
 */
public final class WindowResultStream<T, R> extends DataStream<R> {
  private final DataStream<T> lateRecords;

  WindowResultStream(String name, DataStream<R> results, DataStream<T> lateRecords) {
    super(results.pipeline, results.ports);
    this.lateRecords = lateRecords;
    pipeline.requireConsumer(
        lateRecords.ports.getFirst(),
        ("The late records of the window \"%s\" have no consumer; write getLateRecords() to an"
                + " output, or call discardLateRecords()")
            .formatted(name));
  }

  /** Returns the records that count in no window; see {@link dev.weir.api.window.Windows}. */
  public DataStream<T> getLateRecords() {
    return lateRecords;
  }

  /** Declares that late records are dropped, and returns the results. */
  public DataStream<R> discardLateRecords() {
    pipeline.waiveConsumer(lateRecords.ports.getFirst());
    return this;
  }
}
