package dev.weir.runtime.task.source;

import dev.weir.api.Durations;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.control.ClockJumpDecisions;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks one partition's records against the limits of its {@link EventTime}, and applies the
 * operator's decisions.
 *
 * <p>Invariant: the wall clock decides only whether a record halts the job, never whether it is
 * rejected. A decision on a range covers only records that violate a limit, so correct records with
 * the same clock values are unaffected when their time comes.
 */
final class ClockGuard<T> {
  /** Why a record must not be applied. If {@code haltsJob} is false, the record is invalid. */
  record Refusal(boolean haltsJob, String cause) {}

  /** A limit that a record violates. If {@code isPlausible}, the wall clock explains it. */
  private record Violation(String cause, boolean isPlausible) {}

  private final EventTime<T> eventTime;
  private final PartitionClock partitionClock;
  private final ClockJumpDecisions decisions;
  private final NavigableMap<Long, Boolean> decisionsByOffset;
  private final LongSupplier wallClock;
  private final long maxJumpMillis;
  private final long maxRegressionMillis;
  private long nextDecidedOffset;

  ClockGuard(
      EventTime<T> eventTime,
      PartitionClock partitionClock,
      ClockJumpDecisions decisions,
      String partitionName,
      LongSupplier wallClock) {
    this.eventTime = eventTime;
    this.partitionClock = partitionClock;
    this.decisions = decisions;
    this.wallClock = wallClock;
    decisionsByOffset = decisions.getRecordDecisions(partitionName);
    maxJumpMillis = eventTime.maxClockJump().toMillis();
    maxRegressionMillis = eventTime.maxClockRegression().toMillis();
  }

  /** Returns null if the record, whose clock value is {@code value}, must be applied. */
  @Nullable Refusal checkRecord(long offset, T record, long value) {
    long current = partitionClock.getClock();
    boolean isWithinLimits =
        value == EventTime.NO_CLOCK
            || (current != EventTime.NO_CLOCK
                && !exceedsLimit(value, current, maxJumpMillis)
                && !exceedsLimit(current, value, maxRegressionMillis));
    return isWithinLimits && offset < nextDecidedOffset ? null : findRefusal(offset, record, value);
  }

  /** Returns whether {@code later - earlier}, which saturates, is above {@code limitMillis}. */
  static boolean exceedsLimit(long later, long earlier, long limitMillis) {
    return later > earlier
        && limitMillis != Long.MAX_VALUE
        && Long.compareUnsigned(later - earlier, limitMillis) > 0;
  }

  private @Nullable Refusal findRefusal(long offset, T record, long value) {
    nextDecidedOffset =
        Objects.requireNonNullElse(decisionsByOffset.higherKey(offset), Long.MAX_VALUE);
    Violation violation = findViolation(record, value);
    Optional<Boolean> isAccepted = Optional.ofNullable(decisionsByOffset.get(offset));
    if (violation != null) {
      isAccepted = isAccepted.or(() -> decisions.findRangeDecision(value));
    }
    if (isAccepted.isEmpty()) {
      return violation == null || violation.isPlausible()
          ? null
          : new Refusal(true, violation.cause());
    }
    if (isAccepted.get()) return null;
    return new Refusal(
        false, violation == null ? "--on-clock-jump rejects the record" : violation.cause());
  }

  /** Returns a violation that halts the job if there is one, and otherwise any. */
  private @Nullable Violation findViolation(T record, long value) {
    if (value == EventTime.NO_CLOCK) return null;
    // Only a migrated partition has a watermark before its clock starts.
    if (partitionClock.isStarting() && value < partitionClock.getWatermark()) {
      return new Violation(
          "the record's clock %s is before the watermark %s, which an earlier release saved while this partition had a single record. If that one was stray, only a new job treats the next as on time"
              .formatted(
                  Instant.ofEpochMilli(value), Instant.ofEpochMilli(partitionClock.getWatermark())),
          false);
    }
    PartitionClock clock = partitionClock.findReferenceClock(value);
    if (clock == null) return null;
    if (exceedsLimit(clock.getClock(), value, maxRegressionMillis)) {
      return new Violation(
          "the record's clock %s is %s"
              .formatted(
                  Instant.ofEpochMilli(value),
                  describeDistance(clock, eventTime.maxClockRegression(), "before")),
          false);
    }
    long nowMillis = wallClock.getAsLong();
    Violation jump = findJump(clock, value, nowMillis);
    if (jump != null && !jump.isPlausible()) return jump;
    Violation futureTime = findFutureTime(clock, record, value, nowMillis);
    return futureTime == null ? jump : futureTime;
  }

  private @Nullable Violation findJump(PartitionClock clock, long value, long nowMillis) {
    long earliest = clock.computeRunEarliest(value);
    if (!clock.confirmsRun(value) || !exceedsLimit(earliest, clock.getJumpOrigin(), maxJumpMillis))
      return null;
    return new Violation(
        "the record's clock %s confirms a jump to %s, which is %s"
            .formatted(
                Instant.ofEpochMilli(value),
                Instant.ofEpochMilli(earliest),
                describeDistance(clock, eventTime.maxClockJump(), "after")),
        nowMillis - earliest <= maxJumpMillis
            && earliest - nowMillis <= eventTime.clockConfirmation().toMillis());
  }

  private @Nullable Violation findFutureTime(
      PartitionClock clock, T record, long value, long nowMillis) {
    EventTime.FutureLimit<T> limit = eventTime.futureLimit();
    if (limit == null) return null;
    long timestamp = limit.timestamp().applyAsLong(record);
    long earlierTime = Math.min(timestamp, value);
    if (!exceedsLimit(earlierTime, clock.getLatestValue(), maxJumpMillis)) return null;
    return new Violation(
        "the record's clock %s and its timestamp %s are both %s"
            .formatted(
                Instant.ofEpochMilli(value),
                Instant.ofEpochMilli(timestamp),
                describeDistance(clock, eventTime.maxClockJump(), "after")),
        earlierTime - nowMillis <= limit.maxLead().toMillis());
  }

  private static String describeDistance(PartitionClock clock, Duration limit, String direction) {
    return "more than %s %s the partition's clock %s"
        .formatted(
            Durations.formatDuration(limit), direction, Instant.ofEpochMilli(clock.getClock()));
  }
}
