package dev.weir.connectors.kafka.sink.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Reads the topic ids and leader epochs that distinguish a log from another of the same name. */
public final class LogIdentityReader {
  private final RetryingClient client;

  public LogIdentityReader(RetryingClient client) {
    this.client = client;
  }

  /** Returns the ids by topic name. It omits a topic without an id. */
  public Map<String, String> readTopicIds(List<TopicPartition> partitions) throws IOException {
    List<String> topicNames = partitions.stream().map(TopicPartition::topic).distinct().toList();
    if (topicNames.isEmpty()) return Map.of();
    return client.executeWithRetries(
        "read the ids of topics " + topicNames,
        () -> {
          Map<String, String> ids = new HashMap<>();
          for (var topic : client.fetchMetadata(topicNames).topicMetadata()) {
            topic.error().maybeThrow();
            if (!topic.topicId().equals(Uuid.ZERO_UUID)) {
              ids.put(topic.topic(), topic.topicId().toString());
            }
          }
          return ids;
        });
  }

  /**
   * Returns the leader epoch of the record before each of {@code ends}, or -1 if there is none or
   * it was deleted. Replicas know only the epochs that have records, so the leader's own epoch may
   * be too high.
   */
  public Map<TopicPartition, Integer> readLastRecordEpochs(
      Map<TopicPartition, ListOffsetsPartitionResponse> ends) throws IOException {
    Map<TopicPartition, Integer> epochs = new HashMap<>();
    Map<TopicPartition, Integer> previousEpochs = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          boolean isEmpty = end.offset() == 0;
          epochs.put(
              partition, isEmpty ? RecordBatch.NO_PARTITION_LEADER_EPOCH : end.leaderEpoch());
          if (!isEmpty && end.leaderEpoch() > 0) {
            previousEpochs.put(partition, end.leaderEpoch() - 1);
          }
        });
    Map<TopicPartition, EpochEndOffset> lastEpochs = readEpochEnds(previousEpochs);
    lastEpochs
        .entrySet()
        .removeIf(
            last ->
                last.getValue().endOffset()
                    < Objects.requireNonNull(ends.get(last.getKey())).offset());
    new CommittedRecordReader(client)
        .readStartOffsets(List.copyOf(lastEpochs.keySet()))
        .forEach(
            (partition, startOffset) ->
                epochs.put(
                    partition,
                    startOffset < Objects.requireNonNull(ends.get(partition)).offset()
                        ? Objects.requireNonNull(lastEpochs.get(partition)).leaderEpoch()
                        : RecordBatch.NO_PARTITION_LEADER_EPOCH));
    Map<TopicPartition, Integer> earlierEpochs = new HashMap<>();
    previousEpochs.forEach(
        (partition, epoch) -> {
          if (epoch > 0 && epoch.equals(epochs.get(partition)))
            earlierEpochs.put(partition, epoch - 1);
        });
    // A crash can restore deleted records without their epochs, and the broker then repeats any
    // requested epoch. So that response counts only if the epoch starts before the end offset.
    readEpochEnds(earlierEpochs)
        .forEach(
            (partition, earlierEnd) -> {
              if (earlierEnd.endOffset() >= Objects.requireNonNull(ends.get(partition)).offset())
                epochs.put(partition, RecordBatch.NO_PARTITION_LEADER_EPOCH);
            });
    return epochs;
  }

  /**
   * Returns for each partition the highest epoch of its log that does not exceed its entry in
   * {@code leaderEpochs}, and where the next epoch starts. Both are -1 if that is unknown. For an
   * epoch before the start of the log, the result has the requested epoch.
   */
  public Map<TopicPartition, EpochEndOffset> readEpochEnds(
      Map<TopicPartition, Integer> leaderEpochs) throws IOException {
    return client.executeWithRetries(
        "read the leader epochs of " + leaderEpochs.keySet(),
        () -> {
          Map<TopicPartition, EpochEndOffset> epochEnds = new HashMap<>();
          for (OffsetsForLeaderEpochResponse response :
              client.executeOnLeaders(
                  leaderEpochs.keySet(),
                  group -> createEpochQuery(group, leaderEpochs),
                  OffsetsForLeaderEpochResponse.class)) {
            KafkaErrors.checkResponse(response);
            for (var topic : response.data().topics()) {
              for (EpochEndOffset end : topic.partitions()) {
                epochEnds.put(new TopicPartition(topic.topic(), end.partition()), end);
              }
            }
          }
          return epochEnds;
        });
  }

  private OffsetsForLeaderEpochRequest.Builder createEpochQuery(
      List<TopicPartition> partitions, Map<TopicPartition, Integer> leaderEpochs) {
    OffsetForLeaderTopicCollection queries = new OffsetForLeaderTopicCollection();
    for (TopicPartition partition : partitions) {
      if (queries.find(partition.topic()) == null) {
        queries.add(new OffsetForLeaderTopic().setTopic(partition.topic()));
      }
      queries
          .find(partition.topic())
          .partitions()
          .add(
              new OffsetForLeaderPartition()
                  .setPartition(partition.partition())
                  .setCurrentLeaderEpoch(client.getLeaderEpoch(partition))
                  .setLeaderEpoch(Objects.requireNonNull(leaderEpochs.get(partition))));
    }
    return OffsetsForLeaderEpochRequest.Builder.forConsumer(queries);
  }
}
