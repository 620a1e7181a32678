package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;

/**
 * Tells whether a job is catching up: its lag is high, and falls. The lag rises between two
 * publications, so this compares the peaks of consecutive windows that each have several.
 */
final class LagTrend {
  private static final Duration MIN_WINDOW = Duration.ofSeconds(5);

  /** Twice the longest interval of a job with a backlog. */
  private static final Duration MAX_BACKLOG_WINDOW = Duration.ofMinutes(1);

  private long previousPeakMillis = Long.MAX_VALUE;
  private long peakMillis;
  private int tickCount;
  private boolean isCatchingUp;

  /** Records the sample of one tick. A lag that has just become high counts as falling. */
  void recordLag(boolean isHigh, long lagMillis, long intervalMillis) {
    if (!isHigh) {
      isCatchingUp = false;
      startWindow(Long.MAX_VALUE);
      return;
    }
    isCatchingUp |= previousPeakMillis == Long.MAX_VALUE;
    peakMillis = Math.max(peakMillis, lagMillis);
    long windowMillis =
        Math.max(
            2 * intervalMillis,
            Math.clamp(peakMillis / 2, MIN_WINDOW.toMillis(), MAX_BACKLOG_WINDOW.toMillis()));
    if (++tickCount < Timeouts.countTicks(Duration.ofMillis(windowMillis))) return;
    isCatchingUp = peakMillis < previousPeakMillis;
    startWindow(peakMillis);
  }

  private void startWindow(long newPreviousPeakMillis) {
    previousPeakMillis = newPreviousPeakMillis;
    peakMillis = 0;
    tickCount = 0;
  }

  boolean isCatchingUp() {
    return isCatchingUp;
  }
}
