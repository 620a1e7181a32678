package dev.weir.state.snapshot;

import java.time.Duration;

/**
 * The bytes that the passing of time permits a worker to download. At the full rate, all that was
 * missing is local after {@link #REFILL_SECONDS}. A slow lookup or snapshot shows that the store,
 * the network or the CPU is saturated, and lowers the rate for a while. Not thread-safe. See
 * journal/cold-backfill.md.
 *
 * <p>Invariant: the rate is at least the full rate divided by {@link #YIELD_DIVISOR}.
 */
final class RefillRate {
  static final int REFILL_SECONDS = 300;
  static final int YIELD_DIVISOR = 8;

  /** Hundreds of workers may refill at once from a small store (journal/store-load.md). */
  private static final int MIN_BYTES_PER_SECOND = 128 << 10;

  /** Several times the latency of a store that is not saturated. */
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MAX_YIELD_NANOS = Duration.ofSeconds(5).toNanos();

  private long peakMissingBytes;
  private long updateNanos;
  private long yieldEndNanos;

  RefillRate(long nowNanos) {
    updateNanos = nowNanos;
    yieldEndNanos = nowNanos;
  }

  /** The rate follows the highest {@code missingBytes} since they were last 0. */
  void setMissingBytes(long missingBytes) {
    peakMissingBytes = missingBytes == 0 ? 0 : Math.max(peakMissingBytes, missingBytes);
  }

  /** Yields for twice the excess of a request that has just ended. Follows {@link #takeBytes}. */
  void recordLatency(long latencyNanos) {
    long endNanos =
        updateNanos + Math.min(2 * (latencyNanos - SLOW_REQUEST_NANOS), MAX_YIELD_NANOS);
    if (endNanos - yieldEndNanos > 0) yieldEndNanos = endNanos;
  }

  /** Returns the bytes that the time since the previous call permits. */
  long takeBytes(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - updateNanos);
    long yieldedNanos = Math.clamp(yieldEndNanos - updateNanos, 0, elapsedNanos);
    updateNanos += elapsedNanos;
    if (peakMissingBytes == 0) return 0;
    double nanos = (double) (elapsedNanos - yieldedNanos) + (double) yieldedNanos / YIELD_DIVISOR;
    return Math.round(nanos * computeBytesPerNano());
  }

  /** Returns the time in which the present rate permits {@code byteCount} bytes. */
  Duration computeDelay(long byteCount) {
    int divisor = yieldEndNanos - updateNanos > 0 ? YIELD_DIVISOR : 1;
    return Duration.ofNanos((long) Math.ceil((double) byteCount * divisor / computeBytesPerNano()));
  }

  private double computeBytesPerNano() {
    return Math.max((double) peakMissingBytes / REFILL_SECONDS, MIN_BYTES_PER_SECOND) / 1e9;
  }
}
