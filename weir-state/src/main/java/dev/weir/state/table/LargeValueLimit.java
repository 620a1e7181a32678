package dev.weir.state.table;

import dev.weir.api.internal.HeapBudget;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/**
 * Limits the heap that several tasks use at once for copies of large values. A value that exceeds
 * the limit is processed alone. Thread-safe.
 *
 * <p>Invariant: a permit is held only during a call that waits for no other permit.
 */
public final class LargeValueLimit {
  /** A value is on the heap as a block, as its compressed form, and in one further buffer. */
  private static final int VALUE_COPY_COUNT = 3;

  // All stores of the process share these.
  public static final LargeValueLimit SCANS = new LargeValueLimit();
  public static final LargeValueLimit PREFETCHES = new LargeValueLimit();
  public static final LargeValueLimit UPLOADS = new LargeValueLimit();

  /** For the whole tables that a planned switch downloads, or that a snapshot repairs. */
  public static final LargeValueLimit DOWNLOADS = new LargeValueLimit(1);

  private static final int MAX_UNLIMITED_BYTES = 64 << 10;

  private static final int PERMIT_BYTES = 1 << 10;

  /** An action whose copies of the value are garbage when it returns. */
  @FunctionalInterface
  public interface Action {
    void run() throws IOException;
  }

  private final int permitCount =
      Math.toIntExact(HeapBudget.SNAPSHOT_BUFFERS.getLimitBytes() / 2 / PERMIT_BYTES);

  private final Semaphore permits = new Semaphore(permitCount, /* fair= */ true);

  private final int copyCount;

  public LargeValueLimit() {
    this(VALUE_COPY_COUNT);
  }

  private LargeValueLimit(int copyCount) {
    this.copyCount = copyCount;
  }

  /** Runs {@code action} once there is heap for the copies of {@code valueBytes}. */
  public void runAction(long valueBytes, Action action) throws IOException {
    if (valueBytes <= MAX_UNLIMITED_BYTES) {
      action.run();
      return;
    }
    int count = (int) Math.min(permitCount, copyCount * valueBytes / PERMIT_BYTES);
    try {
      permits.acquire(count);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for valueBytes=" + valueBytes);
    }
    try {
      action.run();
    } finally {
      permits.release(count);
    }
  }
}
