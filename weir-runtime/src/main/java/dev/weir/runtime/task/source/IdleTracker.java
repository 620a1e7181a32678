package dev.weir.runtime.task.source;

import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Decides whether one partition is idle, and to which clock it may be raised.
 *
 * <p>Invariant: a clock of other partitions is adopted only if the input has confirmed this
 * partition's end after that clock's barrier. So no record becomes late that was in the log then.
 */
final class IdleTracker {
  /** Exceeds the longest poll of a reader. An older confirmation means an unreachable input. */
  static final Duration MAX_CONFIRMATION_AGE = Duration.ofSeconds(10);

  private record Target(long clock, long barrierNanos) {}

  private final Duration timeout;
  private final Deque<Target> targets = new ArrayDeque<>();
  private long recordNanos;
  private long barrierNanos;
  private long confirmationNanos;
  private boolean isAtEnd;

  /** Whether the partition was idle in the restored checkpoint, and has had no record since. */
  private boolean remainsIdle;

  IdleTracker(Duration timeout, boolean wasIdle, long nowNanos) {
    this.timeout = timeout;
    remainsIdle = wasIdle;
    recordNanos = nowNanos;
    barrierNanos = nowNanos;
  }

  /** {@code endAge} is present if the read has left the partition at an end of that age. */
  void recordRead(int recordCount, Optional<Duration> endAge, long nowNanos) {
    if (recordCount > 0) {
      recordNanos = nowNanos;
      remainsIdle = false;
      targets.clear();
    }
    isAtEnd = endAge.isPresent();
    endAge.ifPresent(age -> confirmationNanos = nowNanos - age.toNanos());
  }

  boolean isIdle(long nowNanos) {
    return isAtEnd
        && nowNanos - confirmationNanos <= MAX_CONFIRMATION_AGE.toNanos()
        && (remainsIdle
            || Duration.ofNanos(confirmationNanos - recordNanos).compareTo(timeout) >= 0);
  }

  /**
   * Returns the clock that the partition may adopt at this barrier, or {@link EventTime#NO_CLOCK}.
   *
   * @param savedClock the lowest clock of the active partitions at the previous barrier
   */
  long passBarrier(long savedClock, long nowNanos) {
    targets.add(new Target(savedClock, barrierNanos));
    barrierNanos = nowNanos;
    if (!isIdle(nowNanos)) targets.clear();
    long clock = EventTime.NO_CLOCK;
    while (!targets.isEmpty() && confirmationNanos - targets.getFirst().barrierNanos() >= 0)
      clock = targets.removeFirst().clock();
    // A partition that has returned since then may have lowered the minimum.
    return Math.min(clock, savedClock);
  }
}
