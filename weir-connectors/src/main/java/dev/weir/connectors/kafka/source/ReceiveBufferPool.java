package dev.weir.connectors.kafka.source;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Reuses direct buffers for large responses, so that the kernel writes into them with no copy by
 * the JDK and no allocation. Only the fetcher thread uses it.
 *
 * <p>Invariant: the pools of a process hold at most {@link InputMemory#maxBatchBytes} of direct
 * buffers, and as much of heap buffers. A response that gets neither stays in its socket.
 */
final class ReceiveBufferPool implements MemoryPool {
  private static final int MIN_POOLED_BYTES = 128 << 10;

  private final InputMemory memory;
  private final int maxBufferBytes;
  private final List<ByteBuffer> freeBuffers = new ArrayList<>();
  private @Nullable Arena arena;
  private long directBytes;
  private long heapBytes;
  private int refusedBytes;

  ReceiveBufferPool(InputMemory memory, int maxBufferBytes) {
    this.memory = memory;
    this.maxBufferBytes = maxBufferBytes;
  }

  /** Returns the size of a response that waits for memory, or 0. */
  int getRefusedBytes() {
    return refusedBytes;
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed in close().
  public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes < MIN_POOLED_BYTES) {
      return ByteBuffer.allocate(sizeBytes);
    }
    for (int index = freeBuffers.size() - 1; index >= 0; index--) {
      if (freeBuffers.get(index).capacity() >= sizeBytes) {
        return freeBuffers.remove(index).clear().limit(sizeBytes);
      }
    }
    int capacityBytes = Math.min(maxBufferBytes, 2 * Integer.highestOneBit(sizeBytes));
    if (sizeBytes <= maxBufferBytes && tryReserve(memory.directReceiveBytes, capacityBytes)) {
      directBytes += capacityBytes;
      if (arena == null) {
        arena = Arena.ofConfined();
      }
      return arena.allocate(capacityBytes).asByteBuffer().limit(sizeBytes);
    }
    if (tryReserve(memory.heapReceiveBytes, sizeBytes)) {
      heapBytes += sizeBytes;
      return ByteBuffer.allocate(sizeBytes);
    }
    refusedBytes = Math.max(refusedBytes, sizeBytes);
    return null;
  }

  /**
   * Frees all buffers at once, so that restarts leave no native memory to the garbage collector.
   */
  void close() {
    if (arena != null) {
      arena.close();
    }
    memory.directReceiveBytes.addAndGet(-directBytes);
    memory.heapReceiveBytes.addAndGet(-heapBytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      freeBuffers.add(buffer);
    } else if (buffer.capacity() >= MIN_POOLED_BYTES) {
      heapBytes -= buffer.capacity();
      memory.heapReceiveBytes.addAndGet(-buffer.capacity());
    }
  }

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  /** The library calls this before each poll, and retries the refused responses if it is false. */
  @Override
  public boolean isOutOfMemory() {
    if (refusedBytes > 0 && memory.heapReceiveBytes.get() + refusedBytes <= memory.maxBatchBytes) {
      refusedBytes = 0;
    }
    return refusedBytes > 0;
  }

  private boolean tryReserve(AtomicLong totalBytes, int sizeBytes) {
    long limitBytes = (long) memory.maxBatchBytes - sizeBytes;
    return totalBytes.getAndUpdate(bytes -> bytes <= limitBytes ? bytes + sizeBytes : bytes)
        <= limitBytes;
  }
}
