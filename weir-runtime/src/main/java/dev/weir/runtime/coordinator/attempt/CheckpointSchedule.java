package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Decides when one attempt's next checkpoint is due: after the interval, during a replay, at the
 * end of input, or on a worker's request.
 *
 * <p>After a recovery, the lag peaks before the first publications. A first checkpoint that covers
 * less input than arrives between its publication and the second only postpones that peak, and a
 * larger one raises it. A save overlaps the previous publication, so that time is about one
 * <em>step</em>: the longer of the two. The first checkpoint is due when replay has covered that
 * input, and at the latest after one step. Each later interval is as long as the replay so far
 * (journal/first-checkpoint.md).
 *
 * <p>A checkpoint costs a snapshot and a row for each changed key, however often the key changed.
 * So while the job has a backlog, the interval may exceed the configured one
 * (journal/checkpoint-pace.md).
 */
final class CheckpointSchedule {
  /** The step of a job of which this leader has published no checkpoint. */
  private static final Duration DEFAULT_STEP = Duration.ofSeconds(1);

  /** The second checkpoint covers twice as much input, so it is slower than a steady one. */
  private static final double SECOND_STEP_FACTOR = 1.5;

  /** A longer interval adds to the lag, so it is at most this part of the backlog's age. */
  private static final int BACKLOG_DIVISOR = 4;

  /** Beyond this many latencies, checkpoints take too little of the time to gain anything. */
  private static final int MAX_LATENCIES_PER_INTERVAL = 10;

  /** A publication may take many times as long as the reading of its input. */
  private static final int SINK_TIMEOUT_DIVISOR = 30;

  private static final Duration MAX_BACKLOG_INTERVAL = Duration.ofSeconds(30);

  private final long intervalNanos;
  private final long stepNanos;
  private final int workerCount;
  private final BitSet workersAtReplayTarget = new BitSet();
  private final BitSet caughtUpWorkers = new BitSet();
  private final BitSet finishedWorkers = new BitSet();
  private final boolean isRecovery;
  private long requestedCheckpoint;
  private boolean hasTriggered;
  private boolean hasTriggeredCaughtUp;
  private long startNanos;
  private long triggerNanos;
  private long saveDurationNanos;
  private long backlogIntervalNanos;
  private long dueNanos;

  /** {@code step} is that of a recent checkpoint, or zero. */
  CheckpointSchedule(Duration interval, Duration step, boolean isRecovery, int workerCount) {
    intervalNanos = interval.toNanos();
    stepNanos = (step.isZero() ? DEFAULT_STEP : step).toNanos();
    this.isRecovery = isRecovery;
    this.workerCount = workerCount;
  }

  /** Returns the part of a backlog of {@code backlogAge} that the first checkpoint should cover. */
  double computeBacklogFraction(Duration backlogAge) {
    double targetNanos = SECOND_STEP_FACTOR * (double) stepNanos;
    return isRecovery ? targetNanos / Math.max(targetNanos, (double) backlogAge.toNanos()) : 1;
  }

  /** Starts the first interval, and returns its length. */
  Duration recordStart(long nowNanos) {
    startNanos = nowNanos;
    return startInterval(nowNanos, isRecovery ? stepNanos : intervalNanos);
  }

  /** Starts the next interval, and returns its length. */
  Duration recordTrigger(long nowNanos) {
    hasTriggered = true;
    triggerNanos = nowNanos;
    hasTriggeredCaughtUp = isCaughtUp();
    return startInterval(
        nowNanos, isRecovery && !hasTriggeredCaughtUp ? nowNanos - startNanos : intervalNanos);
  }

  /** Changes the length of the current interval too. */
  void recordBacklog(Duration backlogAge, Duration latency, Duration sinkTimeout) {
    backlogIntervalNanos =
        Collections.min(
                List.of(
                    backlogAge.dividedBy(BACKLOG_DIVISOR),
                    latency.multipliedBy(MAX_LATENCIES_PER_INTERVAL),
                    sinkTimeout.dividedBy(SINK_TIMEOUT_DIVISOR),
                    MAX_BACKLOG_INTERVAL))
            .toNanos();
  }

  void recordSave(long nowNanos) {
    saveDurationNanos = nowNanos - triggerNanos;
  }

  /**
   * Returns how long a due checkpoint should wait, so that it is saved just when the sink is free
   * in {@code publicationNanos}. An earlier one would be published no sooner, and cover less input.
   */
  long computeDelayNanos(long checkpoint, long publicationNanos) {
    return requestedCheckpoint >= checkpoint || isInputFinished()
        ? 0
        : Math.max(0, publicationNanos - saveDurationNanos);
  }

  void recordIntake(int workerIndex, Report.IntakeChanged intake) {
    workersAtReplayTarget.set(workerIndex, intake.hasReachedReplayTarget());
    caughtUpWorkers.set(workerIndex, intake.isCaughtUp());
    finishedWorkers.set(workerIndex, intake.isFinished());
    requestCheckpoint(intake.requestedCheckpoint());
  }

  void requestCheckpoint(long checkpoint) {
    requestedCheckpoint = Math.max(requestedCheckpoint, checkpoint);
  }

  boolean isCaughtUp() {
    return caughtUpWorkers.cardinality() == workerCount;
  }

  boolean isInputFinished() {
    return finishedWorkers.cardinality() == workerCount;
  }

  boolean hasTriggeredCaughtUp() {
    return hasTriggeredCaughtUp;
  }

  /** While {@code hasPendingKeys}, the end of input is no cause: the scans request checkpoints. */
  boolean isDue(long checkpoint, long nowNanos, boolean hasPendingKeys) {
    return (nowNanos - dueNanos >= 0 && !isInBacklogInterval(nowNanos))
        || requestedCheckpoint >= checkpoint
        || (isInputFinished() && !(hasPendingKeys && hasTriggered))
        || (isRecovery && !hasTriggered && workersAtReplayTarget.cardinality() == workerCount)
        || (!hasTriggeredCaughtUp && isCaughtUp());
  }

  private boolean isInBacklogInterval(long nowNanos) {
    return hasTriggered
        && !hasTriggeredCaughtUp
        && nowNanos - triggerNanos < Math.min(backlogIntervalNanos, triggerNanos - startNanos);
  }

  private Duration startInterval(long nowNanos, long maxLengthNanos) {
    long lengthNanos = Math.min(maxLengthNanos, intervalNanos);
    dueNanos = nowNanos + lengthNanos;
    return Duration.ofNanos(lengthNanos);
  }
}
