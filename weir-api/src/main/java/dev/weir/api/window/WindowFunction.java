package dev.weir.api.window;

/** Builds the result of a complete window. One instance may serve several threads. */
@FunctionalInterface
public interface WindowFunction<K, A, R> {
  R createResult(K key, TimeWindow window, A accumulator);
}
