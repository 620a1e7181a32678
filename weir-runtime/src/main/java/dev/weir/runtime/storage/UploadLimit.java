package dev.weir.runtime.storage;

import java.io.InterruptedIOException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Limits the large uploads to one endpoint that run at once. Many that share a slow link would all
 * end late, and time out where buffers or a proxy hide their progress. Each success of a busy
 * endpoint raises the limit, and each timeout halves it. Thread-safe.
 */
final class UploadLimit {
  /** A smaller upload does not wait, so that a manifest or a probe passes a backlog. */
  static final int MIN_LIMITED_BYTES = 256 << 10;

  /** One upload may hang. */
  private static final int MIN_COUNT = 2;

  private static final int INITIAL_COUNT = 8;

  enum Outcome {
    /** The upload would have met its timeout with a fraction of its share of the link. */
    FAST,
    SLOW,
    TIMED_OUT,
    /** It has failed or was abandoned, which says nothing about the link. */
    UNKNOWN
  }

  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private final Condition hasRoom = lock.newCondition();
  private double maxCount = INITIAL_COUNT;
  private int runningCount;
  private int peakCount;

  /**
   * Blocks until the caller may upload, unless {@code isUrgent}. It must then call {@link
   * #endUpload}.
   */
  void beginUpload(boolean isUrgent) throws InterruptedIOException {
    lock.lock();
    try {
      while (!isUrgent && runningCount + 1 > maxCount) hasRoom.await();
      peakCount = Math.max(peakCount, ++runningCount);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for other uploads");
    } finally {
      lock.unlock();
    }
  }

  void endUpload(Outcome outcome) {
    lock.lock();
    try {
      maxCount =
          switch (outcome) {
            case FAST -> maxCount + 1;
            case SLOW -> maxCount + 1 / maxCount;
            case TIMED_OUT ->
                runningCount <= MIN_COUNT
                    ? maxCount
                    : Math.max(MIN_COUNT, Math.min(maxCount, runningCount) / 2);
            case UNKNOWN -> maxCount;
          };
      // A limit that was never approached says nothing about the link.
      maxCount = Math.min(maxCount, Math.max(INITIAL_COUNT, 2 * peakCount));
      runningCount--;
      hasRoom.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
