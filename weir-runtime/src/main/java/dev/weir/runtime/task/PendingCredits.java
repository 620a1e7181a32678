package dev.weir.runtime.task;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The credit requests that a task has reached while earlier records are deferred. A request is due
 * once no more of those remain than the task has recently processed in {@link #TARGET_DRAIN_NANOS}.
 * So a backlog stays at the source, where a barrier passes it. If a request waited for all of them,
 * the latency of one remote read would shrink the send window, and reads would hardly overlap.
 *
 * <p>Invariant: while no record is deferred, every request is due. So credit waits for nothing that
 * the next barrier does not wait for.
 */
final class PendingCredits {
  private static final long TARGET_DRAIN_NANOS = Duration.ofSeconds(1).toNanos();

  /** So few reads run in parallel, and must not throttle the records of cached keys. */
  private static final int MAX_IGNORED_COUNT = 8;

  /** For each request, the count of all records that were deferred before it. */
  private final Queue<Long> requestEndCounts = new ArrayDeque<>();

  private long processedCount;

  /** Like {@link #processedCount}, but with an exponential decay up to {@link #updateNanos}. */
  private double recentCount;

  private long updateNanos;

  PendingCredits(long nowNanos) {
    updateNanos = nowNanos;
  }

  /** Adds a request that follows the {@code deferredCount} records that wait at present. */
  void addRequest(int deferredCount) {
    requestEndCounts.add(processedCount + (deferredCount > MAX_IGNORED_COUNT ? deferredCount : 0));
  }

  /** Records that the task has processed {@code count} deferred records. */
  void countProcessedRecords(int count, long nowNanos) {
    processedCount += count;
    recentCount = computeRecentCount(nowNanos) + count;
    updateNanos = nowNanos;
  }

  /** Removes the oldest request if it is due, and returns whether it did. */
  boolean pollDueRequest(long nowNanos) {
    Long endCount = requestEndCounts.peek();
    if (endCount == null || endCount - processedCount > computeRecentCount(nowNanos)) return false;
    requestEndCounts.remove();
    return true;
  }

  private double computeRecentCount(long nowNanos) {
    // StrictMath, so that a simulation takes the same steps on each machine.
    return recentCount * StrictMath.exp((double) (updateNanos - nowNanos) / TARGET_DRAIN_NANOS);
  }
}
