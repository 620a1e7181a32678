package dev.weir.tools.verify;

import dev.weir.tools.io.Commit;
import dev.weir.tools.io.Reading;
import dev.weir.tools.io.VerificationException;
import dev.weir.tools.verify.ClockDecisions.Decision;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's clock and its run of records that are ahead of it.
 *
 * <p>Two of the job's halts depend on its wall clock, of which only an upper bound is known here:
 * {@code nowMillis}. A published record is an error only if it halts the job at every earlier time.
 */
final class ClockModel {
  private static final long NO_CLOCK = Long.MIN_VALUE;

  private final int partition;
  private final ClockDecisions decisions;
  private final long allowedDelayMillis;
  private final long confirmationMillis;
  private final long maxJumpMillis;
  private final long retentionMillis;
  private final long nowMillis;
  private long clock;
  private @Nullable LongSummaryStatistics run;

  /** The {@code received_at} of the valid records before the one that starts the clock. */
  private final List<Long> firstValues = new ArrayList<>();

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
    boolean startsClock = clock == NO_CLOCK && firstValues.size() == 2;
    if (startsClock) {
      clock =
          Stream.concat(firstValues.stream(), Stream.of(reading.receivedAt()))
              .sorted()
              .toList()
              .get(1);
    }
    Decision decision = decisions.findRecordDecision(partition, offset);
    // A range covers a record that halts the job at some wall-clock time.
    if (decision == Decision.NONE && findHaltCause(reading, Long.MIN_VALUE) != null)
      decision = decisions.findRangeDecision(reading.receivedAt());
    if (decision == Decision.REJECT) {
      if (startsClock) clock = NO_CLOCK;
      run = null;
      return false;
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
    if (clock == NO_CLOCK) firstValues.add(reading.receivedAt());
    else advanceClock(reading.receivedAt());
    return true;
  }

  /** Applies an advance that a commit record lists. */
  void raiseClock(Commit.Advance advance) {
    if (advance.clock() < clock) {
      throw new VerificationException("%s would lower the clock %d".formatted(advance, clock));
    }
    clock = advance.clock();
    run = null;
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
    return receivedAt - clock > confirmationMillis;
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
