package dev.weir.state.store;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Runs repeatable reads a few steps ahead of their consumer. The consumer never waits for the
 * executor: it performs any read itself whose result is not there yet.
 */
final class ReadAhead<T> {
  private static final int WINDOW_SIZE = 4;

  /** A read that may run twice, even at the same time. */
  @FunctionalInterface
  interface Read<T> {
    T readValue() throws IOException;
  }

  private final List<Read<T>> reads;
  private final Executor executor;
  private final AtomicReferenceArray<T> results;
  private int submittedCount = 1;
  private volatile int consumedCount;

  ReadAhead(List<Read<T>> reads, Executor executor) {
    this.reads = reads;
    this.executor = executor;
    results = new AtomicReferenceArray<>(reads.size());
  }

  /** Returns the result of the next read. */
  T takeResult() throws IOException {
    int index = consumedCount;
    consumedCount = index + 1;
    for (; submittedCount < Math.min(reads.size(), index + 1 + WINDOW_SIZE); submittedCount++) {
      int submittedIndex = submittedCount;
      executor.execute(() -> readInBackground(submittedIndex));
    }
    T result = results.getAndSet(index, null);
    return result != null ? result : reads.get(index).readValue();
  }

  private void readInBackground(int index) {
    if (index < consumedCount) return;
    try {
      T result = reads.get(index).readValue();
      if (index >= consumedCount) results.set(index, result);
    } catch (IOException ignored) {
      // The consumer repeats the read and reports its failure.
    }
  }
}
