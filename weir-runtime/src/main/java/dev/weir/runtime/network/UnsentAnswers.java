package dev.weir.runtime.network;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the large answers that a worker's clients have yet to receive, because each takes direct
 * memory that the job's links need too. One answer always fits. Thread-safe.
 */
final class UnsentAnswers {
  /** The limit of connections covers an answer up to this size. */
  static final int MAX_SMALL_BYTES = 64 << 10;

  private final long limitBytes;
  private final AtomicLong unsentBytes = new AtomicLong();

  UnsentAnswers(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean tryReserveBytes(int byteCount) {
    long previousBytes = unsentBytes.getAndAdd(byteCount);
    if (previousBytes == 0 || previousBytes + byteCount <= limitBytes) return true;
    releaseBytes(byteCount);
    return false;
  }

  void releaseBytes(int byteCount) {
    unsentBytes.addAndGet(-byteCount);
  }
}
