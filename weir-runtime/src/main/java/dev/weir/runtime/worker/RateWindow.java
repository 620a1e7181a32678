package dev.weir.runtime.worker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The rate of a task's records over a window that spans many of the bursts in which they arrive.
 */
final class RateWindow {
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private record Sample(long nanos, long recordCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Adds a sample of the task's total, and returns its records per second. */
  double measureRate(long nowNanos, long recordCount) {
    while (samples.size() > 1 && nowNanos - samples.getFirst().nanos() > WINDOW_NANOS)
      samples.removeFirst();
    samples.addLast(new Sample(nowNanos, recordCount));
    Sample first = samples.getFirst();
    return (recordCount - first.recordCount()) * 1e9 / Math.max(1, nowNanos - first.nanos());
  }
}
