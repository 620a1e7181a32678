package dev.weir.runtime.exchange;

import java.time.Duration;

/**
 * Bounds one channel's unprocessed bytes by time. The sender measures how long the bytes ahead of a
 * batch take to be processed, socket buffers and the receiver's queue included, and sizes the
 * window so that they take {@link #TARGET_NANOS} more than an empty channel's round trip.
 *
 * <p>A channel that stays below half its window needs no credit message at all.
 */
final class CreditWindow {
  private static final long TARGET_NANOS = Duration.ofMillis(150).toNanos();
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(400).toNanos();
  private static final int MIN_BYTES = 64;
  private static final int INITIAL_BYTES = 8 << 10;
  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_GROWTH_FACTOR = 4;
  private static final int COALESCING_DELAYS_PER_WINDOW = 4;

  private final int maxBytes;
  private final long targetNanos;
  private int windowBytes = INITIAL_BYTES;
  private long sentByteCount;
  private long requestedByteCount;
  private long processedByteCount;
  private long roundTripNanos = MAX_ROUND_TRIP_NANOS;

  // One batch at a time is timed.
  private long probeSentByteCount;
  private long probeInFlightBytes;
  private long probeSendNanos;

  /** A batch and its credit each wait for up to {@code coalescingDelay} in an outbox. */
  CreditWindow(int maxBytes, Duration coalescingDelay) {
    targetNanos = TARGET_NANOS + COALESCING_DELAYS_PER_WINDOW * coalescingDelay.toNanos();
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
    return sentByteCount - processedByteCount > windowBytes
        && requestedByteCount > processedByteCount;
  }

  /** Accounts for a batch, and returns whether it must request credit. */
  boolean recordBatch(int byteCount, long nowNanos) {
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
    processedByteCount = credit.processedByteCount();
    if (processedByteCount != probeSentByteCount || credit.wasHeld()) return;
    long drainNanos = Math.max(1, nowNanos - probeSendNanos);
    roundTripNanos = Math.min(roundTripNanos, drainNanos);
    // The additive term moves channels that share a receiver toward equal windows.
    long measuredBytes =
        probeInFlightBytes * (targetNanos + roundTripNanos) / drainNanos + MIN_BYTES;
    windowBytes =
        (int) Math.min(measuredBytes, Math.min(maxBytes, (long) windowBytes * MAX_GROWTH_FACTOR));
  }
}
