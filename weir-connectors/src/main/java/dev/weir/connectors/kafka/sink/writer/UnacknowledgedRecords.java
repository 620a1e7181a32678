package dev.weir.connectors.kafka.sink.writer;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.Callback;

/**
 * Bounds the records that the stock producer holds, and detects when it makes no progress. Its own
 * {@code buffer.memory} counts neither a record's objects nor its uncompressed size. Thread-safe.
 */
final class UnacknowledgedRecords {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_BYTES = 4 << 20;

  /** An estimate of the future and the callbacks of one record. */
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private final Semaphore availableBytes = new Semaphore(MAX_BYTES, /* fair= */ true);
  private final Duration progressTimeout;
  private volatile long lastProgressNanos = System.nanoTime();

  UnacknowledgedRecords(int timeoutFactor) {
    progressTimeout = PROGRESS_TIMEOUT.multipliedBy(timeoutFactor);
  }

  /** Waits until a record fits, and returns the callback with which it must be sent. */
  Callback reserveRecord(int recordBytes, Callback callback) throws InterruptedException {
    int byteCount = Math.min(recordBytes + RECORD_OVERHEAD_BYTES, MAX_BYTES);
    availableBytes.acquire(byteCount);
    return (metadata, failure) -> {
      callback.onCompletion(metadata, failure);
      lastProgressNanos = System.nanoTime();
      availableBytes.release(byteCount);
    };
  }

  /**
   * Runs {@code call} until no record has completed for {@link #progressTimeout}. The producer's
   * own timeouts use the wall clock, and stall while that clock is set back.
   *
   * @param throttleMillis the time for which a quota delays the producer, which does not count
   */
  <R> R callWithTimeout(Callable<R> call, LongSupplier throttleMillis)
      throws ExecutionException, InterruptedException, TimeoutException {
    lastProgressNanos = System.nanoTime();
    FutureTask<R> task = new FutureTask<>(call);
    Thread.startVirtualThread(task);
    long maxThrottleMillis = 0;
    try {
      while (true) {
        try {
          return task.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
          maxThrottleMillis = Math.max(maxThrottleMillis, throttleMillis.getAsLong());
          Duration idleTime = Duration.ofNanos(System.nanoTime() - lastProgressNanos);
          if (idleTime.minusMillis(maxThrottleMillis).compareTo(progressTimeout) >= 0) {
            throw new TimeoutException("no progress for %d s".formatted(idleTime.toSeconds()));
          }
        }
      }
    } finally {
      task.cancel(true);
    }
  }
}
