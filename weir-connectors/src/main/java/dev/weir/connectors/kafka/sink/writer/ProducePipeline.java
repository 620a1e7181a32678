package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.PendingResponse;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Sends one transaction's batches to some partitions. A request carries one batch for each of a
 * broker's partitions, and several requests are in flight.
 *
 * <p>Invariants: sequence numbers start at 0, because the producer epoch is new. A batch keeps its
 * sequence number when it is sent again, and no more batches of a partition are unacknowledged than
 * a broker deduplicates, so a retry on any leader neither repeats nor reorders records.
 */
final class ProducePipeline {
  private static final short ACKS_ALL = -1;

  /** A broker handles one request of a connection while the next batch is encoded and sent. */
  private static final int MAX_UNACKNOWLEDGED_COUNT = 2;

  private final RetryingClient client;
  private final TransactionHandle transaction;
  private final Map<TopicPartition, PartitionQueue> queues = new LinkedHashMap<>();
  private final BatchSizeLimit sizeLimit;
  private final ArrayDeque<SentRequest> requests = new ArrayDeque<>();
  private final long startNanos = System.nanoTime();
  private final Map<Node, Long> waitNanosByBroker = new HashMap<>();
  private boolean isRetry;

  private record SentRequest(
      Node broker,
      PendingResponse<ProduceResponse> pending,
      int largestBatchBytes,
      long startNanos) {}

  /** The batches of one partition. */
  private final class PartitionQueue {
    final Shard shard;
    final BatchIterator batches;

    /** Sealed batches, oldest first. The first {@link #sentCount} are in flight. */
    final List<ByteBuffer> unacknowledgedBatches = new ArrayList<>();

    int sentCount;
    int sequence;
    long firstOffset = -1;
    boolean isAcknowledged;

    PartitionQueue(Shard shard, BatchIterator batches) {
      this.shard = shard;
      this.batches = batches;
    }

    void readBatches() throws IOException {
      // A broker that has no state for a producer accepts any sequence number, so it would accept
      // the second batch after refusing the first. The first batch therefore travels alone.
      int maxCount = isAcknowledged ? MAX_UNACKNOWLEDGED_COUNT : 1;
      while (unacknowledgedBatches.size() < maxCount) {
        ByteBuffer batch = batches.readBatch();
        if (batch == null) return;
        BatchFormat.sealBatch(batch, transaction.producer(), sequence, System.currentTimeMillis());
        sequence =
            DefaultRecordBatch.incrementSequence(sequence, BatchFormat.getRecordCount(batch));
        unacknowledgedBatches.add(batch);
      }
    }

    void recordAcknowledgement(long baseOffset) {
      if (!isAcknowledged) firstOffset = baseOffset;
      isAcknowledged = true;
      unacknowledgedBatches.removeFirst();
      sentCount--;
    }
  }

  ProducePipeline(
      RetryingClient client,
      TransactionHandle transaction,
      Map<Shard, ChunkIterator> chunksByShard,
      Compression compression,
      BatchSizeLimit sizeLimit) {
    this.sizeLimit = sizeLimit;
    sizeLimit.recordTransaction(transaction.producer());
    this.client = client;
    this.transaction = transaction;
    chunksByShard.forEach(
        (shard, chunks) -> {
          OutputTopic topic = transaction.getTopic(shard);
          queues.put(
              topic.getPartition(shard.index()),
              new PartitionQueue(
                  shard, new BatchIterator(chunks, topic, compression, sizeLimit::getLimitBytes)));
        });
  }

  /**
   * Returns the offset of each shard's first record, or -1, once all in-sync replicas have all
   * records.
   */
  Map<Shard, Long> writeChunks() throws IOException {
    while (true) {
      for (PartitionQueue queue : queues.values()) queue.readBatches();
      List<TopicPartition> partitions =
          listPartitions(queue -> !queue.unacknowledgedBatches.isEmpty());
      if (partitions.isEmpty()) break;
      try {
        client.executeWithRetries("write to " + partitions, this::awaitOldestRequest);
      } catch (IOException exception) {
        sizeLimit.recordFailedTransaction();
        throw exception;
      }
    }
    Map<Shard, Long> firstOffsets = new HashMap<>();
    queues.values().forEach(queue -> firstOffsets.put(queue.shard, queue.firstOffset));
    return firstOffsets;
  }

