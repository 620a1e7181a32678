package dev.weir.runtime.collection;

import java.time.Duration;

/**
 * Decides when a running job lists all of its objects. Unreported objects come mostly from the
 * previous attempt, whose workers may still write, so the pause between sweeps grows with the age
 * of the current attempt.
 */
public final class SweepSchedule {
  /** Keeps the first sweep out of the replay after a recovery. */
  private static final Duration MIN_PAUSE = Duration.ofSeconds(15);

  private static final Duration MAX_PAUSE = Duration.ofHours(1);

  private long epoch = -1;
  private long startNanos;
  private long dueNanos;

  /**
   * Returns whether a sweep is due in {@code currentEpoch}, and if so schedules the next one. A new
   * epoch never postpones a sweep, so frequent recoveries do not prevent it.
   */
  public boolean takeDueSweep(long currentEpoch, long nowNanos) {
    if (currentEpoch != epoch) {
      long firstDueNanos = nowNanos + MIN_PAUSE.toNanos();
      if (epoch < 0 || firstDueNanos - dueNanos < 0) dueNanos = firstDueNanos;
      epoch = currentEpoch;
      startNanos = nowNanos;
    }
    if (nowNanos - dueNanos < 0) return false;
    dueNanos =
        nowNanos + Math.clamp(nowNanos - startNanos, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos());
    return true;
  }
}
