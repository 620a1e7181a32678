package dev.weir.api.sink;

import java.io.IOException;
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
   * Tells how many rows the writers of {@code shard} have written, before the commit. A sink whose
   * server may lose accepted rows fails the commit unless they are all there.
   */
  default void expectRows(Shard shard, long rowCount) {}

  /**
   * Exposes all rows and the commit record, durably and atomically. It is called after every shard
   * was written.
   */
  void commitTransaction() throws IOException;
}
