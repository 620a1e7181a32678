package dev.weir.runtime.task.source;

import java.util.Arrays;

/**
 * Tells whether all partitions of a task were recently read to their ends. A partition that reached
 * its end early in a replay can fall behind again under back pressure, and a checkpoint at that
 * time would leave its records uncovered for a whole interval (journal/scale.md).
 */
final class CatchUpTracker {
  private final long toleranceNanos;

  /** For each partition, the time until which it counts as caught up. */
  private final long[] expiryNanos;

  private final boolean[] hasEnded;

  CatchUpTracker(int partitionCount, long toleranceNanos, long nowNanos) {
    this.toleranceNanos = toleranceNanos;
    expiryNanos = new long[partitionCount];
    Arrays.fill(expiryNanos, nowNanos);
    hasEnded = new boolean[partitionCount];
  }

  /** Records that the partition at {@code index} had nothing more to read. */
  void recordCaughtUp(int index, long nowNanos) {
    expiryNanos[index] = nowNanos + toleranceNanos;
  }

  /** Records that the partition at {@code index} will not be read again. */
  void recordEnd(int index) {
    hasEnded[index] = true;
  }

  boolean isCaughtUp(long nowNanos) {
    for (int index = 0; index < expiryNanos.length; index++) {
      if (!hasEnded[index] && nowNanos - expiryNanos[index] >= 0) return false;
    }
    return true;
  }
}
