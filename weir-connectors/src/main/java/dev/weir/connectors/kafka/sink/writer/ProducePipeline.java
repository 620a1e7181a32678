package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.internal.HeapBudget;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.Shard;
import dev.weir.connectors.kafka.AnyBrokerRequest;
import dev.weir.connectors.kafka.FencedBrokerCheck;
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
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction's batches to some partitions. A request carries one batch for each of a
 * broker's partitions, and several requests are in flight.
 *
 * <p>A broker reads no further request of a connection while one waits for the replicas. So most
 * batches are only <em>acknowledged</em> by the leader, and a later request that waits for the
 * replicas <em>confirms</em> them (model/produce.pml).
 *
 * <p>A leader verifies a partition's first batch with the transaction coordinator, and refuses it
 * if another writer's first batch arrives meanwhile. Only that batch is then sent again, without
 * waiting for the requests to other brokers.
 *
 * <p>Invariants: sequence numbers start at 0, because the producer epoch is new. A batch is kept
 * until it is confirmed, and has the same sequence number when it is sent again. No more batches of
 * a partition are unconfirmed than a broker deduplicates, so a retry on any leader neither repeats
 * nor reorders records.
 */
final class ProducePipeline {
  private static final short ACKS_ALL = -1;
  private static final short ACKS_LEADER = 1;

  /** A broker recognizes this many of a producer's latest batches. */
  private static final int DEDUPLICATED_COUNT = 5;

  /** A broker handles one request of a connection while the next batch is encoded and sent. */
  private static final int MAX_UNACKNOWLEDGED_COUNT = 2;

  /** The batches of all concurrent writes take at most a third of the limit of staged output. */
  private static final int MAX_UNCONFIRMED_COUNT =
      Math.clamp(
          HeapBudget.STAGED_OUTPUT.getLimitBytes()
              / (3L * BatchSender.MAX_CONCURRENCY * BatchIterator.MAX_BATCH_BYTES),
          MAX_UNACKNOWLEDGED_COUNT,
          DEDUPLICATED_COUNT);

