package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Sends the transactions of one session, one at a time. Creating it has fenced all earlier writers.
 * After any exception it is only closed.
 *
 * <p>Invariant: each transaction has its own producer epoch.
 */
public interface TransactionalWriter extends AutoCloseable {
  /** Begins a transaction that writes to exactly {@code shards}. */
  void beginTransaction(List<Shard> shards) throws IOException;

  /**
   * Writes all of the transaction's chunks of some shards, and returns the offset of each one's
   * first record, or -1 if there is none. Thread-safe for different shards.
   */
  Map<Shard, Long> writeChunks(Map<Shard, ChunkIterator> chunksByShard) throws IOException;

  /** Implements {@link ShardWriter#getMaxGroupBytes}. */
  int getMaxGroupBytes();

  /** Implements {@link ShardWriter#countDeliveredBytes}. */
  default OptionalLong countDeliveredBytes() {
    return OptionalLong.empty();
  }

  /** Implements {@link ShardWriter#findSlowServer}. */
  default Optional<String> findSlowServer() {
    return Optional.empty();
  }

  int getMaxConcurrency();

  /**
   * Returns the argument of {@link Sink#openWriter} for the open transaction, if it is supported.
   */
  Optional<byte[]> getSharedHandle();

  /** Returns when the coordinator has decided to commit, which precedes the partitions' markers. */
  void commitTransaction() throws IOException;

  /** Obtains the producer epoch of the next transaction. It follows each commit. */
  void advanceEpoch() throws IOException;

  /** Returns at once. The next session, or the broker's timeout, aborts an open transaction. */
  @Override
  void close();
}
