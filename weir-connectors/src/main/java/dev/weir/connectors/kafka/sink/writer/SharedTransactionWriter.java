package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Writes a worker's shards to the transactions that the primary worker begins. */
public final class SharedTransactionWriter implements ShardWriter {
  private final BatchSender sender;
  private volatile TransactionHandle transaction;

  public SharedTransactionWriter(BatchSender sender, TransactionHandle transaction) {
    this.sender = sender;
    this.transaction = transaction;
  }

  @Override
  public boolean joinTransaction(byte[] sharedHandle) throws IOException {
    transaction = TransactionHandle.decodeHandle(sharedHandle);
    return true;
  }

  @Override
  public void writeShard(Shard shard, ChunkIterator chunks) throws IOException {
    writeShards(Map.of(shard, chunks));
  }

  @Override
  public void writeShards(Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    sender.writeChunks(transaction, chunksByShard);
  }

  @Override
  public OptionalLong countDeliveredBytes() {
    return OptionalLong.of(sender.countDeliveredBytes());
  }

  @Override
  public Optional<String> findSlowServer() {
    return sender.findSlowServer();
  }

  @Override
  public int getMaxGroupBytes() {
    return sender.getMaxGroupBytes(transaction);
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
