package dev.weir.api.sink;

import java.io.IOException;

/** Writes chunks within one transaction. */
public interface ShardWriter extends AutoCloseable {
  /**
   * Writes all of the checkpoint's chunks of {@code shard}, in order, and returns when the sink has
   * accepted them.
   */
  void writeShard(Shard shard, ChunkIterator chunks) throws IOException;

  /** Returns how many threads may call {@link #writeShard} at once, for different shards. */
  default int getMaxConcurrency() {
    return 1;
  }

  /** Releases the writer's resources. */
  @Override
  default void close() {}
}
