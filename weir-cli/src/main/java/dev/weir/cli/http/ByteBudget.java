package dev.weir.cli.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.javalin.http.HttpResponseException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the bytes that concurrent requests hold. Admits them in the order of their arrival. */
final class ByteBudget {
  private static final int BYTES_PER_PERMIT = 1024;

  /** Bytes of a budget. Must be released exactly once. */
  @FunctionalInterface
  interface Reservation {
    void releaseBytes();
  }

  private final int capacity;
  private final Semaphore permits;
  private final Duration timeout;

  ByteBudget(long capacityBytes, Duration timeout) {
    this.capacity = Math.clamp(capacityBytes / BYTES_PER_PERMIT, 1, Integer.MAX_VALUE);
    this.permits = new Semaphore(capacity, /* fair= */ true);
    this.timeout = timeout;
  }

  boolean hasWaitingRequests() {
    return permits.hasQueuedThreads();
  }

  /** Blocks for at most the timeout. A {@code byteCount} above the capacity takes all of it. */
  Reservation reserveBytes(long byteCount) throws InterruptedException {
    int permitCount = Math.clamp(Math.ceilDiv(byteCount, BYTES_PER_PERMIT), 1, capacity);
    if (permits.tryAcquire(permitCount, timeout.toNanos(), NANOSECONDS))
      return () -> permits.release(permitCount);
    // This is no refusal, because the leader has not looked for an earlier attempt of the request.
    throw new HttpResponseException(
        HttpStatuses.TOO_MANY_REQUESTS,
        ("Other requests with jars or job files have occupied the coordinator's memory for %d s."
                + " Repeat the request when they have ended, or raise -Xmx in WEIR_JAVA_OPTIONS"
                + " for the coordinators.")
            .formatted(timeout.toSeconds()));
  }
}
