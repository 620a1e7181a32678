package dev.weir.runtime.protocol;

import java.time.Duration;

/**
 * The periods of failure detection. Silence is counted in ticks, so a paused process suspects
 * nobody when it resumes.
 */
public final class Timeouts {
  /** The period of pings, and of renewals and reads of the leader record. */
  public static final Duration TICK = Duration.ofMillis(250);

  /** The least time for which an answer may be overdue; see {@link SilenceTimeout}. */
  public static final int SILENCE_TICKS = 4;

  /** A connection that makes no progress for this many ticks is closed. */
  public static final int CONNECTION_TICKS = 40;

  /**
   * The longest time that a stopping process takes to hand its work over. Kubernetes kills it after
   * 30 s by default.
   */
  public static final Duration SHUTDOWN = Duration.ofSeconds(25);

  /** For this long after the start of a term, a healthy worker may still be connecting. */
  public static final Duration RECONNECTION = Duration.ofSeconds(10);

  private Timeouts() {}

  public static int countTicks(Duration duration) {
    return Math.toIntExact(duration.dividedBy(TICK));
  }
}
