package dev.weir.runtime.task.source;

import dev.weir.api.Durations;
import dev.weir.api.JobHaltedException;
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
 * rejected. A decision on a range covers only records that violate a limit or start the clock, so
 * correct records with the same clock values are unaffected when their time comes.
 *
 * <p>Only the next record shows that a partition's first one is stray. The task then fails instead
 * of waiting for a checkpoint, which would save the watermark and the rows of the stray record.
 */
final class ClockGuard<T> {
  /** Why a record must not be applied. If {@code haltsJob} is false, the record is invalid. */
  record Refusal(boolean haltsJob, String cause) {}

  /** A limit that a record violates. If {@code isPlausible}, the wall clock explains it. */
  private record Violation(String cause, boolean isPlausible) {}

  private final EventTime<T> eventTime;
  private final PartitionClock clock;
  private final ClockJumpDecisions decisions;
  private final NavigableMap<Long, Boolean> decisionsByOffset;
  private final LongSupplier wallClock;
  private final long maxJumpMillis;
  private final long maxRegressionMillis;
  private final String partitionName;
  private long nextDecidedOffset;

  /** The offset of the record that started the clock, until another record has been applied. */
  private @Nullable Long firstOffset;

  ClockGuard(
      EventTime<T> eventTime,
      PartitionClock clock,
      @Nullable Long firstOffset,
      ClockJumpDecisions decisions,
      String partitionName,
      LongSupplier wallClock) {
    this.eventTime = eventTime;
    this.clock = clock;
    this.firstOffset = firstOffset;
    this.partitionName = partitionName;
    this.decisions = decisions;
    this.wallClock = wallClock;
    decisionsByOffset = decisions.getRecordDecisions(partitionName);
    maxJumpMillis = eventTime.maxClockJump().toMillis();
    maxRegressionMillis = eventTime.maxClockRegression().toMillis();
  }

  @Nullable Long getFirstOffset() {
    return firstOffset;
  }

  /**
   * Returns whether the partition's watermark leads {@code watermark} by more than a jump. An unset
   * {@code watermark} bounds no lead.
   */
  boolean exceedsMaxJump(long watermark) {
    return watermark == Long.MIN_VALUE
        || exceedsLimit(clock.getWatermark(), watermark, maxJumpMillis);
  }

  /**
   * Returns null if the record, whose clock value is {@code value}, must be applied.
   *
   * @throws JobHaltedException if it shows that the partition's first record is stray
   */
  @Nullable Refusal checkRecord(long offset, T record, long value) {
    long current = clock.getClock();
    boolean isWithinLimits =
        value == EventTime.NO_CLOCK
            || (current != EventTime.NO_CLOCK
                && firstOffset == null
                && !exceedsLimit(value, current, maxJumpMillis)
                && !exceedsLimit(current, value, maxRegressionMillis));
    return isWithinLimits && offset < nextDecidedOffset
        ? null
        : decideRecord(offset, record, value);
  }

  /** Returns whether {@code later - earlier}, which saturates, is above {@code limitMillis}. */
  static boolean exceedsLimit(long later, long earlier, long limitMillis) {
    return later > earlier
        && limitMillis != Long.MAX_VALUE
        && Long.compareUnsigned(later - earlier, limitMillis) > 0;
  }

  private @Nullable Refusal decideRecord(long offset, T record, long value) {
    Refusal refusal = findRefusal(offset, record, value);
    boolean isRejected = refusal != null && !refusal.haltsJob();
    if (value != EventTime.NO_CLOCK && !isRejected) checkFirstRecord(offset, value, refusal);
    if (refusal == null && value != EventTime.NO_CLOCK) {
      boolean isFirst = clock.getClock() == EventTime.NO_CLOCK && maxJumpMillis != Long.MAX_VALUE;
      firstOffset = isFirst ? offset : null;
    }
    return refusal;
  }

