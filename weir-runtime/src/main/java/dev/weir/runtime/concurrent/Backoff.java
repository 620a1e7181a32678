package dev.weir.runtime.concurrent;

import java.time.Duration;

/** The delays between attempts: they double from 25 ms. */
public final class Backoff {
  private static final Duration FIRST_DELAY = Duration.ofMillis(25);

  private Backoff() {}

  /** Returns the delay after {@code failureCount} consecutive failures, which is at least 1. */
  public static Duration computeDelay(int failureCount, Duration maxDelay) {
    Duration delay = FIRST_DELAY.multipliedBy(1L << Math.min(failureCount - 1, 20));
    return delay.compareTo(maxDelay) < 0 ? delay : maxDelay;
  }
}
