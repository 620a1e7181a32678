package dev.weir.connectors.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.memory.MemoryPool;
import org.jspecify.annotations.Nullable;

/** Lets each user of a {@link BrokerClient} receive into its own buffers. */
final class ReplaceableMemoryPool implements MemoryPool {
  private MemoryPool target = MemoryPool.NONE;

  /** Requires that no buffer of the previous pool is in use. */
  void setTarget(MemoryPool pool) {
    target = pool;
  }

  boolean hasTarget() {
    return !target.equals(MemoryPool.NONE);
  }

  @Override
  public @Nullable ByteBuffer tryAllocate(int sizeBytes) {
    return target.tryAllocate(sizeBytes);
  }

  @Override
  public void release(ByteBuffer buffer) {
    target.release(buffer);
  }

  @Override
  public long size() {
    return target.size();
  }

  @Override
  public long availableMemory() {
    return target.availableMemory();
  }

  @Override
  public boolean isOutOfMemory() {
    return target.isOutOfMemory();
  }
}
