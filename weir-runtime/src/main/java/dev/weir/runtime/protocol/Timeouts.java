package dev.weir.runtime.protocol;

import java.time.Duration;

/**
 * The periods of failure detection. Silence is counted in ticks, so a paused process suspects
 * nobody when it resumes.
 */
public final class Timeouts {
  public static final Duration TICK = Duration.ofMillis(250);

  /**
   * Ticks between two pings of the leader, and between two renewals or reads of the leader record.
   */
  public static final int PING_TICKS = 2;

  /** A worker or leader that is silent for this many ticks is replaced. */
  public static final int SUSPICION_TICKS = 12;

  /** A connection that makes no progress for this many ticks is closed. */
  public static final int CONNECTION_TICKS = 40;

  private Timeouts() {}

  public static int countTicks(Duration duration) {
    return Math.toIntExact(duration.dividedBy(TICK));
  }
}
