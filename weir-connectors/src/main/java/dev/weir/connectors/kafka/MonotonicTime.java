package dev.weir.connectors.kafka;

import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/** A Kafka clock whose timeouts are not affected by a change of the wall clock. */
public final class MonotonicTime implements Time {
  public static final MonotonicTime INSTANCE = new MonotonicTime();

  private final long startNanos = System.nanoTime();

  private MonotonicTime() {}

  /** Returns a positive number of milliseconds since an arbitrary origin. */
  @Override
  public long milliseconds() {
    return 1 + (System.nanoTime() - startNanos) / 1_000_000;
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long durationMillis) {
    SYSTEM.sleep(durationMillis);
  }

  @Override
  public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMillis)
      throws InterruptedException {
    SYSTEM.waitObject(monitor, condition, SYSTEM.milliseconds() + deadlineMillis - milliseconds());
  }
}
