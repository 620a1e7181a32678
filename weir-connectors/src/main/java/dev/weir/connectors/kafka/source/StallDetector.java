package dev.weir.connectors.kafka.source;

import java.util.HashMap;
import java.util.Map;

/** Decides when a consumer that does not return the available records counts as stalled. */
final class StallDetector {
  static final long MIN_TIMEOUT_MILLIS = 15_000;
  private static final int NO_PARTITION = -1;

  /** One paused partition keeps the whole response in memory. */
  private static final int MAX_FETCH_BYTES = 1 << 20;

  /** When a probe first found records that the consumer has not returned. */
  private final Map<Integer, Long> startMillisByPartition = new HashMap<>();

  /** Doubles until {@link #stalledPartition} gets records, so that a slow fetch can complete. */
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  private int stalledPartition = NO_PARTITION;

  /** Records that {@code partition} has unfetched records, and returns whether they are overdue. */
  boolean detectStall(int partition, long nowMillis) {
    if (nowMillis - startMillisByPartition.computeIfAbsent(partition, _ -> nowMillis)
        < timeoutMillis) {
      return false;
    }
    stalledPartition = partition;
    timeoutMillis *= 2;
    return true;
  }

  /** Returns the timeout of the next consumer's requests, which includes their responses. */
  int computeRequestTimeoutMillis() {
    return Math.clamp(timeoutMillis * 2 / 3, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the size of the next consumer's fetches. It shrinks with each stall, because a broker
   * sends no record of a response that exceeds the rest of a quota.
   */
  int computeFetchBytes() {
    long factor = Math.min(32, timeoutMillis / MIN_TIMEOUT_MILLIS);
    return (int) (MAX_FETCH_BYTES / factor / factor);
  }

  /** Stops the timeout of a partition that has no records to wait for. */
  void resetPartition(int partition) {
    startMillisByPartition.remove(partition);
  }

  void recordFetch(int partition) {
    if (partition == stalledPartition) timeoutMillis = MIN_TIMEOUT_MILLIS;
  }
}
