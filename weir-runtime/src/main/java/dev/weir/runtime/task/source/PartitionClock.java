package dev.weir.runtime.task.source;

import static dev.weir.api.source.EventTime.NO_CLOCK;

import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.state.snapshot.StateDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One partition's clock, run, watermark and expiry limit, as {@link EventTime} defines them.
 *
 * <p>Invariant: the clock, the watermark and the expiry limit are never below the restored ones,
 * whatever event time those were saved with.
 */
final class PartitionClock {
  private static final long EMPTY_RUN_EARLIEST = Long.MAX_VALUE;
  private static final long EMPTY_RUN_LATEST = Long.MIN_VALUE;

  private final EventTime<?> eventTime;
  private final List<Long> firstValues = new ArrayList<>();
  private final long allowedDelayMillis;
  private final long confirmationMillis;
  private final boolean hasRetention;
  private final long retentionMillis;
  private final long replacedClock;
  private long clock = NO_CLOCK;
  private long runEarliest = EMPTY_RUN_EARLIEST;
  private long runLatest = EMPTY_RUN_LATEST;
  private long watermark;
  private long expiryLimit;

  PartitionClock(PartitionState restored, EventTime<?> eventTime) {
    this.eventTime = eventTime;
    allowedDelayMillis = eventTime.allowedDelay().toMillis();
    confirmationMillis = eventTime.clockConfirmation().toMillis();
    Duration retention = eventTime.retention();
    hasRetention = retention != null;
    retentionMillis = retention == null ? 0 : StateDescriptor.convertRetention(retention);
    replacedClock = Objects.requireNonNullElse(restored.replacedClock(), NO_CLOCK);
    watermark = restored.watermark();
    expiryLimit = restored.getExpiryLimit();
    if (restored.clock() != NO_CLOCK) {
      moveClock(restored.clock());
    } else if (watermark != Long.MIN_VALUE && restored.firstValues().isEmpty()) {
      // Before manifest version 5, a partition joined at the job watermark without a clock.
      moveClock(Math.min(watermark, Long.MAX_VALUE - allowedDelayMillis) + allowedDelayMillis);
    }
    PartitionState.Run run = restored.run();
    if (run != null && confirmationMillis > 0) {
      runEarliest = run.earliest();
      runLatest = run.latest();
    }
    restored.firstValues().forEach(this::applyValue);
  }

  /** Applies a record's clock value, and returns whether the record is still ahead afterwards. */
  boolean applyValue(long value) {
    if (clock == NO_CLOCK && value != NO_CLOCK && !startClock(value)) return false;
    while (value > clock) {
      if (!isAhead(value)) {
        moveClock(value);
      } else if (confirmsRun(value)) {
        moveClock(computeRunEarliest(value) + confirmationMillis);
      } else {
        runEarliest = computeRunEarliest(value);
        runLatest = Math.max(runLatest, value);
        return true;
      }
    }
    return false;
  }

  /** Raises the clock without a record, and returns whether it was below {@code newClock}. */
  boolean raiseClock(long newClock) {
    if (newClock <= clock) return false;
    firstValues.clear();
    moveClock(newClock);
    return true;
  }

  /** Returns false if the clock needs further values. */
  private boolean startClock(long value) {
    if (!eventTime.hasClockLimits()) {
      moveClock(value);
    } else if (firstValues.size() < 2) {
      firstValues.add(value);
    } else {
      moveClock(computeMedian(value));
      firstValues.clear();
    }
    return clock != NO_CLOCK;
  }

  private long computeMedian(long thirdValue) {
    long first = firstValues.getFirst();
    long second = firstValues.getLast();
    return Math.clamp(thirdValue, Math.min(first, second), Math.max(first, second));
  }

  /**
   * Returns the clock to which {@code value} would be applied: this one if it has started, a copy
   * at the median if {@code value} would start it, and otherwise null.
   */
  @Nullable PartitionClock findReferenceClock(long value) {
    if (clock != NO_CLOCK) return this;
    if (firstValues.size() < 2) return null;
    PartitionPosition anyPosition = new PartitionPosition(0, 0, false, "");
    return new PartitionClock(
        new PartitionState(anyPosition, computeMedian(value), watermark, null, null), eventTime);
  }

  /** Returns whether the clock has had a value, and has not started yet. */
  boolean isStarting() {
    return !firstValues.isEmpty();
  }

  /** Returns whether {@code value} is ahead, and makes the run span the confirmation. */
  boolean confirmsRun(long value) {
    return isAhead(value)
        && Math.max(runLatest, value) - computeRunEarliest(value) >= confirmationMillis;
  }

  /** Returns the earliest value of the run once {@code value} has joined it. */
  long computeRunEarliest(long value) {
    return Math.min(runEarliest, value);
  }

  /** Returns the time from which a jump is measured. */
  long getJumpOrigin() {
    return Math.max(clock, replacedClock);
  }

  /** Returns the highest of {@link #getJumpOrigin} and the values of the run. */
  long getLatestValue() {
    return Math.max(getJumpOrigin(), runLatest);
  }

  void clearRun() {
    runEarliest = EMPTY_RUN_EARLIEST;
    runLatest = EMPTY_RUN_LATEST;
  }

  long getClock() {
    return clock;
  }

  long getWatermark() {
    return watermark;
  }

  long subtractAllowedDelay(long time) {
    return StateDescriptor.computeExpiredTime(time, allowedDelayMillis);
  }

  long getExpiryLimit() {
    return expiryLimit;
  }

  PartitionState captureState(PartitionPosition position) {
    PartitionState.Run run =
        runLatest == EMPTY_RUN_LATEST ? null : new PartitionState.Run(runEarliest, runLatest);
    return new PartitionState(position, clock, watermark, run, null)
        .raiseExpiryLimit(expiryLimit)
        .withFirstValues(List.copyOf(firstValues))
        .withReplacedClock(replacedClock);
  }

  private boolean isAhead(long value) {
    // The difference is unsigned, because it can exceed Long.MAX_VALUE.
    return clock != NO_CLOCK
        && value > clock
        && Long.compareUnsigned(value - clock, confirmationMillis) > 0;
  }

  private void moveClock(long newClock) {
    clock = newClock;
    clearRun();
    watermark = Math.max(watermark, subtractAllowedDelay(clock));
    if (hasRetention)
      expiryLimit =
          Math.max(expiryLimit, StateDescriptor.computeExpiredTime(watermark, retentionMillis));
  }
}
