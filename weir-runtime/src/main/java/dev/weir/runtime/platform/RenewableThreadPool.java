package dev.weir.runtime.platform;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/** A thread pool whose threads can be replaced without losing an action. Thread-safe. */
final class RenewableThreadPool implements Executor {
  private final Supplier<ExecutorService> poolFactory;
  private volatile ExecutorService pool;

  RenewableThreadPool(Supplier<ExecutorService> poolFactory) {
    this.poolFactory = poolFactory;
    pool = poolFactory.get();
  }

  @Override
  public void execute(Runnable action) {
    while (true) {
      ExecutorService current = pool;
      try {
        current.execute(action);
        return;
      } catch (RejectedExecutionException exception) {
        if (current.equals(pool)) throw exception;
      }
    }
  }

  /** The current threads end when they have run the actions that were submitted so far. */
  synchronized void renewThreads() {
    ExecutorService previous = pool;
    if (previous.isShutdown()) return;
    pool = poolFactory.get();
    previous.shutdown();
  }

  synchronized void close() {
    pool.shutdown();
  }
}
