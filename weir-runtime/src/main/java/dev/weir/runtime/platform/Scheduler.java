package dev.weir.runtime.platform;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Time and threads. Thread-safe. Actions that are submitted separately may run in any order. */
public interface Scheduler {
  /** Returns monotonic time, for timeouts and measurements. Safety never depends on it. */
  long getNanos();

  /** Returns wall-clock time, for display only. */
  long getEpochMillis();

  /** Returns an identifier that no other call in any process returns. */
  String createUniqueId();

  /**
   * Returns 32 random bits as text, which keep apart the objects that copies of a job's state
   * write.
   */
  default String createNonce() {
    return Integer.toHexString(createUniqueId().hashCode());
  }

  /**
   * Returns the executor of coordinator and worker state machines, which busy tasks cannot starve.
   */
  Executor getControlExecutor();

  /** Returns an executor for one task. All of them share one thread for each core. */
  TaskExecutor getTaskExecutor();

  /** Returns the executor of actions that may block. */
  Executor getBlockingExecutor();

  /**
   * Returns an executor for reads that their consumer performs itself unless they have started. The
   * default starts none, because the consumer waits for a started read outside this scheduler.
   */
  default Executor getReadAheadExecutor() {
    return _ -> {};
  }

  /**
   * Replaces each thread of the executors after its current action, which frees the values that
   * jobs have left in its thread-local variables. Does not block.
   */
  default void renewThreads() {}

  /** Runs a short, non-blocking {@code action} after {@code delay}. */
  void scheduleAction(Duration delay, Runnable action);

  /**
   * Like {@link #scheduleAction}, for an action that sends frames. It may run on a thread of the
   * transport, which then needs no other wake-up, and is dropped once that is closed.
   */
  default void scheduleNetworkAction(Duration delay, Runnable action) {
    scheduleAction(delay, action);
  }

  /**
   * Returns a future with the outcome of a job's own {@code call}, or with a {@link
   * java.util.concurrent.TimeoutException} after {@code timeout}. It may complete on any thread.
   */
  default <T> CompletableFuture<T> watchCall(CompletionStage<T> call, Duration timeout) {
    return call.toCompletableFuture().copy().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Blocks an action of the blocking executor until another has completed {@code future}. */
  default void awaitCompletion(CompletableFuture<?> future) {
    var _ = future.join();
  }

  /** Blocks an action of the blocking executor. */
  void sleepFor(Duration delay) throws InterruptedIOException;
}