  /** Beyond this, only the first unfinished partition encodes further batches. */
  private static final int MAX_HELD_BYTES = MAX_UNCONFIRMED_COUNT * BatchIterator.MAX_BATCH_BYTES;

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
      boolean awaitsReplicas,
      boolean hasOnlyFirstBatches,
      int largestBatchBytes,
      long startNanos) {}

  /** The batches of one partition. */
  private final class PartitionQueue {
    final Shard shard;
    final BatchIterator batches;

    /**
     * Sealed batches, oldest first. Of the first {@link #sentCount}, all but {@link
     * #acknowledgedCount} are in flight.
     */
    final List<ByteBuffer> unconfirmedBatches = new ArrayList<>();

    int sentCount;
    int acknowledgedCount;

    /** How many of the oldest batches were sent before a failure. */
    int repeatedCount;

    boolean hasReadLastBatch;
    int sequence;
    long firstOffset = -1;
    boolean isFirstConfirmed;

    PartitionQueue(Shard shard, BatchIterator batches) {
      this.shard = shard;
      this.batches = batches;
    }

    long countHeldBytes() {
      long byteCount = batches.countHeldBytes();
      for (ByteBuffer batch : unconfirmedBatches) byteCount += batch.capacity();
      return byteCount;
    }

    boolean isFinished() {
      return hasReadLastBatch && unconfirmedBatches.isEmpty();
    }

    boolean canReadBatch() {
      return !hasReadLastBatch
          && unconfirmedBatches.size()
              < Math.min(getWindowCount(), acknowledgedCount + MAX_UNACKNOWLEDGED_COUNT);
    }

    void readBatch() throws IOException {
      if (!canReadBatch()) return;
      ByteBuffer batch = batches.readBatch();
      hasReadLastBatch = !batches.hasBatch();
      if (batch == null) return;
      BatchFormat.sealBatch(batch, transaction.producer(), sequence, System.currentTimeMillis());
      sequence = DefaultRecordBatch.incrementSequence(sequence, BatchFormat.getRecordCount(batch));
      unconfirmedBatches.add(batch);
    }

    /**
     * A broker that has no state for a producer accepts any sequence number, so it would accept the
     * second batch after refusing or losing the first. The first batch therefore travels alone.
     */
    int getWindowCount() {
      return isFirstConfirmed ? MAX_UNCONFIRMED_COUNT : 1;
    }

    boolean canSendBatch() {
      return sentCount
          < Math.min(unconfirmedBatches.size(), acknowledgedCount + MAX_UNACKNOWLEDGED_COUNT);
    }

    /**
     * Returns whether the next batch to send must wait for the replicas. A repeated one does, so
     * that each successful request is progress and retries end.
     */
    boolean needsConfirmation() {
      return sentCount < repeatedCount
          || sentCount == getWindowCount() - 1
          || (hasReadLastBatch && sentCount == unconfirmedBatches.size() - 1);
    }

    void recordAcknowledgement(long baseOffset, boolean isConfirmation) {
      acknowledgedCount++;
      if (!isConfirmation) return;
      if (!isFirstConfirmed) firstOffset = baseOffset;
      isFirstConfirmed = true;
      unconfirmedBatches.subList(0, acknowledgedCount).clear();
      sentCount -= acknowledgedCount;
      repeatedCount = Math.max(0, repeatedCount - acknowledgedCount);
      acknowledgedCount = 0;
    }

    /** A new leader may lack the batches that its predecessor has acknowledged. */
    void recordFailure() {
      repeatedCount = Math.max(repeatedCount, sentCount);
      sentCount = 0;
      acknowledgedCount = 0;
    }
  }

  ProducePipeline(
      RetryingClient client,
      TransactionHandle transaction,
      Map<Shard, ChunkIterator> chunksByShard,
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
                  shard,
                  new BatchIterator(
                      chunks, topic, transaction.compression(), sizeLimit::getLimitBytes)));
        });
  }

  /**
   * Returns the offset of each shard's first record, or -1, once all in-sync replicas have all
   * records.
   */
  Map<Shard, Long> writeChunks() throws IOException {
    while (true) {
      readBatches();
      List<TopicPartition> partitions =
          listPartitions(queue -> !queue.unconfirmedBatches.isEmpty());
      if (partitions.isEmpty()) break;
      try {
        client.executeWithRetries("write to " + partitions, this::advanceRequests);
      } catch (IOException exception) {
        sizeLimit.recordFailedTransaction();
        throw exception;
      }
    }
    Map<Shard, Long> firstOffsets = new HashMap<>();
    queues.values().forEach(queue -> firstOffsets.put(queue.shard, queue.firstOffset));
    return firstOffsets;
  }

  private void readBatches() throws IOException {
    long heldBytes = countHeldBytes();
    boolean isFirstUnfinished = true;
    for (PartitionQueue queue : queues.values()) {
      if (!isFirstUnfinished && heldBytes >= MAX_HELD_BYTES) return;
      heldBytes -= queue.countHeldBytes();
      queue.readBatch();
      heldBytes += queue.countHeldBytes();
      isFirstUnfinished &= queue.isFinished();
    }
  }

  /** Returns whether {@link #readBatches} would encode a batch. */
  private boolean canReadBatches() {
    return queues.values().stream()
        .filter(queue -> !queue.isFinished())
        .limit(countHeldBytes() < MAX_HELD_BYTES ? queues.size() : 1)
        .anyMatch(PartitionQueue::canReadBatch);
  }

  private long countHeldBytes() {
    return queues.values().stream().mapToLong(PartitionQueue::countHeldBytes).sum();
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

  /**
   * Sends the unsent batches. Unless another can be encoded meanwhile, it waits for one request. It
   * returns whether it has waited.
   */
  private boolean advanceRequests() throws IOException {
    PartitionProduceResponse refusal;
    try {
      sendBatches();
      // A retry has had a response: the leaders' metadata, or an error code.
      if (isRetry) sizeLimit.recordResponse();
      isRetry = false;
      if (canReadBatches()) {
        client.getBrokerClient().pollNetwork(0);
        return false;
      }
      long waitStartNanos = System.nanoTime();
      SentRequest request = selectNextRequest();
      try {
        refusal = completeRequest(request);
      } finally {
        waitNanosByBroker.merge(request.broker(), System.nanoTime() - waitStartNanos, Long::sum);
      }
    } catch (IOException | KafkaException exception) {
      // The next attempt sends all unconfirmed batches again.
      isRetry = true;
      requests.clear();
      queues.values().forEach(PartitionQueue::recordFailure);
      throw exception;
    }
    if (refusal != null) KafkaErrors.checkErrorCode(refusal.errorCode(), refusal.errorMessage());
    return true;
  }

  /**
   * Returns the oldest request, unless one with only first batches is done earlier. No older
   * request has their partitions, so each partition's responses stay in order.
   */
  private SentRequest selectNextRequest() throws IOException {
    SentRequest oldest = requests.element();
    List<SentRequest> candidates =
        requests.stream()
            .filter(request -> request.equals(oldest) || request.hasOnlyFirstBatches())
            .toList();
    FencedBrokerCheck check = new FencedBrokerCheck(client.getBrokerClient(), oldest.broker());
    while (candidates.size() > 1 && !check.pollFenced()) {
      for (SentRequest request : candidates) {
        if (request.pending().isDone()) return request;
      }
      client.getBrokerClient().pollNetwork(AnyBrokerRequest.POLL_INTERVAL_MILLIS);
    }
    return oldest;
  }

  /** Returns a refusal after which only the refused first batches must be sent again. */
  private @Nullable PartitionProduceResponse completeRequest(SentRequest request)
      throws IOException {
    requests.remove(request);
    PartitionProduceResponse refusal = null;
    PartitionProduceResponse failure = null;
    for (var topic : awaitResponse(request).data().responses()) {
      for (PartitionProduceResponse result : topic.partitionResponses()) {
        PartitionQueue queue = getQueue(new TopicPartition(topic.name(), result.index()));
        if (result.errorCode() == Errors.NONE.code()) {
          queue.recordAcknowledgement(result.baseOffset(), request.awaitsReplicas());
        } else if (result.errorCode() == Errors.NOT_ENOUGH_REPLICAS.code()
            && !queue.isFirstConfirmed) {
          queue.sentCount = 0; // It was not appended, and no other batch is in flight.
          refusal = result;
        } else {
          failure = result;
        }
      }
    }
    if (failure != null) KafkaErrors.checkErrorCode(failure.errorCode(), failure.errorMessage());
    return refusal;
  }

  private ProduceResponse awaitResponse(SentRequest request) throws IOException {
    boolean hasResponse = false;
    try {
      ProduceResponse response = client.awaitResponse(request.pending());
      hasResponse = true;
      return response;
    } finally {
      sizeLimit.recordRequest(
          request.largestBatchBytes(),
          Duration.ofNanos(System.nanoTime() - request.startNanos()),
          hasResponse);
    }
  }

  private void sendBatches() throws IOException {
    while (true) {
      List<TopicPartition> partitions = listPartitions(PartitionQueue::canSendBatch);
      if (partitions.isEmpty()) return;
      client.groupByLeader(partitions).forEach(this::sendRequest);
    }
  }

  private void sendRequest(Node leader, List<TopicPartition> partitions) {
    Map<String, List<PartitionProduceData>> batchesByTopic = new LinkedHashMap<>();
    int largestBatchBytes = 0;
    boolean awaitsReplicas =
        partitions.stream().map(this::getQueue).anyMatch(PartitionQueue::needsConfirmation);
    for (TopicPartition partition : partitions) {
      PartitionQueue queue = getQueue(partition);
      ByteBuffer batch = queue.unconfirmedBatches.get(queue.sentCount++);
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
            .setAcks(awaitsReplicas ? ACKS_ALL : ACKS_LEADER)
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
    requests.add(
        new SentRequest(
            leader,
            pending,
            awaitsReplicas,
            partitions.stream().noneMatch(partition -> getQueue(partition).isFirstConfirmed),
            largestBatchBytes,
            System.nanoTime()));
  }

  private List<TopicPartition> listPartitions(Predicate<PartitionQueue> filter) {
    return queues.keySet().stream().filter(partition -> filter.test(getQueue(partition))).toList();
  }

  private PartitionQueue getQueue(TopicPartition partition) {
    return Objects.requireNonNull(queues.get(partition));
  }
}
