package dev.weir.connectors.kafka.sink;

import dev.weir.api.Durations;
import dev.weir.api.JobHaltedException;
import java.time.Duration;

/**
 * Halts a job whose checkpoint cannot be written within the transaction timeout, because each try
 * adds aborted rows to the brokers. It outlives the sessions of one sink. Thread-safe.
 */
final class TransactionTimeoutGuard {
  private static final int MAX_TIMEOUT_COUNT = 3;

  private long checkpoint = -1;
  private int timeoutCount;

  /** Records a failed transaction that was open for {@code writeTime} before any commit. */
  synchronized void recordFailure(long failedCheckpoint, Duration writeTime, Duration timeout) {
    if (writeTime.compareTo(timeout) < 0) return;
    timeoutCount = failedCheckpoint == checkpoint ? timeoutCount + 1 : 1;
    checkpoint = failedCheckpoint;
  }

  /** Throws if the checkpoint must not be tried again. A resumed job gets new tries. */
  synchronized void checkNextTry(long nextCheckpoint, long rowCount, Duration timeout) {
    if (nextCheckpoint != checkpoint || timeoutCount < MAX_TIMEOUT_COUNT) return;
    timeoutCount = 0;
    throw new JobHaltedException(
        ("Writing the %d rows of checkpoint %d has exceeded the transaction timeout of %s in %d"
                + " tries. Resume the job with a higher --kafka-transaction-timeout, and raise the"
                + " brokers' transaction.max.timeout.ms to at least that value.")
            .formatted(rowCount, checkpoint, Durations.formatDuration(timeout), MAX_TIMEOUT_COUNT));
  }
}
