package dev.weir.runtime.exchange;

import java.time.Duration;

/**
 * Bounds one channel's unprocessed bytes by time. The window holds what drains in {@link
 * #TARGET_NANOS} more than an empty channel's round trip. It is the lower of two estimates
 * (journal/alignment.md):
 *
 * <ul>
 *   <li>The delay limit follows from how long the bytes ahead of a timed batch took to be
 *       processed, socket buffers and the receiver's queue included. It bounds a standing queue.
 *   <li>The rate limit follows from what the channel has recently carried. It leaves no unused
 *       credit that would flood a receiver or link which suddenly slows down.
 * </ul>
 *
 * <p>A channel that stays below a quarter of its window needs no credit message at all, and so
 * measures nothing. If many such channels overload a receiver, it sends them congestion signals,
 * and their windows start again from the minimum.
 */
final class CreditWindow {
  private static final long TARGET_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(400).toNanos();
  private static final int MIN_BYTES = 64;
  private static final int INITIAL_BYTES = 8 << 10;
  static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_GROWTH_FACTOR = 4;
  private static final int ROUND_TRIP_SMOOTHING = 4;

  private final int maxBytes;
  private final long targetNanos;
  private int windowBytes = INITIAL_BYTES;
  private long sentByteCount;
  private long requestedByteCount;
  private long processedByteCount;
  private long roundTripNanos = MAX_ROUND_TRIP_NANOS;

  /** The bytes before this count take no room in the window, though no credit covers them. */
  private long exemptByteCount;

  // One batch at a time is timed.
  private long probeSentByteCount;
  private long probeInFlightBytes;
  private long probeSendNanos;

  // The rate is measured over one window or one drain time, whichever ends first.
  private long rateLimitBytes = INITIAL_BYTES;
  private long sampleStartByteCount;
  private long sampleStartNanos;

  /** A large job adds {@code extraQueueTime} to the target, see {@link Exchange}. */
  CreditWindow(int maxBytes, Duration extraQueueTime) {
    targetNanos = TARGET_NANOS + extraQueueTime.toNanos();
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the size at which a batch is sent. It also bounds what a barrier flushes without
   * credit.
   */
  int getBatchBytes() {
    return Math.min(windowBytes / 4, MAX_BATCH_BYTES);
  }

  long getSentByteCount() {
    return sentByteCount;
  }

  /** Returns whether the sender must wait. If so, a credit is on its way. */
  boolean isExhausted() {
    return countChargedBytes() > windowBytes && requestedByteCount > processedByteCount;
  }

  /**
   * Returns whether the sender has exceeded the window by half, and so should take shorter steps.
   */
  boolean isOverdrawn() {
    return countChargedBytes() > windowBytes + windowBytes / 2;
  }

  /** Returns whether no further batch may be sent, because the receiver's heap is at risk. */
  boolean isFull() {
    return isExhausted() && sentByteCount - processedByteCount > 2L * maxBytes;
  }

  /** Accounts for a batch, and returns whether it must request credit. */
  boolean recordBatch(int byteCount, long nowNanos) {
    if (sentByteCount == 0) sampleStartNanos = nowNanos;
    sentByteCount += byteCount;
    long inFlightBytes = sentByteCount - processedByteCount;
    if (sentByteCount - requestedByteCount < windowBytes / 4 && inFlightBytes <= windowBytes / 2)
      return false;
    requestedByteCount = sentByteCount;
    if (probeSentByteCount <= processedByteCount) {
      probeSentByteCount = sentByteCount;
      probeInFlightBytes = inFlightBytes;
      probeSendNanos = nowNanos;
    }
    return true;
  }

  void recordCredit(ExchangeMessage.Credit credit, long nowNanos) {
    updateWindow(credit, nowNanos);
    // Bytes that requested no credit can exceed a window that has shrunk since. The next record
    // would then stop the sender for a round trip, on each of its channels in turn.
    if (requestedByteCount == processedByteCount && countChargedBytes() > windowBytes / 2)
      exemptByteCount = sentByteCount;
  }

  private long countChargedBytes() {
    return sentByteCount - Math.max(processedByteCount, exemptByteCount);
  }

  private void updateWindow(ExchangeMessage.Credit credit, long nowNanos) {
    if (credit.isCongestionSignal()) {
      if (probeSentByteCount <= processedByteCount) windowBytes = MIN_BYTES;
      return;
    }
    processedByteCount = credit.processedByteCount();
    if (processedByteCount != probeSentByteCount) return;
    long drainNanos = Math.max(1, nowNanos - probeSendNanos);
    updateRoundTrip(credit, drainNanos);
    // Credit returns in quarters of the window, so a round trip uses only three quarters of it.
    long budgetNanos = targetNanos + roundTripNanos + roundTripNanos / 3;
    updateRateLimit(budgetNanos, nowNanos);
    long delayLimitBytes = computeDelayLimit(budgetNanos, drainNanos);
    // Another channel may have caused the alignment, so one held batch at most halves the window.
    if (credit.wasHeld()) delayLimitBytes = Math.max(delayLimitBytes, windowBytes / 2);
    windowBytes = Math.clamp(Math.min(delayLimitBytes, rateLimitBytes), MIN_BYTES, maxBytes);
  }

  /**
   * The estimate falls at once and rises gradually. A queue on the link counts as a longer round
   * trip, which {@link #MAX_ROUND_TRIP_NANOS} bounds.
   */
  private void updateRoundTrip(ExchangeMessage.Credit credit, long drainNanos) {
    long sampleNanos = Math.clamp(drainNanos - credit.residenceNanos(), 0, MAX_ROUND_TRIP_NANOS);
    if (sampleNanos < roundTripNanos) {
      roundTripNanos = sampleNanos;
    } else if (!credit.wasHeld()) {
      roundTripNanos += (sampleNanos - roundTripNanos) / ROUND_TRIP_SMOOTHING;
    }
  }

  /** The additive term moves channels that share a receiver toward equal windows. */
  private long computeDelayLimit(long budgetNanos, long drainNanos) {
    // With no queue, a sparse channel's window also grows, so that it needs few credits again.
    long drainedBytes =
        drainNanos - roundTripNanos < targetNanos / 2
            ? Math.max(probeInFlightBytes, Math.min(windowBytes, INITIAL_BYTES))
            : probeInFlightBytes;
    return Math.min(
        drainedBytes * budgetNanos / drainNanos + MIN_BYTES,
        (long) windowBytes * MAX_GROWTH_FACTOR);
  }

  private void updateRateLimit(long budgetNanos, long nowNanos) {
    long sampleBytes = processedByteCount - sampleStartByteCount;
    long sampleNanos = Math.max(1, nowNanos - sampleStartNanos);
    if (sampleBytes < windowBytes && sampleNanos < budgetNanos) return;
    // One pause of the sender at most halves the window.
    rateLimitBytes =
        Math.max(sampleBytes * budgetNanos / sampleNanos, Math.max(INITIAL_BYTES, windowBytes / 2));
    sampleStartByteCount = processedByteCount;
    sampleStartNanos = nowNanos;
  }
}
