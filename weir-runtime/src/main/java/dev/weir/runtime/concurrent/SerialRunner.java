package dev.weir.runtime.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Runs a step function on an executor, never on two threads at once, and at least once after each
 * {@link #wakeUp}. A step that returns true is queued again behind other work.
 */
public final class SerialRunner {
  private final Executor executor;
  private final BooleanSupplier step;
  private final AtomicInteger wakeUpCount = new AtomicInteger();
  private final Runnable runAction = this::runStep;

  public SerialRunner(Executor executor, BooleanSupplier step) {
    this.executor = executor;
    this.step = step;
  }

  /** Thread-safe. */
  public void wakeUp() {
    if (wakeUpCount.getAndIncrement() == 0) executor.execute(runAction);
  }

  private void runStep() {
    wakeUpCount.set(1);
    if (step.getAsBoolean() || !wakeUpCount.compareAndSet(1, 0)) executor.execute(runAction);
  }
}
