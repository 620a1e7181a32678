package dev.weir.runtime.concurrent;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.platform.TaskExecutor;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/**
 * Runs the task steps and blocking actions of one job with the job's context class loader, through
 * which {@link java.util.ServiceLoader} and many libraries find their classes. Thread-safe.
 */
public final class JobScheduler implements Scheduler {
  private final Scheduler delegate;
  private volatile ClassLoader classLoader = JobScheduler.class.getClassLoader();

  public JobScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  /** Runs {@code call} on this thread, with {@code classLoader} as its context class loader. */
  public static <T> T callWithClassLoader(ClassLoader classLoader, Retrier.IoCall<T> call)
      throws IOException {
    ClassLoader previousLoader = swapClassLoader(classLoader);
    try {
      return call.call();
    } finally {
      var _ = swapClassLoader(previousLoader);
    }
  }

  private static ClassLoader swapClassLoader(ClassLoader classLoader) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    return previousLoader;
  }

  public void setClassLoader(ClassLoader jobClassLoader) {
    classLoader = jobClassLoader;
  }

  /** Runs {@code action} on this thread, with the job's context class loader. */
  public void runAction(Runnable action) {
    ClassLoader previousLoader = swapClassLoader(classLoader);
    try {
      action.run();
    } finally {
      var _ = swapClassLoader(previousLoader);
    }
  }

  @Override
  public TaskExecutor getTaskExecutor() {
    TaskExecutor executor = delegate.getTaskExecutor();
    return new TaskExecutor() {
      @Override
      public void execute(Runnable action) {
        executor.execute(() -> runAction(action));
      }

      @Override
      public void cancelAction() {
        executor.cancelAction();
      }
    };
  }

  @Override
  public Executor getBlockingExecutor() {
    Executor executor = delegate.getBlockingExecutor();
    return action -> executor.execute(() -> runAction(action));
  }

  @Override
  public Executor getControlExecutor() {
    return delegate.getControlExecutor();
  }

  @Override
  public long getNanos() {
    return delegate.getNanos();
  }

  @Override
  public long getEpochMillis() {
    return delegate.getEpochMillis();
  }

  @Override
  public String createUniqueId() {
    return delegate.createUniqueId();
  }

  @Override
  public String createNonce() {
    return delegate.createNonce();
  }

  @Override
  public void scheduleAction(Duration delay, Runnable action) {
    delegate.scheduleAction(delay, action);
  }

  @Override
  public <T> CompletableFuture<T> watchCall(CompletionStage<T> call, Duration timeout) {
    return delegate.watchCall(call, timeout);
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future) {
    delegate.awaitCompletion(future);
  }

  @Override
  public void sleepFor(Duration delay) throws InterruptedIOException {
    delegate.sleepFor(delay);
  }
}
