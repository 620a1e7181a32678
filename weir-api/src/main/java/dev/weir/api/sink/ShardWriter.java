package dev.weir.api.sink;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Writes chunks within one transaction. */
public interface ShardWriter extends AutoCloseable {
  /**
   * Writes all of the checkpoint's chunks of {@code shard}, in order, and returns when the sink has
   * accepted them.
   */
  void writeShard(Shard shard, ChunkIterator chunks) throws IOException;

  /** Is like {@link #writeShard} for several shards, which may share requests. */
  default void writeShards(Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    for (Map.Entry<Shard, ChunkIterator> entry : chunksByShard.entrySet()) {
      writeShard(entry.getKey(), entry.getValue());
    }
  }

  /** Returns the total size up to which shards are passed to one call of {@link #writeShards}. */
  default int getMaxGroupBytes() {
    return 0;
  }

  /**
   * Returns about how many bytes this writer has delivered to its servers, if it knows. A worker
   * whose count grows slowly during a write is compared with others by {@link
   * Sink#checkReachable(List, int)}. Any thread may call it, and it must not block.
   */
  default OptionalLong countDeliveredBytes() {
    return OptionalLong.empty();
  }

  /**
   * Returns the server, such as "broker host:9092", for which the latest write has waited for most
   * of its time, if there is one. The job's status names it.
   */
  default Optional<String> findSlowServer() {
    return Optional.empty();
  }

  /** Returns how many threads may write at once, to different shards. */
  default int getMaxConcurrency() {
    return 1;
  }

  /**
   * Moves an idle writer of {@link Sink#openWriter} to a later transaction, so that it keeps its
   * connections. If it returns false, the engine closes the writer and opens another.
   */
  default boolean joinTransaction(byte[] sharedHandle) throws IOException {
    return false;
  }

  /** Releases the writer's resources. */
  @Override
  default void close() {}
}
