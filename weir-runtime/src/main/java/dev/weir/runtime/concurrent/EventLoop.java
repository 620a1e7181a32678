package dev.weir.runtime.concurrent;

import dev.weir.runtime.platform.Scheduler;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Runs the events of a state machine one at a time, in order. Thread-safe. Once a loop is closed,
 * its remaining events, timers and callbacks are dropped, so they need no staleness check.
 */
public final class EventLoop implements Executor {
  private final Scheduler scheduler;
  private final Executor serialExecutor;
  private volatile boolean isClosed;

  public EventLoop(Scheduler scheduler, Executor executor) {
    this.scheduler = scheduler;
    Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    SerialRunner runner =
        new SerialRunner(
            executor,
            () -> {
              for (Runnable event = events.poll(); event != null; event = events.poll())
                event.run();
              return false;
            });
    serialExecutor =
        event -> {
          events.add(event);
          runner.wakeUp();
        };
  }

  private EventLoop(EventLoop parent, Scheduler scheduler) {
    this.scheduler = scheduler;
    serialExecutor = parent;
  }

  /** Returns a loop that runs inside this one and can be closed earlier. */
  public EventLoop createScope() {
    return createScope(scheduler);
  }

  /** Returns such a loop whose blocking actions run on {@code scopeScheduler}. */
  public EventLoop createScope(Scheduler scopeScheduler) {
    return new EventLoop(this, scopeScheduler);
  }

  @Override
  public void execute(Runnable event) {
    serialExecutor.execute(
        () -> {
          if (!isClosed) event.run();
        });
  }

  public void scheduleEvent(Duration delay, Runnable event) {
    scheduler.scheduleAction(delay, () -> execute(event));
  }

  /**
   * Runs {@code event} after each {@code period}. Periods during a pause of the process are
   * skipped.
   */
  public void repeatEvent(Duration period, Runnable event) {
    scheduleEvent(
        period,
        () -> {
          repeatEvent(period, event);
          event.run();
        });
  }

  /** Runs {@code action} on the blocking executor, and then one of the handlers in this loop. */
  public <T> void runBlocking(
      Callable<T> action, Consumer<T> resultHandler, Consumer<Throwable> failureHandler) {
    scheduler
        .getBlockingExecutor()
        .execute(
            () -> {
              try {
                T result = action.call();
                execute(() -> resultHandler.accept(result));
              } catch (Throwable failure) {
                execute(() -> failureHandler.accept(failure));
              }
            });
  }

  public void close() {
    isClosed = true;
  }
}
