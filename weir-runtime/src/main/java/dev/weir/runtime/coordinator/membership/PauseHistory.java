package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.Report.ProcessorTime;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The pauses that one worker's host has caused lately, from its heartbeats. See
 * journal/slow-workers.md.
 *
 * <p>Invariant: a worker is starved only after {@link #MIN_PAUSE_COUNT} separate pauses, so a
 * single one is left to the timeout for silence.
 */
final class PauseHistory {
  /** About the cost of a recovery. A shorter slowdown is cheaper to wait for. */
  private static final long WINDOW_MILLIS = 2000;

  private static final int MIN_PAUSE_COUNT = 3;
  private static final double STARVED_SHARE = 0.75;

  /**
   * Applies without the oldest interval, in which the slowdown may have begun. A worker that loses
   * less still completes checkpoints, so a planned switch is cheaper.
   */
  private static final double SUSTAINED_SHARE = 0.87;

  private static final int MAX_INTERVAL_COUNT = 16;

  /** The heartbeats of a paused worker arrive in bursts, so a finding outlasts the next one. */
  private static final int STARVED_TICKS = Timeouts.countTicks(Duration.ofSeconds(1));

  /** The newest is first. */
  private final Deque<ProcessorTime> intervals = new ArrayDeque<>();

  private double pausedShare;
  private int starvedTickCount;

  void recordInterval(ProcessorTime newest) {
    intervals.addFirst(newest);
    if (intervals.size() > MAX_INTERVAL_COUNT) intervals.removeLast();
    long totalMillis = 0;
    double pausedMillis = 0;
    double processorMillis = 0;
    int pauseCount = 0;
    for (ProcessorTime interval : intervals) {
      boolean isInWindow = totalMillis < WINDOW_MILLIS;
      boolean isSustained = pausedMillis >= SUSTAINED_SHARE * (double) totalMillis;
      totalMillis += interval.millis();
      pausedMillis += interval.pausedShare() * (double) interval.millis();
      processorMillis += interval.usedShare() * (double) interval.millis();
      if (isPause(interval)) pauseCount++;
      if (isInWindow) pausedShare = pausedMillis / (double) Math.max(WINDOW_MILLIS, totalMillis);
      // Many runnable threads delay a wake-up too, but then the process uses its processors.
      if (isPause(newest)
          && totalMillis >= WINDOW_MILLIS
          && isSustained
          && pauseCount >= MIN_PAUSE_COUNT
          && pausedMillis >= STARVED_SHARE * (double) totalMillis
          && processorMillis <= (1 - STARVED_SHARE) * (double) totalMillis)
        starvedTickCount = STARVED_TICKS;
    }
  }

  private static boolean isPause(ProcessorTime interval) {
    return interval.pausedShare() >= 0.5;
  }

  void countTick() {
    starvedTickCount = Math.max(0, starvedTickCount - 1);
  }

  /** Returns the share of the last {@link #WINDOW_MILLIS} for which the process was paused. */
  double getPausedShare() {
    return pausedShare;
  }

  boolean isStarved() {
    return starvedTickCount > 0;
  }
}