  /**
   * A decision on the next record itself makes that one the exception. An accepted first record can
   * still be rejected while {@code nextRefusal} halts the job, so that halt takes no checkpoint.
   */
  private void checkFirstRecord(long nextOffset, long nextValue, @Nullable Refusal nextRefusal) {
    Long offset = firstOffset;
    long value = clock.getClock();
    if (offset == null
        || !exceedsLimit(value, nextValue, maxJumpMillis)
        || decisionsByOffset.containsKey(nextOffset)) return;
    if (decisions.findDecision(partitionName, offset, value).orElse(false)) {
      if (nextRefusal == null) return;
      throw new JobHaltedException(
          ("Job halted before partition=%1$s offset=%2$d: %3$s. Resume with --on-clock-jump"
                  + " %1$s:%2$d=accept or --on-clock-jump %1$s:%2$d=reject, or with --on-clock-jump"
                  + " %1$s:%4$d=reject if the accepted record that started the clock is wrong.")
              .formatted(partitionName, nextOffset, nextRefusal.cause(), offset));
    }
    throw new JobHaltedException(
        ("Job halted at partition=%1$s offset=%2$d: the clock %3$s of the partition's first record"
                + " is more than %4$s after the clock %5$s of the next record, at offset=%6$d. If"
                + " the first is wrong, resume with --on-clock-jump %1$s:%2$d=reject, and otherwise"
                + " with --on-clock-jump %1$s:%2$d=accept. To decide on the first records of all"
                + " partitions, replace %1$s:%2$d with a range of clock values, FROM..TO.")
            .formatted(
                partitionName,
                offset,
                Instant.ofEpochMilli(value),
                Durations.formatDuration(eventTime.maxClockJump()),
                Instant.ofEpochMilli(nextValue),
                nextOffset));
  }

  private @Nullable Refusal findRefusal(long offset, T record, long value) {
    nextDecidedOffset =
        Objects.requireNonNullElse(decisionsByOffset.higherKey(offset), Long.MAX_VALUE);
    Violation violation = findViolation(record, value);
    Optional<Boolean> isAccepted = Optional.ofNullable(decisionsByOffset.get(offset));
    if (violation != null || clock.getClock() == EventTime.NO_CLOCK) {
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
    if (value == EventTime.NO_CLOCK || clock.getClock() == EventTime.NO_CLOCK) return null;
    if (exceedsLimit(clock.getClock(), value, maxRegressionMillis)) {
      return new Violation(
          "the record's clock %s is %s"
              .formatted(
                  Instant.ofEpochMilli(value),
                  describeDistance(eventTime.maxClockRegression(), "before")),
          false);
    }
    long nowMillis = wallClock.getAsLong();
    Violation jump = findJump(value, nowMillis);
    if (jump != null && !jump.isPlausible()) return jump;
    Violation futureTime = findFutureTime(record, value, nowMillis);
    return futureTime == null ? jump : futureTime;
  }

  private @Nullable Violation findJump(long value, long nowMillis) {
    long earliest = clock.computeRunEarliest(value);
    if (!clock.confirmsRun(value) || !exceedsLimit(earliest, clock.getClock(), maxJumpMillis))
      return null;
    return new Violation(
        "the record's clock %s confirms a jump to %s, which is %s"
            .formatted(
                Instant.ofEpochMilli(value),
                Instant.ofEpochMilli(earliest),
                describeDistance(eventTime.maxClockJump(), "after")),
        nowMillis - earliest <= maxJumpMillis
            && earliest - nowMillis <= eventTime.clockConfirmation().toMillis());
  }

  private @Nullable Violation findFutureTime(T record, long value, long nowMillis) {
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
                describeDistance(eventTime.maxClockJump(), "after")),
        earlierTime - nowMillis <= limit.maxLead().toMillis());
  }

  private String describeDistance(Duration limit, String direction) {
    return "more than %s %s the partition's clock %s"
        .formatted(
            Durations.formatDuration(limit), direction, Instant.ofEpochMilli(clock.getClock()));
  }
}
