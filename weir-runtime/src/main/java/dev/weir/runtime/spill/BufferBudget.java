package dev.weir.runtime.spill;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides one job's heap limit on a worker among the buffers of its tasks: one for each output
 * stream, shuffle and combiner. Thread-safe.
 */
public final class BufferBudget {
  private static final int MIN_SHARE_BYTES = 1 << 10;
  private static final int BLOCKS_PER_SHARE = 8;
  private static final int MAX_BLOCK_BYTES = 4 << 20;

  private final AtomicInteger bufferCount = new AtomicInteger();
  private volatile long limitBytes;

  public BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public void setLimitBytes(long byteCount) {
    limitBytes = byteCount;
  }

  public void registerBuffer() {
    bufferCount.incrementAndGet();
  }

  /** Returns the size that a buffer may always have. The shares add up to half of the limit. */
  public long getShareBytes() {
    return Math.max(MIN_SHARE_BYTES, limitBytes / 2 / Math.max(1, bufferCount.get()));
  }

  /** Returns the unit in which a buffer is accounted for, spilled and read back. */
  public int getBlockBytes() {
    return (int) Math.min(getShareBytes() / BLOCKS_PER_SHARE, MAX_BLOCK_BYTES);
  }
}
