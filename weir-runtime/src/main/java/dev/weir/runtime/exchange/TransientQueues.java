package dev.weir.runtime.exchange;

import java.time.Duration;
import java.util.Arrays;

/**
 * Determines how much of the queue time at a worker's receiving tasks is transient, like that of a
 * burst or a remote read. Such a queue drains without back pressure, so a smaller window would only
 * leave all other tasks idle (journal/transient-queues.md). Not thread-safe.
 *
 * <p>A task's <em>load</em> rises while a credit request is queued, and falls while none is. A peak
 * of the queue time ends when the load returns to 0. Queue time is transient while the load is near
 * the peaks that have recently ended on this worker.
 *
 * <p>Invariant: a task that stays busy for over half of the time has no transient queue time.
 */
final class TransientQueues {
  private static final long MAX_TRANSIENT_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long MAX_LOAD_NANOS = Duration.ofSeconds(6).toNanos();
  private static final Duration PEAK_DECAY_TIME = Duration.ofSeconds(20);

  /** Bursts coincide, so the next peak may be several times the recent ones. */
  private static final int PEAK_MARGIN = 3;

  private static final class TaskLoad {
    long loadNanos;

    /** The most by which a queue has exceeded the target time since {@link #loadNanos} was 0. */
    long peakNanos;

    long totalIdleNanos;
    long creditNanos;

    TaskLoad(long nowNanos) {
      creditNanos = nowNanos;
    }
  }

  private final DecayingMaximum endedPeakNanos = new DecayingMaximum(PEAK_DECAY_TIME);
  private final TaskLoad[] loads;
  private final long targetNanos;

  /** Applies before any peak has ended. It grows with the number of workers that a queue stops. */
  private final long minPeakNanos;

  TransientQueues(int taskCount, FlushPolicy policy, long nowNanos) {
    targetNanos = policy.getTargetQueueTime().toNanos();
    minPeakNanos = policy.getRoundTripDelay().toNanos();
    loads = new TaskLoad[taskCount];
    Arrays.setAll(loads, _ -> new TaskLoad(nowNanos));
  }

  /**
   * Records that the local task with {@code taskIndex} has reached a credit request that arrived at
   * {@code requestNanos}, and returns the transient part of its queue time.
   */
  long recordCredit(int taskIndex, long requestNanos, long nowNanos) {
    TaskLoad task = loads[taskIndex];
    long queueNanos = nowNanos - requestNanos;
    long idleNanos = Math.max(0, requestNanos - task.creditNanos);
    long busyNanos = nowNanos - task.creditNanos - idleNanos;
    task.creditNanos = nowNanos;
    task.totalIdleNanos += idleNanos;
    boolean hasPeakEnded = idleNanos >= task.loadNanos;
    boolean isRecent = idleNanos < PEAK_DECAY_TIME.toNanos();
    endedPeakNanos.addSample(hasPeakEnded && isRecent ? task.peakNanos : 0, nowNanos);
    task.loadNanos = Math.min(MAX_LOAD_NANOS, Math.max(0, task.loadNanos - idleNanos) + busyNanos);
    task.peakNanos = Math.max(hasPeakEnded ? 0 : task.peakNanos, queueNanos - targetNanos);

    // An attempt may begin with a backlog, so a task must first have been idle for that long.
    long assumedPeakNanos = Math.min(minPeakNanos, task.totalIdleNanos / (2 * PEAK_MARGIN));
    long limitNanos =
        Math.min(
            MAX_LOAD_NANOS / 2,
            PEAK_MARGIN * Math.max(assumedPeakNanos, endedPeakNanos.getValue()));
    // It falls gradually from the limit to twice the limit, so that the windows do not collapse.
    return Math.clamp(
        2 * limitNanos - task.loadNanos,
        0,
        Math.min(queueNanos, Math.min(limitNanos, MAX_TRANSIENT_NANOS)));
  }
}
