package dev.weir.runtime.concurrent;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs the work of a command on threads of its own. */
public final class ParallelCalls {
  private ParallelCalls() {}

  /**
   * Returns the results in the order of {@code calls}. The first failure interrupts the other
   * calls, and is thrown when they have ended.
   */
  public static <T> List<T> runCalls(int threadCount, List<Callable<T>> calls)
      throws IOException, InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      CompletionService<T> completions = new ExecutorCompletionService<>(executor);
      List<Future<T>> futures = calls.stream().map(completions::submit).toList();
      try {
        for (int count = 0; count < futures.size(); count++) {
          var _ = completions.take().get();
        }
        return futures.stream().map(Future::resultNow).toList();
      } catch (ExecutionException failure) {
        switch (failure.getCause()) {
          case IOException cause -> throw cause;
          case RuntimeException cause -> throw cause;
          case Error cause -> throw cause;
          case null, default -> throw new IllegalStateException(failure);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
