package dev.weir.connectors.kafka.sink;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.transaction.TransactionCoordinatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData.TransactionState;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows which output has named a topic that has none of its rows yet. The mark is the abort marker
 * of an empty transaction in partition 0, which no consumer sees, and whose producer id Kafka maps
 * to the transactional id {@code weir-PREFIX#owner}. Blocks.
 *
 * <p>It only makes a refusal early. If an ACL or an outage hides a mark, the later writer halts.
 */
record TopicOwner(SinkSettings settings, RetryingClient client, String topicName) {
  private static final Logger LOG = LoggerFactory.getLogger(TopicOwner.class);
  private static final String ID_SUFFIX = "#owner";
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

  /** Refuses the topic if it ends with the mark of another prefix. */
  void checkNoOtherOwner() throws IOException {
    for (String id : listMarks(readTail())) {
      if (id.equals(getOwnId())) continue;
      throw new ConfigurationException(
          "Topic %s was named by the Weir output with the transactional id %s. A topic belongs to one stream; choose another, or, if that job has ended, delete the topic and create it again."
              .formatted(topicName, id.substring(0, id.length() - ID_SUFFIX.length())));
    }
  }

  /** Marks the topic, unless it ends with a mark or with rows of Weir. */
  void markTopic() throws IOException {
    List<RecordBatch> tail = readTail();
    if (tail.stream().anyMatch(batch -> RecordEncoder.readCheckpoint(batch).isPresent())
        || !listMarks(tail).isEmpty()) return;
    var coordinator = new TransactionCoordinatorClient(client, getOwnId(), TRANSACTION_TIMEOUT);
    try {
      coordinator.fenceProducers();
      coordinator.addPartitions(List.of(new TopicPartition(topicName, 0)));
      coordinator.abortTransaction();
      coordinator.advanceEpoch(); // It waits for the marker.
    } catch (JobHaltedException refusal) {
      LOG.info("Cannot mark topic {} as used: {}", topicName, refusal.getMessage());
    }
  }

  private String getOwnId() {
    return settings.getTransactionalId() + ID_SUFFIX;
  }

  private List<RecordBatch> readTail() throws IOException {
    CommittedRecordReader reader = new CommittedRecordReader(client);
    TopicPartition partition = new TopicPartition(topicName, 0);
    long endOffset = reader.readEndOffset(partition, IsolationLevel.READ_UNCOMMITTED);
    return reader.listBatches(
        partition,
        Math.max(reader.readStartOffset(partition), endOffset - StreamBinder.TAIL_OFFSET_COUNT),
        endOffset,
        IsolationLevel.READ_UNCOMMITTED,
        (_, _) -> true);
  }

  /** Returns the transactional ids of the marks in {@code batches}. */
  private List<String> listMarks(List<RecordBatch> batches) throws IOException {
    List<Long> producerIds =
        batches.stream().filter(RecordBatch::isControlBatch).map(RecordBatch::producerId).toList();
    List<String> ids = new ArrayList<>();
    if (producerIds.isEmpty()) return ids;
    var request =
        new ListTransactionsRequest.Builder(
            new ListTransactionsRequestData().setProducerIdFilters(producerIds));
    for (Node broker : client.fetchMetadata(List.of()).brokers()) {
      try {
        client
            .getBrokerClient()
            .executeRequest(
                broker, request, ListTransactionsResponse.class, RetryingClient.REQUEST_TIMEOUT)
            .data()
            .transactionStates()
            .stream()
            .map(TransactionState::transactionalId)
            .filter(id -> id.endsWith(ID_SUFFIX))
            .forEach(ids::add);
      } catch (IOException | JobHaltedException failure) {
        LOG.info("Cannot look for the owner of topic {}: {}", topicName, failure.getMessage());
      }
    }
    return ids;
  }
}
