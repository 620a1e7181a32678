package dev.weir.connectors.kafka.source;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Reuses direct buffers for large responses, so that the kernel writes into them with no copy by
 * the JDK and no allocation. Only the fetcher thread uses it.
 */
final class ReceiveBufferPool implements MemoryPool {
  private static final int MIN_POOLED_BYTES = 128 << 10;

  private final int maxBufferBytes;
  private final List<ByteBuffer> freeBuffers = new ArrayList<>();
  private @Nullable Arena arena;

  ReceiveBufferPool(int maxBufferBytes) {
    this.maxBufferBytes = maxBufferBytes;
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed in close().
  public ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes < MIN_POOLED_BYTES || sizeBytes > maxBufferBytes) {
      return ByteBuffer.allocate(sizeBytes);
    }
    for (int index = freeBuffers.size() - 1; index >= 0; index--) {
      if (freeBuffers.get(index).capacity() >= sizeBytes) {
        return freeBuffers.remove(index).clear().limit(sizeBytes);
      }
    }
    if (arena == null) {
      arena = Arena.ofConfined();
    }
    int capacityBytes = Math.min(maxBufferBytes, 2 * Integer.highestOneBit(sizeBytes));
    return arena.allocate(capacityBytes).asByteBuffer().limit(sizeBytes);
  }

  /**
   * Frees all buffers at once, so that restarts leave no native memory to the garbage collector.
   */
  void close() {
    if (arena != null) {
      arena.close();
    }
  }

  @Override
  public void release(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      freeBuffers.add(buffer);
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

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}
