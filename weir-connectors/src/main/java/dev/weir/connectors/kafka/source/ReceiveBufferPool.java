package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Reuses direct buffers for large responses, so that the kernel writes into them with no copy by
 * the JDK and no allocation. It holds at most one for each concurrent response. Single-threaded.
 */
final class ReceiveBufferPool implements MemoryPool {
  private static final int MIN_POOLED_BYTES = 128 << 10;

  private final int bufferBytes;
  private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  ReceiveBufferPool(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  @Override
  public ByteBuffer tryAllocate(int sizeBytes) {
    if (sizeBytes < MIN_POOLED_BYTES || sizeBytes > bufferBytes) {
      return ByteBuffer.allocate(sizeBytes);
    }
    ByteBuffer buffer =
        freeBuffers.isEmpty() ? ByteBuffer.allocateDirect(bufferBytes) : freeBuffers.pop();
    return buffer.clear().limit(sizeBytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      freeBuffers.push(buffer);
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
