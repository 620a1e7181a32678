package dev.weir.runtime.coordinator.membership;

import java.time.Duration;

/**
 * The length of a round of probes. It doubles when the controls pass only after their round, so
 * that a server that is slow for all does not hide a process that is cut off.
 */
public final class ProbeTimeout {
  static final Duration MIN_TIMEOUT = Duration.ofSeconds(4);

  /** A write and a read of 8 s each, above which a worker reports an outage and is no control. */
  static final Duration MAX_TIMEOUT = Duration.ofSeconds(16);

  private Duration timeout = MIN_TIMEOUT;
  private boolean hasTimelyPass;
  private boolean hasLatePass;

  public Duration getTimeout() {
    return timeout;
  }

  /** Records that a control has passed the current round, {@code duration} after its start. */
  public void recordTimelyPass(Duration duration) {
    hasTimelyPass = true;
    if (duration.compareTo(MIN_TIMEOUT.dividedBy(2)) < 0) resetTimeout();
  }

  /** Records that a control has passed an earlier round. */
  public void recordLatePass() {
    hasLatePass = true;
  }

  public void completeRound() {
    if (hasLatePass && !hasTimelyPass && timeout.compareTo(MAX_TIMEOUT) < 0)
      timeout = timeout.multipliedBy(2);
    hasTimelyPass = false;
    hasLatePass = false;
  }

  public void resetTimeout() {
    timeout = MIN_TIMEOUT;
  }
}
