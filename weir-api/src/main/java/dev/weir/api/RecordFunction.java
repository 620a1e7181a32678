package dev.weir.api;

/** A stateless function with any number of results. One instance may serve several threads. */
@FunctionalInterface
public interface RecordFunction<T, R> {
  void processRecord(T record, RecordContext<R> context);
}
