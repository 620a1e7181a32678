package dev.weir.runtime.protocol;

/**
 * Decides how long an answer may be overdue before its sender counts as lost. Whatever delays a
 * live process, such as cold code, the collector or an overloaded machine, also delays its peers or
 * has delayed it before. So the timeout grows with the longest recent delay after which an answer
 * still arrived in time. A silence that exceeded the timeout was a fault, and is not recorded. See
 * journal/failure-detection.md.
 */
public final class SilenceTimeout {
  /** The factor by which the recorded delay falls in each tick: it halves in 17 s. */
  private static final double DECAY = 0.99;

  private double longestDelayTicks;

  /** Records a delay that is no fault, and returns whether it raised the timeout. */
  public boolean recordDelay(int delayTickCount) {
    int previousTickCount = getTickCount();
    longestDelayTicks = Math.max(longestDelayTicks, delayTickCount);
    return getTickCount() > previousTickCount;
  }

  public void countTick() {
    longestDelayTicks *= DECAY;
  }

  public int getTickCount() {
    return Math.min(
        Timeouts.CONNECTION_TICKS,
        Timeouts.SILENCE_TICKS + (int) Math.round(2 * longestDelayTicks));
  }
}
