package dev.weir.state.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/**
 * Runs reads in parallel, ahead of their consumer and within a limit of bytes. Each read runs once.
 * The consumer waits only for a read that has started, and performs any other itself.
 */
public final class ReadAhead<T> {
  private static final int MAX_WINDOW_SIZE = 32;

  @FunctionalInterface
  public interface Read<T> {
    T readValue() throws IOException;
  }

  /** {@code byteCount} is the heap of the result; a read with 0 is left to the consumer. */
  public record SizedRead<T>(long byteCount, Read<T> read) {}

  private final List<SizedRead<T>> reads;
  private final long limitBytes;
  private final Executor executor;

  /** The consumer removes each result from its list, because the executor may retain the task. */
  private final ArrayDeque<FutureTask<List<T>>> window = new ArrayDeque<>();

  private long windowBytes;
  private int consumedCount;

  public ReadAhead(List<SizedRead<T>> reads, long limitBytes, Executor executor) {
    this.reads = reads;
    this.limitBytes = limitBytes;
    this.executor = executor;
  }

  /** Returns the result of the next read. The caller must have dropped the previous one. */
  public T takeResult() throws IOException {
    fillWindow();
    FutureTask<List<T>> task = window.remove();
    windowBytes -= reads.get(consumedCount++).byteCount();
    task.run();
    try {
      return task.get().removeFirst();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for a read of the state");
    }
  }

  private void fillWindow() {
    while (window.size() < Math.min(MAX_WINDOW_SIZE, reads.size() - consumedCount)) {
      SizedRead<T> read = reads.get(consumedCount + window.size());
      if (!window.isEmpty() && windowBytes + read.byteCount() > limitBytes) return;
      FutureTask<List<T>> task =
          new FutureTask<>(
              () -> new ArrayList<>(Collections.singletonList(read.read().readValue())));
      if (!window.isEmpty() && read.byteCount() > 0) executor.execute(task);
      window.add(task);
      windowBytes += read.byteCount();
    }
  }
}
