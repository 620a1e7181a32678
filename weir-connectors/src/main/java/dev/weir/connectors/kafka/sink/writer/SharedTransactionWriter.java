package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import java.io.IOException;

/** Writes a worker's shards to a transaction that the primary worker has begun. */
public record SharedTransactionWriter(BatchSender sender, TransactionHandle transaction)
    implements ShardWriter {
  @Override
  public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
    sender.writeChunks(transaction, shard, chunks);
  }

  @Override
  public int getMaxConcurrency() {
    return BatchSender.MAX_CONCURRENCY;
  }

  @Override
  public void close() {
    sender.close();
  }
}
