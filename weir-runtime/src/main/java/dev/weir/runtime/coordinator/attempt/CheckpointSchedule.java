package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.BitSet;

/**
 * Decides when one attempt's next checkpoint is due: after the interval, when replay has caught up,
 * at the end of input, or on a worker's request.
 */
final class CheckpointSchedule {
  /**
   * After a recovery, output is already late. Replay is many times faster than the input, so a
   * short first interval covers the oldest seconds of the backlog. Intervals then double until
   * replay has caught up. See journal/recovery-lag.md.
   */
  private static final int RECOVERY_INTERVAL_DIVISOR = 20;

  /** Limits that fraction, so that a job with a long interval publishes between frequent faults. */
  private static final Duration MAX_RECOVERY_INTERVAL = Duration.ofMillis(500);

  /**
   * A checkpoint that follows too little replay covers almost nothing, and delays the next one by
   * its own duration. So the first interval is at least this fraction of a recent checkpoint's time
   * from trigger to publication. See journal/scale.md.
   */
  private static final int RECOVERY_LATENCY_DIVISOR = 3;

  private final long intervalNanos;
  private final int workerCount;
  private final BitSet caughtUpWorkers = new BitSet();
  private final BitSet finishedWorkers = new BitSet();
  private long requestedCheckpoint;
  private boolean hasTriggeredCaughtUp;
  private long currentIntervalNanos;
  private long dueNanos;

  CheckpointSchedule(Duration interval, int workerCount) {
    intervalNanos = interval.toNanos();
    this.workerCount = workerCount;
  }

  /** Starts the first interval, and returns its length. */
  Duration recordStart(long nowNanos, boolean isRecovery, Duration checkpointLatency) {
    if (!isRecovery) return startInterval(nowNanos, intervalNanos);
    return startInterval(
        nowNanos,
        Math.clamp(
            checkpointLatency.toNanos() / RECOVERY_LATENCY_DIVISOR,
            Math.min(intervalNanos / RECOVERY_INTERVAL_DIVISOR, MAX_RECOVERY_INTERVAL.toNanos()),
            intervalNanos));
  }

  /** Starts the next interval, and returns its length. */
  Duration recordTrigger(long nowNanos) {
    hasTriggeredCaughtUp = isCaughtUp();
    return startInterval(
        nowNanos,
        hasTriggeredCaughtUp ? intervalNanos : Math.min(intervalNanos, 2 * currentIntervalNanos));
  }

  void recordIntake(int workerIndex, Report.IntakeChanged intake) {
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

  boolean isDue(long checkpoint, long nowNanos) {
    return nowNanos - dueNanos >= 0
        || requestedCheckpoint >= checkpoint
        || finishedWorkers.cardinality() == workerCount
        || (!hasTriggeredCaughtUp && isCaughtUp());
  }

  private Duration startInterval(long nowNanos, long lengthNanos) {
    currentIntervalNanos = lengthNanos;
    dueNanos = nowNanos + lengthNanos;
    return Duration.ofNanos(lengthNanos);
  }
}
