package dev.weir.connectors.kafka.sink.transaction;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.LogIdentityReader;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.CommitLog;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A transaction that lacks its marker in at least one partition. It is examined and ended through
 * the partitions alone, without the transaction coordinator.
 */
final class OpenTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(OpenTransaction.class);

  private final RetryingClient client;
  private final CommittedRecordReader reader;
  private final CommitLog commitLog;
  private final ProducerIdentity producer;
  private final List<PartitionProducer> openPartitions;

  /** The partitions that may have this transaction's marker. */
  private final List<TopicPartition> endedPartitions;

  OpenTransaction(
      RetryingClient client,
      CommitLog commitLog,
      ProducerIdentity producer,
      List<TopicPartition> partitions,
      List<PartitionProducer> producers) {
    this.client = client;
    this.commitLog = commitLog;
    this.producer = producer;
    reader = new CommittedRecordReader(client);
    List<PartitionProducer> entries =
        producers.stream().filter(entry -> entry.state().producerId() == producer.id()).toList();
    openPartitions =
        entries.stream()
            .filter(entry -> entry.hasOpenTransaction() && entry.getIdentity().equals(producer))
            .toList();
    // Partitions expire an idle producer id, in the order of its last use.
    boolean mayHaveExpired =
        entries.stream().noneMatch(entry -> entry.state().producerEpoch() < producer.epoch());
    Set<TopicPartition> candidates = new LinkedHashSet<>(mayHaveExpired ? partitions : List.of());
    for (PartitionProducer entry : entries) {
      if (entry.hasOpenTransaction()) candidates.remove(entry.partition());
      else if (entry.state().producerEpoch() >= producer.epoch()) candidates.add(entry.partition());
    }
    endedPartitions = List.copyOf(candidates);
  }

  long getProducerId() {
    return producer.id();
  }

  /**
   * Returns whether its first remaining record in a partition is one of Weir's rows or commit
   * records. If retention has deleted all, its producer id must be that of the last commit record.
   */
  boolean isWrittenByWeir() throws IOException {
    for (PartitionProducer entry : openPartitions) {
      TopicPartition partition = entry.partition();
      Optional<RecordBatch> batch =
          reader.findBatch(
              partition,
              Math.max(entry.state().currentTxnStartOffset(), reader.readStartOffset(partition)),
              reader.readEndOffset(partition, IsolationLevel.READ_UNCOMMITTED),
              IsolationLevel.READ_UNCOMMITTED,
              (candidate, _) -> candidate.producerId() == producer.id());
      if (batch.isPresent()) {
        return !batch.get().isControlBatch()
            && (RecordEncoder.readCheckpoint(batch.get()).isPresent()
                || CommitEntry.tryDecodeBatch(batch.get()).isPresent());
      }
    }
    return commitLog
        .findLastStableCommit()
        .filter(last -> last.producer().id() == producer.id())
        .isPresent();
  }

  /** Returns whether another partition has committed it, so that consumers may have read rows. */
  boolean isPartlyCommitted() throws IOException {
    Map<TopicPartition, Long> endOffsets =
        reader.readEndOffsets(endedPartitions, IsolationLevel.READ_UNCOMMITTED);
    if (reader.findLastCommittedBatches(endOffsets, _ -> true).values().stream()
        .anyMatch(end -> end.producer().equals(producer))) return true;
    // The other partitions may have committed later transactions since.
    return commitLog.hasCommitOf(
        producer,
        openPartitions.stream()
            .collect(
                Collectors.toMap(
                    PartitionProducer::partition, entry -> entry.state().currentTxnStartOffset())));
  }

  /**
   * Describes the published rows that an abort could hide. No transaction was open before the
   * positions of {@code last}, so one that is open there now has lost its marker.
   */
  Optional<String> findLostMarker(CommitEntry last) throws IOException {
    for (PartitionProducer entry : openPartitions) {
      TopicPartition partition = entry.partition();
      long startOffset = entry.state().currentTxnStartOffset();
      if (!last.isAfterOffset(partition, startOffset)
          || startOffset < reader.readStartOffset(partition)) {
        continue;
      }
      RowPosition position = last.findPosition(partition).orElseThrow();
      String topicId =
          new LogIdentityReader(client).readTopicIds(List.of(partition)).get(partition.topic());
      if ((position.topicId() == null || Objects.equals(position.topicId(), topicId))
          && isWrittenByWeir()
          && !isPartlyCommitted()) {
        return Optional.of(
            "topic %s partition=%d was truncated, because it has an open transaction from offset=%d, but reached offset=%d at checkpoint %d"
                .formatted(
                    partition.topic(),
                    partition.partition(),
                    startOffset,
                    position.rowEndOffset(),
                    last.commit().checkpoint()));
      }
    }
    return Optional.empty();
  }

  /**
   * Writes the missing markers. They cannot end another transaction, because they have this one's
   * epoch or the next, which no transaction uses. An abort has the next, to fence the writer.
   *
   * <p>A partition in which retention has deleted rows of the transaction always gets an abort. No
   * consumer can have read those rows, so the next session must write them again.
   */
  void writeMarkers(boolean isCommitted) throws IOException {
    String action =
        "%s the transaction of producer_id=%d epoch=%d, which Kafka's transaction log has lost"
            .formatted(isCommitted ? "commit" : "abort", producer.id(), producer.epoch());
    LOG.warn("Writing markers to {} partitions to {}", openPartitions.size(), action);
    for (PartitionProducer entry : openPartitions) {
      boolean isCommitMarker =
          isCommitted
              && entry.state().currentTxnStartOffset() >= reader.readStartOffset(entry.partition());
      WritableTxnMarker marker =
          new WritableTxnMarker()
              .setProducerId(producer.id())
              .setProducerEpoch((short) (producer.epoch() + (isCommitMarker ? 0 : 1)))
              .setCoordinatorEpoch(Math.max(0, entry.state().coordinatorEpoch()))
              .setTransactionResult(isCommitMarker)
              .setTopics(
                  List.of(
                      new WritableTxnMarkerTopic()
                          .setName(entry.partition().topic())
                          .setPartitionIndexes(List.of(entry.partition().partition()))));
      try {
        client.executeWithRetries(
            action,
            () ->
                client.executeRequest(
                    client.findLeader(entry.partition()),
                    new WriteTxnMarkersRequest.Builder(
                        new WriteTxnMarkersRequestData().setMarkers(List.of(marker))),
                    WriteTxnMarkersResponse.class));
      } catch (JobHaltedException exception) {
        // A missing permission must not halt a job whose transaction has ended meanwhile.
        throw new IOException(exception.getMessage(), exception.getCause());
      }
    }
  }
}
