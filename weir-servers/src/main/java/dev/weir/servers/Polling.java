package dev.weir.servers;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/** Lets a test wait for a change in another process. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private Polling() {}

  /**
   * Returns the first value of {@code source} for which {@code condition} holds.
   *
   * @throws TimeoutException with the last value, if there is none within {@code timeout}
   */
  public static <T> T waitUntil(Callable<T> source, Predicate<T> condition, Duration timeout)
      throws Exception {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      T value = source.call();
      if (condition.test(value)) return value;
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new TimeoutException("Timeout after %s; last value: %s".formatted(timeout, value));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
