package dev.weir.api.sink;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** The publication of one checkpoint. Nothing is visible before {@link #commitTransaction}. */
public interface SinkTransaction extends ShardWriter {
  /**
   * Returns the argument of {@link Sink#openWriter} if other workers can write shards of this
   * transaction.
   */
  default Optional<byte[]> getSharedHandle() {
    return Optional.empty();
  }

  /**
   * Returns the time after which the sink aborts a transaction, if there is one. While a job is
   * behind, the engine lengthens the checkpoint interval to at most a thirtieth of it.
   */
  default Optional<Duration> findTimeout() {
    return Optional.empty();
  }

  /**
   * Exposes all rows and the commit record, durably and atomically. It is called after every shard
   * was written.
   */
  void commitTransaction() throws IOException;
}
