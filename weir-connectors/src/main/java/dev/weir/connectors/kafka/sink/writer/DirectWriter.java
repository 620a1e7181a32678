package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.transaction.TransactionCoordinatorClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;

/** Sends whole batches without the stock producer. Other workers can write to its transactions. */
public final class DirectWriter implements TransactionalWriter {
  private final TransactionCoordinatorClient coordinator;
  private final Map<String, OutputTopic> topicsByStream;
  private final Compression compression;
  private final BatchSender sender;
  private final RetryingClient client;
  private volatile Map<TopicPartition, Node> leaders = Map.of();

  /** {@code coordinator} has a producer epoch that no transaction has used. */
  public DirectWriter(
      SinkSettings settings,
      RetryingClient client,
      TransactionCoordinatorClient coordinator,
      Map<String, OutputTopic> topicsByStream,
      BatchSizeLimit sizeLimit) {
    this.client = client;
    this.coordinator = coordinator;
    this.topicsByStream = topicsByStream;
    compression = settings.chooseCompression(client.getBrokerCount(), topicsByStream.values());
    sender = new BatchSender(settings, sizeLimit);
  }

  @Override
  public void beginTransaction(List<Shard> shards) throws IOException {
    TransactionHandle handle = getHandle();
    coordinator.addPartitions(
        shards.stream().map(shard -> handle.getTopic(shard).getPartition(shard.index())).toList());
    leaders = client.getKnownLeaders();
  }

  @Override
  public Map<Shard, Long> writeChunks(Map<Shard, ChunkIterator> chunksByShard) throws IOException {
    return sender.writeChunks(getHandle(), chunksByShard);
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
    return sender.getMaxGroupBytes(getHandle());
  }

  @Override
  public int getMaxConcurrency() {
    return BatchSender.MAX_CONCURRENCY;
  }

  @Override
  public Optional<byte[]> getSharedHandle() {
    return Optional.of(getHandle().encodeHandle());
  }

  @Override
  public void commitTransaction() throws IOException {
    coordinator.commitTransaction();
  }

  @Override
  public void advanceEpoch() throws IOException {
    coordinator.advanceEpoch();
  }

  @Override
  public void close() {
    sender.close();
  }

  private TransactionHandle getHandle() {
    return new TransactionHandle(
        coordinator.getTransactionalId(),
        coordinator.getProducer(),
        compression,
        topicsByStream,
        leaders);
  }
}
