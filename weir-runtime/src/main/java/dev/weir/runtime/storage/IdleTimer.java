package dev.weir.runtime.storage;

import dev.weir.runtime.platform.ThreadScheduler;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Aborts one request once none of its bytes has moved for a timeout. Thread-safe. */
final class IdleTimer implements AutoCloseable {
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, ThreadScheduler.createThreadFactory("weir-s3-timer-"));

  static {
    TIMER.setRemoveOnCancelPolicy(true); // A timer refers to the body of its request.
  }

  private final Consumer<String> aborter;
  private volatile long progressNanos;
  private volatile boolean hasExpired;
  private long timeoutMillis;

  /** Null unless the timer runs. */
  private @Nullable Future<?> check;

  /** {@code aborter} takes the reason. */
  IdleTimer(Consumer<String> aborter) {
    this.aborter = aborter;
  }

  synchronized void restartTimer(long newTimeoutMillis) {
    timeoutMillis = newTimeoutMillis;
    recordProgress();
    scheduleCheck(timeoutMillis);
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  /** Returns 0 unless the timer runs. */
  synchronized long getIdleNanos() {
    return check == null ? 0 : System.nanoTime() - progressNanos;
  }

  boolean hasExpired() {
    return hasExpired;
  }

  private void scheduleCheck(long delayMillis) {
    close();
    check = TIMER.schedule(this::checkProgress, delayMillis, TimeUnit.MILLISECONDS);
  }

  private synchronized void checkProgress() {
    if (check == null) return;
    long idleMillis = TimeUnit.NANOSECONDS.toMillis(getIdleNanos());
    if (idleMillis < timeoutMillis) {
      scheduleCheck(timeoutMillis - idleMillis);
    } else {
      hasExpired = true;
      aborter.accept(
          "The request exceeded its timeout of " + timeoutMillis + " ms without progress");
    }
  }

  @Override
  public synchronized void close() {
    if (check != null) check.cancel(false);
    check = null;
  }
}