  /** Returns the broker for which this pipeline has waited for most of its time. */
  Optional<String> findSlowBroker() {
    long elapsedNanos = System.nanoTime() - startNanos;
    return waitNanosByBroker.entrySet().stream()
        .filter(wait -> wait.getValue() > elapsedNanos / 2)
        .findFirst()
        .map(Map.Entry::getKey)
        .map(broker -> "broker " + KafkaLocation.formatAddress(broker.host(), broker.port()));
  }

  /** Sends the unsent batches, and waits for the oldest request. */
  private ProduceResponse awaitOldestRequest() throws IOException {
    try {
      sendBatches();
      // A retry has had a response: the leaders' metadata, or an error code.
      if (isRetry) sizeLimit.recordResponse();
      isRetry = false;
      ProduceResponse response = awaitResponse(requests.remove());
      PartitionProduceResponse refusal = null;
      for (var topic : response.data().responses()) {
        for (PartitionProduceResponse result : topic.partitionResponses()) {
          if (result.errorCode() == Errors.NONE.code()) {
            getQueue(new TopicPartition(topic.name(), result.index()))
                .recordAcknowledgement(result.baseOffset());
          } else {
            refusal = result;
          }
        }
      }
      if (refusal != null) KafkaErrors.checkErrorCode(refusal.errorCode(), refusal.errorMessage());
      return response;
    } catch (IOException | KafkaException exception) {
      // The next attempt sends all unacknowledged batches again.
      isRetry = true;
      requests.clear();
      queues.values().forEach(queue -> queue.sentCount = 0);
      throw exception;
    }
  }

  private ProduceResponse awaitResponse(SentRequest request) throws IOException {
    boolean hasResponse = false;
    long waitStartNanos = System.nanoTime();
    try {
      ProduceResponse response = client.awaitResponse(request.pending());
      hasResponse = true;
      return response;
    } finally {
      waitNanosByBroker.merge(request.broker(), System.nanoTime() - waitStartNanos, Long::sum);
      sizeLimit.recordRequest(
          request.largestBatchBytes(),
          Duration.ofNanos(System.nanoTime() - request.startNanos()),
          hasResponse);
    }
  }

  private void sendBatches() throws IOException {
    while (true) {
      List<TopicPartition> partitions =
          listPartitions(queue -> queue.sentCount < queue.unacknowledgedBatches.size());
      if (partitions.isEmpty()) return;
      client.groupByLeader(partitions).forEach(this::sendRequest);
    }
  }

  private void sendRequest(Node leader, List<TopicPartition> partitions) {
    Map<String, List<PartitionProduceData>> batchesByTopic = new LinkedHashMap<>();
    int largestBatchBytes = 0;
    for (TopicPartition partition : partitions) {
      PartitionQueue queue = getQueue(partition);
      ByteBuffer batch = queue.unacknowledgedBatches.get(queue.sentCount++);
      largestBatchBytes = Math.max(largestBatchBytes, batch.limit());
      batchesByTopic
          .computeIfAbsent(partition.topic(), _ -> new ArrayList<>())
          .add(
              new PartitionProduceData()
                  .setIndex(partition.partition())
                  .setRecords(BatchFormat.viewRecords(batch)));
    }
    ProduceRequestData request =
        new ProduceRequestData()
            .setTransactionalId(transaction.transactionalId())
            .setAcks(ACKS_ALL)
            .setTimeoutMs((int) RetryingClient.REQUEST_TIMEOUT.toMillis());
    batchesByTopic.forEach(
        (topic, batches) ->
            request
                .topicData()
                .add(new TopicProduceData().setName(topic).setPartitionData(batches)));
    PendingResponse<ProduceResponse> pending =
        client
            .getBrokerClient()
            .sendRequest(
                leader,
                ProduceRequest.builder(request, /* useTransactionV1Version= */ true),
                ProduceResponse.class,
                RetryingClient.REQUEST_TIMEOUT);
    requests.add(new SentRequest(leader, pending, largestBatchBytes, System.nanoTime()));
  }

  private List<TopicPartition> listPartitions(Predicate<PartitionQueue> filter) {
    return queues.keySet().stream().filter(partition -> filter.test(getQueue(partition))).toList();
  }

  private PartitionQueue getQueue(TopicPartition partition) {
    return Objects.requireNonNull(queues.get(partition));
  }
}
