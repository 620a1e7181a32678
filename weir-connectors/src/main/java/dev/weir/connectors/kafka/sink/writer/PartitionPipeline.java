package dev.weir.connectors.kafka.sink.writer;

import dev.weir.api.sink.ChunkIterator;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.PendingResponse;
import dev.weir.connectors.kafka.sink.chunk.ChunkFormat;
import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Sends one transaction's batches to one partition, several at a time.
 *
 * <p>Invariants: sequence numbers start at 0, because the producer epoch is new. A batch keeps its
 * sequence number when it is sent again, and no more batches are unacknowledged than a broker
 * deduplicates, so a retry on any leader neither repeats nor reorders records.
 */
final class PartitionPipeline {
  private static final short ACKS_ALL = -1;

  private final RetryingClient client;
  private final TransactionHandle transaction;
  private final TopicPartition partition;
  private final String action;

  /** Sealed chunks, oldest first. */
  private final ArrayDeque<byte[]> unacknowledgedChunks = new ArrayDeque<>();

  /** The requests for a prefix of {@link #unacknowledgedChunks}. */
  private final ArrayDeque<PendingResponse<ProduceResponse>> requests = new ArrayDeque<>();

  PartitionPipeline(
      RetryingClient client, TransactionHandle transaction, TopicPartition partition) {
    this.client = client;
    this.transaction = transaction;
    this.partition = partition;
    action = "write to " + partition;
  }

  /** Returns the offset of the first record, or -1, once all in-sync replicas have all records. */
  long writeChunks(ChunkIterator chunks) throws IOException {
    long firstOffset = -1;
    int sequence = 0;
    // A broker that has no state for a producer accepts any sequence number, so it would accept the
    // second batch after refusing the first. The first batch therefore travels alone.
    int maxInFlightCount = 1;
    for (byte[] chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
      ChunkFormat.sealBatch(chunk, transaction.producer(), sequence, System.currentTimeMillis());
      sequence = DefaultRecordBatch.incrementSequence(sequence, ChunkFormat.getRecordCount(chunk));
      unacknowledgedChunks.add(chunk);
      if (unacknowledgedChunks.size() == maxInFlightCount) {
        long offset = client.executeWithRetries(action, this::awaitOldestBatch);
        if (firstOffset < 0) firstOffset = offset;
        maxInFlightCount = BrokerClient.MAX_IN_FLIGHT_REQUEST_COUNT;
      }
    }
    while (!unacknowledgedChunks.isEmpty()) {
      long offset = client.executeWithRetries(action, this::awaitOldestBatch);
      if (firstOffset < 0) firstOffset = offset;
    }
    return firstOffset;
  }

  /** Sends the unsent batches, and returns the first offset of the oldest one. */
  private long awaitOldestBatch() throws IOException {
    try {
      Node leader = client.findLeader(partition);
      unacknowledgedChunks.stream()
          .skip(requests.size())
          .forEach(chunk -> requests.add(sendBatch(leader, chunk)));
      ProduceResponse response = client.getBrokerClient().awaitResponse(requests.remove());
      var result = response.data().responses().iterator().next().partitionResponses().getFirst();
      KafkaErrors.checkErrorCode(result.errorCode(), result.errorMessage());
      unacknowledgedChunks.remove();
      return result.baseOffset();
    } catch (IOException | KafkaException exception) {
      requests.clear(); // The next attempt sends all unacknowledged batches again.
      throw exception;
    }
  }

  private PendingResponse<ProduceResponse> sendBatch(Node leader, byte[] chunk) {
    ProduceRequestData request =
        new ProduceRequestData()
            .setTransactionalId(transaction.transactionalId())
            .setAcks(ACKS_ALL)
            .setTimeoutMs((int) RetryingClient.REQUEST_TIMEOUT.toMillis());
    PartitionProduceData batch =
        new PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(ChunkFormat.getBatch(chunk));
    request
        .topicData()
        .add(new TopicProduceData().setName(partition.topic()).setPartitionData(List.of(batch)));
    return client
        .getBrokerClient()
        .sendRequest(
            leader,
            ProduceRequest.builder(request, /* useTransactionV1Version= */ true),
            ProduceResponse.class,
            RetryingClient.REQUEST_TIMEOUT);
  }
}
