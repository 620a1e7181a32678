package dev.weir.tools.io;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs independent tasks on a fixed number of threads. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /** A unit of work. */
  @FunctionalInterface
  public interface Task {
    void runTask() throws IOException;
  }

  /** Runs all tasks. The first failure interrupts the others and is thrown. */
  public static void runTasks(List<Task> tasks, int threadCount) throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
      for (Task task : tasks) {
        Future<Boolean> _ =
            completions.submit(
                () -> {
                  task.runTask();
                  return true;
                });
      }
      try {
        for (int count = 0; count < tasks.size(); count++) completions.take().get();
      } catch (ExecutionException exception) {
        if (exception.getCause() instanceof RuntimeException cause) throw cause;
        if (exception.getCause() instanceof Error cause) throw cause;
        if (exception.getCause() instanceof IOException cause) throw cause;
        throw new IOException(exception.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for tasks");
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
