package dev.weir.runtime.coordinator;

import java.time.Duration;

/**
 * Decides when the next garbage collection of a job may start. Collections take about a tenth of
 * the time, unless garbage would then accumulate.
 */
final class CollectionSchedule {
  private static final int IDLE_FACTOR = 9;
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(1);

  /**
   * This many checkpoints end the idle time. A collection's duration grows with its garbage, so a
   * longer idle time after a slow one would make the next one slower still.
   */
  private static final int MAX_CHECKPOINT_COUNT = 10;

  private long startNanos;
  private long startCheckpoint;
  private long idleEndNanos;

  CollectionSchedule(long nowNanos) {
    idleEndNanos = nowNanos;
  }

  boolean isDue(long publishedCheckpoint, long nowNanos) {
    return nowNanos - idleEndNanos >= 0
        || publishedCheckpoint - startCheckpoint >= MAX_CHECKPOINT_COUNT;
  }

  void recordStart(long publishedCheckpoint, long nowNanos) {
    startCheckpoint = publishedCheckpoint;
    startNanos = nowNanos;
  }

  void recordEnd(long nowNanos) {
    idleEndNanos =
        nowNanos + Math.min((nowNanos - startNanos) * IDLE_FACTOR, MAX_IDLE_TIME.toNanos());
  }
}
