package dev.weir.connectors.parquet;

import dev.weir.api.internal.HeapBudget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One buffer's part of {@link HeapBudget#FILE_BUFFERS}, which all sinks share. It never waits. One
 * thread uses an instance.
 *
 * <p>Invariant: a buffer exceeds an equal share of half of the limit only while all buffers
 * together are within that half.
 */
public final class BufferReservation implements AutoCloseable {
  private static final long SHARED_BYTES = HeapBudget.FILE_BUFFERS.getLimitBytes() / 2;
  private static final AtomicLong TOTAL_BYTES = new AtomicLong();
  private static final AtomicInteger BUFFER_COUNT = new AtomicInteger();

  private long reservedBytes;

  /** Records the buffer's size, and returns whether the caller must flush the buffer. */
  public boolean updateSize(long byteCount) {
    long totalBytes = TOTAL_BYTES.addAndGet(byteCount - reservedBytes);
    int bufferCount = BUFFER_COUNT.addAndGet(Long.signum(byteCount) - Long.signum(reservedBytes));
    reservedBytes = byteCount;
    return totalBytes > SHARED_BYTES && byteCount * bufferCount > SHARED_BYTES;
  }

  /** Records that the buffer is empty. It may be used again. */
  @Override
  public void close() {
    var _ = updateSize(0);
  }
}
