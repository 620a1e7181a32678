package dev.weir.connectors.kafka.source;

import java.util.ArrayDeque;
import java.util.Collections;

/**
 * Times the fetches of a reader without a backlog. Output becomes visible only at checkpoints, so
 * only the last fetch before a barrier affects the lag. Fetches are therefore rare early in an
 * interval, and one comes shortly before the expected barrier. Thread-safe. See
 * journal/kafka-reader.md.
 *
 * <p>Invariant: a fetch that follows a longer pause comes about halfway to the expected barrier, so
 * its records have as much time to be processed as they took to arrive. Only a reader that has
 * recently processed each fetch in half of {@link #LEAD_MILLIS} omits the fetch before the last.
 */
final class FetchSchedule {
  /** The time between fetches near a barrier, and while none is expected. */
  static final long INTERVAL_MILLIS = 200;

  /** Bounds the lag that an early barrier adds. */
  static final long MAX_INTERVAL_MILLIS = 3 * INTERVAL_MILLIS;

  /** The time for a fetch and for its records to pass the source task. */
  static final long LEAD_MILLIS = INTERVAL_MILLIS / 2;

  private static final int GAP_COUNT = 4;

  /** A fetch is omitted after this many punctual barriers without a backlog or a slow fetch. */
  private static final int STEADY_BARRIER_COUNT = 8;

  private final ArrayDeque<Long> barrierGapsMillis = new ArrayDeque<>();
  private boolean hasBarrier;
  private long barrierMillis;

  private long latestSendMillis;
  private int missingSteadyCount = STEADY_BARRIER_COUNT;

  synchronized void recordFetch(long nowMillis, boolean hasBacklog) {
    latestSendMillis = nowMillis;
    if (hasBacklog) missingSteadyCount = STEADY_BARRIER_COUNT;
  }

  /** Records that the task has read the last queued record of a partition. */
  synchronized void recordDrain(long nowMillis) {
    if (nowMillis - latestSendMillis > LEAD_MILLIS / 2) missingSteadyCount = STEADY_BARRIER_COUNT;
  }

  synchronized void recordBarrier(long nowMillis, boolean hasQueuedRecords) {
    boolean isPunctual =
        !barrierGapsMillis.isEmpty()
            && Math.abs(nowMillis - computeExpectedMillis()) <= LEAD_MILLIS / 2;
    missingSteadyCount =
        isPunctual && !hasQueuedRecords
            ? Math.max(0, missingSteadyCount - 1)
            : STEADY_BARRIER_COUNT;
    if (hasBarrier) barrierGapsMillis.add(nowMillis - barrierMillis);
    if (barrierGapsMillis.size() > GAP_COUNT) barrierGapsMillis.remove();
    hasBarrier = true;
    barrierMillis = nowMillis;
  }

  /** Returns the time of the fetch that follows one at {@code sendMillis}. */
  synchronized long computeDueMillis(long sendMillis) {
    if (barrierGapsMillis.isEmpty()) return sendMillis + INTERVAL_MILLIS;
    long expectedMillis = computeExpectedMillis();
    long lastFetchMillis = expectedMillis - LEAD_MILLIS;
    if (missingSteadyCount == 0
        && lastFetchMillis - sendMillis >= INTERVAL_MILLIS
        && lastFetchMillis - sendMillis <= MAX_INTERVAL_MILLIS) return lastFetchMillis;
    long pauseMillis =
        Math.clamp((expectedMillis - sendMillis) / 2, INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
    // Rounds to the nearest time that is a whole number of intervals from the last fetch.
    long latestMillis = sendMillis + pauseMillis + INTERVAL_MILLIS / 2;
    return latestMillis - Math.floorMod(latestMillis - lastFetchMillis, INTERVAL_MILLIS);
  }

  private long computeExpectedMillis() {
    return barrierMillis + Collections.min(barrierGapsMillis);
  }
}
