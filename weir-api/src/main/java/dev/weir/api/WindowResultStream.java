package dev.weir.api;

/**
 * The results, of type {@code R}, of windows over records of type {@code T}. {@link
 * dev.weir.api.window.Windows} defines which records are late.
 */
public final class WindowResultStream<T, R> extends TimedResultStream<T, R> {
  WindowResultStream(String name, DataStream<R> results, DataStream<T> lateRecords) {
    super(results, LateRecords.requireConsumer(lateRecords, "window", name));
  }
}
