package dev.weir.runtime.task.source;

import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one partition is idle, and to which clock it may be raised.
 *
 * <p>Invariant: a clock of other partitions is adopted only if the input has confirmed this
 * partition's end after that clock's barrier. So no record becomes late that was in the log then.
 * The timeout counts only time in which the input has confirmed the end without interruption.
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
  private @Nullable Long firstDoubtNanos;
  private boolean hasConfirmedEnd;
  private boolean isAtEnd;

  /** Whether the partition was idle in the restored checkpoint, and has had no record since. */
  private boolean remainsIdle;

  IdleTracker(Duration timeout, boolean wasIdle, long nowNanos) {
    this.timeout = timeout;
    remainsIdle = wasIdle;
    recordNanos = nowNanos;
    barrierNanos = nowNanos;
  }

  /** Records a read that has found records, or may find some, as in an outage. */
  void recordBacklog(int recordCount, long nowNanos) {
    if (recordCount > 0) restartSilence(nowNanos);
    recordDoubt(nowNanos);
  }

  /** Records a read that has found no record. {@code endAge} is absent if the end is in doubt. */
  void recordEnd(Optional<Duration> endAge, long nowNanos) {
    if (endAge.filter(age -> age.compareTo(MAX_CONFIRMATION_AGE) <= 0).isEmpty()) {
      recordDoubt(nowNanos);
      return;
    }
    long previousNanos = isAtEnd ? confirmationNanos : recordNanos;
    confirmationNanos = nowNanos - endAge.orElseThrow().toNanos();
    // Nothing is known of a time without reads, as in a pause of this process.
    if (confirmationNanos - previousNanos > MAX_CONFIRMATION_AGE.toNanos()) recordDoubt(nowNanos);
    isAtEnd = true;
    hasConfirmedEnd = true;
  }

  /**
   * The producer may have failed to write, so it gets the whole timeout again. A restored partition
   * remains idle if its new reader confirms the end in time.
   */
  private void recordDoubt(long nowNanos) {
    if (firstDoubtNanos == null) firstDoubtNanos = nowNanos;
    boolean isOpening =
        remainsIdle
            && !hasConfirmedEnd
            && nowNanos - firstDoubtNanos <= MAX_CONFIRMATION_AGE.toNanos();
    restartSilence(nowNanos);
    remainsIdle = isOpening;
    isAtEnd = false;
  }

  private void restartSilence(long nowNanos) {
    recordNanos = nowNanos;
    remainsIdle = false;
    targets.clear();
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
