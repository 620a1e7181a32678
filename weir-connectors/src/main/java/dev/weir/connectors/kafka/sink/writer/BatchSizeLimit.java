package dev.weir.connectors.kafka.sink.writer;

import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the size of batches to the link, because a proxy's buffer can hide the progress of a
 * request from its timeout. A batch that was sent cannot be split, so the limit outlives
 * transactions and sessions. Thread-safe.
 */
public final class BatchSizeLimit {
  private static final int MIN_BYTES = 16 << 10;
  private static final Duration SLOW_REQUEST_TIME = RetryingClient.REQUEST_TIMEOUT.dividedBy(2);
  private static final Duration FAST_REQUEST_TIME = RetryingClient.REQUEST_TIMEOUT.dividedBy(10);

  private int limitBytes = BatchIterator.MAX_BATCH_BYTES;

  private @Nullable ProducerIdentity producer;

  /** The transactions, the current one included, in which the limit must not rise. */
  private int heldTransactionCount;

  private boolean hasTimeout;
  private boolean hasResponseAfterTimeout;
  private boolean hasFailedAfterTimeout;

  /** Whether the previous transaction failed after a timeout. */
  private boolean isRepetition;

  /** Each transaction has its own producer epoch. */
  synchronized void recordTransaction(ProducerIdentity transactionProducer) {
    if (transactionProducer.equals(producer)) return;
    producer = transactionProducer;
    isRepetition = hasFailedAfterTimeout;
    hasTimeout = false;
    hasResponseAfterTimeout = false;
    hasFailedAfterTimeout = false;
    if (heldTransactionCount > 0) heldTransactionCount--;
  }

  /** Records that a broker has answered a write or a metadata request. */
  synchronized void recordResponse() {
    hasResponseAfterTimeout = hasTimeout;
  }

  /**
   * After a timeout, keeps the minimum until the repetition of this transaction has ended. If no
   * response followed the timeout, the cause may be an outage, so the first repetition may raise
   * the limit.
   */
  synchronized void recordFailedTransaction() {
    if (!hasTimeout) return;
    limitBytes = MIN_BYTES;
    hasFailedAfterTimeout = true;
    if (hasResponseAfterTimeout || isRepetition) heldTransactionCount = 2;
  }

  /** Returns whether a transaction, which need not be recorded yet, must keep the minimum. */
  synchronized boolean isHeldAtMinimum(ProducerIdentity transactionProducer) {
    return heldTransactionCount > (transactionProducer.equals(producer) ? 0 : 1);
  }

  synchronized int getLimitBytes() {
    return limitBytes;
  }

  /**
   * Lowers the limit after a slow request, and raises it after a fast one that was not far below
   * it. A timeout does not show how slow the link is, so the limit then starts at its minimum.
   */
  synchronized void recordRequest(int largestBatchBytes, Duration duration, boolean hasResponse) {
    if (hasResponse) recordResponse();
    if (duration.compareTo(SLOW_REQUEST_TIME) > 0 && !hasResponse) hasTimeout = true;
    if (duration.compareTo(SLOW_REQUEST_TIME) > 0 && largestBatchBytes > MIN_BYTES) {
      limitBytes =
          hasResponse ? Math.clamp(largestBatchBytes / 4, MIN_BYTES, limitBytes) : MIN_BYTES;
    } else if (hasResponse
        && heldTransactionCount == 0
        && duration.compareTo(FAST_REQUEST_TIME) < 0
        && largestBatchBytes >= limitBytes / 4) {
      limitBytes = Math.min(2 * limitBytes, BatchIterator.MAX_BATCH_BYTES);
    }
  }
}
