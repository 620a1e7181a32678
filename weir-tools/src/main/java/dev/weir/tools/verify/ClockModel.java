package dev.weir.tools.verify;

import dev.weir.tools.io.Reading;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.verify.ClockDecisions.Decision;
import java.time.Instant;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * One partition's clock and its run of records that are ahead of it.
 *
 * <p>Two of the job's halts depend on its wall clock, of which only an upper bound is known here:
 * {@code nowMillis}. A published record is an error only if it halts the job at every earlier time.
 */
final class ClockModel {
  private static final long NO_CLOCK = Long.MIN_VALUE;
  private static final long NO_OFFSET = -1;

  private final int partition;
  private final ClockDecisions decisions;
  private final long allowedDelayMillis;
  private final long confirmationMillis;
  private final long maxJumpMillis;
  private final long retentionMillis;
  private final long nowMillis;
  private long clock;
  private @Nullable LongSummaryStatistics run;

  /** The offset of the record that started the clock without a decision, until the next one. */
  private long firstOffset = NO_OFFSET;

  /** {@code initialWatermark} is the job watermark at which the partition joined. */
  ClockModel(int partition, long initialWatermark, Rules rules, long nowMillis) {
    this.partition = partition;
    this.nowMillis = nowMillis;
    decisions = rules.clockDecisions();
    allowedDelayMillis = rules.allowedDelay().toMillis();
    confirmationMillis = rules.clockConfirmation().toMillis();
    maxJumpMillis = rules.maxClockJump().toMillis();
    retentionMillis = rules.retention().toMillis();
    clock = initialWatermark == Long.MIN_VALUE ? NO_CLOCK : initialWatermark + allowedDelayMillis;
  }

  long getWatermark() {
    return clock == NO_CLOCK ? Long.MIN_VALUE : clock - allowedDelayMillis;
  }

  /** Applies a valid, published record, and returns false if a decision rejects it. */
  boolean applyRecord(Reading reading, long offset) {
    Decision decision = decisions.findRecordDecision(partition, offset);
    boolean hasRecordDecision = decision != Decision.NONE;
    // A range covers a first record, and one that halts the job at some wall-clock time.
    if (decision == Decision.NONE
        && (clock == NO_CLOCK || findHaltCause(reading, Long.MIN_VALUE) != null)) {
      decision = decisions.findRangeDecision(reading.receivedAt());
    }
    if (decision == Decision.REJECT) {
      run = null;
      return false;
    }
    if (!hasRecordDecision
        && firstOffset != NO_OFFSET
        && clock - reading.receivedAt() > maxJumpMillis) {
      throw new VerificationException(
          "partition=%d offset=%d is a first record more than --max-clock-jump after the next one (received_at=%s and %s), and both were published, but no --on-clock-jump names it"
              .formatted(
                  partition,
                  firstOffset,
                  Instant.ofEpochMilli(clock),
                  Instant.ofEpochMilli(reading.receivedAt())));
    }
    String haltCause = decision == Decision.NONE ? findHaltCause(reading, nowMillis) : null;
    if (haltCause != null) {
      throw new VerificationException(
          "partition=%d offset=%d %s (received_at=%s, clock=%s) and was published, but no --on-clock-jump names it"
              .formatted(
                  partition,
                  offset,
                  haltCause,
                  Instant.ofEpochMilli(reading.receivedAt()),
                  Instant.ofEpochMilli(clock)));
    }
    firstOffset = clock == NO_CLOCK && decision == Decision.NONE ? offset : NO_OFFSET;
    advanceClock(reading.receivedAt());
    return true;
  }

  private void advanceClock(long receivedAt) {
    while (receivedAt > clock) {
      if (!isAhead(receivedAt)) {
        clock = receivedAt;
      } else {
        if (run == null) run = new LongSummaryStatistics();
        run.accept(receivedAt);
        if (run.getMax() - run.getMin() < confirmationMillis) return;
        clock = run.getMin() + confirmationMillis;
      }
      run = null;
    }
  }

  private boolean isAhead(long receivedAt) {
    return clock != NO_CLOCK && receivedAt - clock > confirmationMillis;
  }

  /** Returns why the record halts a job whose wall clock is at most {@code maxNow}, or null. */
  private @Nullable String findHaltCause(Reading reading, long maxNow) {
    if (clock == NO_CLOCK) return null;
    long receivedAt = reading.receivedAt();
    if (clock - receivedAt > retentionMillis) return "is more than --retention before the clock";
    if (isAhead(receivedAt)) {
      long earliest = run == null ? receivedAt : Math.min(run.getMin(), receivedAt);
      long latest = run == null ? receivedAt : Math.max(run.getMax(), receivedAt);
      if (latest - earliest >= confirmationMillis
          && earliest - clock > maxJumpMillis
          && earliest - confirmationMillis > maxNow) {
        return "moves the clock by more than --max-clock-jump into the future";
      }
    }
    if (reading.isHeartbeat()) return null;
    long earlierTime = Math.min(reading.timestamp(), receivedAt);
    return earlierTime - (run == null ? clock : run.getMax()) > maxJumpMillis
            && earlierTime - 5 * Rules.MINUTE_MILLIS > maxNow
        ? "is a future reading more than --max-clock-jump after the clock"
        : null;
  }
}
