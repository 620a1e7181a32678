package dev.weir.runtime.coordinator.attempt;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records for how long the latest trigger was overdue, and what it waited for last. */
final class TriggerDelay {
  enum Cause {
    /** The previous checkpoint was not saved. */
    SAVE,
    /** Too much output was unpublished. */
    PUBLICATION
  }

  private @Nullable Cause currentCause;
  private long dueNanos;
  private @Nullable Cause lastCause;
  private long lastDelayNanos;

  /** Records that a checkpoint is due and cannot be triggered. */
  void recordWait(Cause cause, long nowNanos) {
    if (currentCause == null) dueNanos = nowNanos;
    currentCause = cause;
  }

  void recordTrigger(long nowNanos) {
    lastCause = currentCause;
    lastDelayNanos = nowNanos - dueNanos;
    currentCause = null;
  }

  /** Returns the cause, if the latest trigger was delayed by at least {@code minDelay}. */
  Optional<Cause> findCause(Duration minDelay) {
    return Optional.ofNullable(lastCause).filter(_ -> lastDelayNanos >= minDelay.toNanos());
  }
}
