package dev.weir.connectors.kafka.sink.commit;

import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.OffsetRange;
import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.LogIdentityReader;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that brokers have lost published rows, as they do when all replicas lose power before a
 * sync. Each commit record holds the {@link RowPosition} of every partition, and the log must still
 * reach it. Leader epochs and topic ids show a replaced log even if it has grown back since.
 *
 * <p>Invariant: nothing is committed after a loss was noticed, unless the operator accepted it.
 */
public final class RowLossDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RowLossDetector.class);

  /**
   * Brokers learn of a new leader with a delay, so a loss counts only if it persists for this long.
   */
  private static final Duration CONFIRMATION_TIME = Duration.ofSeconds(10);

  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  private final CommittedRecordReader reader;
  private final LogIdentityReader identityReader;
  private final List<TopicPartition> partitions;
  private final Set<String> partitionNames;
  private final boolean isSynced;
  private final Map<TopicPartition, Long> rowStartOffsets = new HashMap<>();
  private long checkpoint;
  private Map<String, RowPosition> positions = Map.of();

  /** The partitions' ends and leader epochs from which {@link #positions} were derived. */
  private Map<TopicPartition, ListOffsetsPartitionResponse> checkedEnds = Map.of();

  /**
   * The result of {@link #prepareCommit}.
   *
   * @param positions those of the next commit record
   * @param sharedEndOffsets the ends of the partitions that have received other records as well
   */
  public record PreparedCommit(
      Map<String, RowPosition> positions, Map<TopicPartition, Long> sharedEndOffsets) {}

  public RowLossDetector(RetryingClient client, List<TopicPartition> partitions, boolean isSynced) {
    this.isSynced = isSynced;
    this.reader = new CommittedRecordReader(client);
    this.identityReader = new LogIdentityReader(client);
    this.partitions = partitions;
    partitionNames = partitions.stream().map(TopicPartition::toString).collect(Collectors.toSet());
  }

  /**
   * Checks the positions of the last commit, when all earlier transactions are settled, and returns
   * the partitions' end offsets.
   */
  public Map<TopicPartition, Long> checkCommit(
      long lastCheckpoint, Map<String, RowPosition> lastPositions) throws IOException {
    checkpoint = lastCheckpoint;
    positions = lastPositions;
    checkLogs(Set.of());
    return getRowEndOffsets();
  }

  /** Returns those of {@code lastPositions} that the logs still reach, with no rows expected. */
  public Map<String, RowPosition> acceptLoss(Map<String, RowPosition> lastPositions)
      throws IOException {
    Map<String, RowPosition> intactPositions = new TreeMap<>();
    Map<String, String> topicIds = identityReader.readTopicIds(partitions);
    for (var end : reader.readLogEnds(partitions).entrySet()) {
      RowPosition position = lastPositions.get(end.getKey().toString());
      if (position != null
          && findRecreation(end.getKey().toString(), position, topicIds).isEmpty()
          && findLoss(end.getKey(), position, end.getValue()).isEmpty()) {
        long offset = position.rowEndOffset();
        intactPositions.put(
            end.getKey().toString(),
            new RowPosition(offset, position.leaderEpoch(), offset, 0, position.topicId()));
      }
    }
    return intactPositions;
  }

  public static String formatHaltMessage(String loss, long lastCheckpoint) {
    return "Kafka has lost published rows: %s. Restore the partition, or resume the job without those rows with --accept-lost-rows %d."
        .formatted(loss, lastCheckpoint);
  }

  /**
   * Checks the positions of the previous commit, and the rows of {@code nextCheckpoint}, which are
   * written. After an exception, or if the commit fails, this object must not be used.
   *
   * @param ends were read after the writes
   * @param producerIdReader returns the producer id of those rows
   */
  public PreparedCommit prepareCommit(
      long nextCheckpoint,
      Map<TopicPartition, Long> rowCounts,
      Map<TopicPartition, ListOffsetsPartitionResponse> ends,
      RetryingClient.Attempt<Long> producerIdReader)
      throws IOException {
    Map<String, RowPosition> previousPositions = positions;
    Map<TopicPartition, ListOffsetsPartitionResponse> previousEnds = checkedEnds;
    if (partitions.stream()
        .allMatch(
            partition ->
                isSameLog(
                    partition, getValue(ends, partition), rowCounts.getOrDefault(partition, 0L)))) {
      advancePositions(ends, rowCounts.keySet());
    } else {
      checkLogs(rowCounts.keySet());
    }
    checkpoint = nextCheckpoint;
    rowStartOffsets.clear();
    Map<TopicPartition, Long> sharedEndOffsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      RowPosition previous = getValue(previousPositions, partition.toString());
      if (!Objects.equals(
          previous.topicId(), getValue(positions, partition.toString()).topicId())) {
        // The next session checks the new topic's settings.
        throw new IOException("Kafka topic %s was recreated".formatted(partition.topic()));
      }
      ListOffsetsPartitionResponse end = getValue(checkedEnds, partition);
      if (rowCounts.getOrDefault(partition, 0L) > 0)
        rowStartOffsets.put(partition, previous.endOffset());
      WrittenRowCheck check =
          new WrittenRowCheck(
              reader,
              partition,
              new OffsetRange(previous.endOffset(), end.offset()),
              checkpoint,
              rowCounts.getOrDefault(partition, 0L));
      // A broker before Kafka 4 can lose unsynced records and keep its leader epoch.
      if (check.hasOnlyRows(
          isSynced && end.leaderEpoch() == getValue(previousEnds, partition).leaderEpoch())) {
        continue;
      }
      if (rowCounts.containsKey(partition))
        check.checkAllBatches(producerIdReader.executeAttempt());
      sharedEndOffsets.put(partition, end.offset());
    }
    return new PreparedCommit(positions, sharedEndOffsets);
  }

  /**
   * Returns a partition whose log starts after the first of the rows that {@link #prepareCommit}
   * has checked. Kafka deletes records even while their transaction is open.
   */
  public Optional<String> findDeletedRows(Map<TopicPartition, Long> logStartOffsets) {
    return rowStartOffsets.entrySet().stream()
        .filter(rows -> getValue(logStartOffsets, rows.getKey()) > rows.getValue())
        .findFirst()
        .map(
            rows ->
                "Kafka has deleted rows of checkpoint %d, which start at offset=%d in topic %s partition=%d"
                    .formatted(
                        checkpoint,
                        rows.getValue(),
                        rows.getKey().topic(),
                        rows.getKey().partition()));
  }

  /** Returns the partitions' ends at the last {@link #checkCommit} or {@link #prepareCommit}. */
  public Map<TopicPartition, Long> getRowEndOffsets() {
    return partitions.stream()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition ->
                    Objects.requireNonNull(positions.get(partition.toString())).rowEndOffset()));
  }

  /**
   * Returns whether the partition has its previous leader, and has grown by exactly {@code
   * rowCount}. An empty log proves nothing, because that of a recreated topic would look the same.
   */
  private boolean isSameLog(
      TopicPartition partition, ListOffsetsPartitionResponse end, long rowCount) {
    long previousEndOffset = getValue(positions, partition.toString()).endOffset();
    return end.leaderEpoch() == getValue(checkedEnds, partition).leaderEpoch()
        && end.offset() == previousEndOffset + rowCount
        && (previousEndOffset > 0 || rowCount == 0);
  }

  /** Sends no request, because {@link #isSameLog} holds for all partitions. */
  private void advancePositions(
      Map<TopicPartition, ListOffsetsPartitionResponse> ends,
      Set<TopicPartition> writtenPartitions) {
    Map<String, String> topicIds = new HashMap<>();
    Map<TopicPartition, Integer> recordEpochs = new HashMap<>();
    ends.forEach(
        (partition, end) -> {
          RowPosition previous = getValue(positions, partition.toString());
          String topicId = previous.topicId();
          if (topicId != null) topicIds.put(partition.topic(), topicId);
          boolean hasGrown = end.offset() > previous.rowEndOffset();
          recordEpochs.put(partition, hasGrown ? end.leaderEpoch() : previous.leaderEpoch());
        });
    setPositions(ends, recordEpochs, topicIds, writtenPartitions);
  }

  private void setPositions(
      Map<TopicPartition, ListOffsetsPartitionResponse> ends,
      Map<TopicPartition, Integer> recordEpochs,
      Map<String, String> topicIds,
      Set<TopicPartition> writtenPartitions) {
    Map<String, RowPosition> current = new TreeMap<>();
    ends.forEach(
        (partition, end) -> {
          RowPosition previous = positions.get(partition.toString());
          // A shard without rows may get no marker.
          boolean getsMarker =
              writtenPartitions.contains(partition)
                  && previous != null
                  && end.offset() > previous.endOffset();
          current.put(
              partition.toString(),
              new RowPosition(
                  end.offset(),
                  getValue(recordEpochs, partition),
                  end.offset() + (getsMarker ? 1 : 0),
                  RowPosition.UNKNOWN_ROW_COUNT,
                  topicIds.get(partition.topic())));
        });
    positions = current;
    checkedEnds = ends;
  }

  /** Compares the logs with {@link #positions}, and replaces those if nothing is lost. */
  private void checkLogs(Set<TopicPartition> writtenPartitions) throws IOException {
    long startNanos = 0;
    for (int attempt = 0; ; attempt++) {
      // This also looks up the leaders again.
      Map<String, String> topicIds = identityReader.readTopicIds(partitions);
      Map<TopicPartition, ListOffsetsPartitionResponse> ends = reader.readLogEnds(partitions);
      Optional<String> loss = findLoss(ends, topicIds);
      if (loss.isEmpty()) {
        setPositions(ends, identityReader.readLastRecordEpochs(ends), topicIds, writtenPartitions);
        return;
      }
      if (attempt == 0) {
        startNanos = System.nanoTime();
        LOG.warn("Checking again whether Kafka has lost published rows: {}", loss.get());
      } else if (System.nanoTime() - startNanos > CONFIRMATION_TIME.toNanos()) {
        throw new JobHaltedException(formatHaltMessage(loss.get(), checkpoint));
      }
      try {
        Thread.sleep(CONFIRMATION_INTERVAL);
      } catch (InterruptedException exception) {
        throw KafkaErrors.translateFailure("check for lost rows", exception);
      }
    }
  }

  private Optional<String> findLoss(
      Map<TopicPartition, ListOffsetsPartitionResponse> ends, Map<String, String> topicIds)
      throws IOException {
    for (Map.Entry<String, RowPosition> position : positions.entrySet()) {
      Optional<String> loss = findRecreation(position.getKey(), position.getValue(), topicIds);
      if (loss.isPresent()) return loss;
    }
    for (TopicPartition partition : partitions) {
      RowPosition expected = positions.get(partition.toString());
      if (expected == null) continue;
      Optional<String> loss =
          findLoss(partition, expected, Objects.requireNonNull(ends.get(partition)));
      if (loss.isPresent()) return loss;
    }
    return Optional.empty();
  }

  private Optional<String> findLoss(
      TopicPartition partition, RowPosition expected, ListOffsetsPartitionResponse end)
      throws IOException {
    if (end.offset() < expected.endOffset()) {
      checkReplicated(partition, expected, end);
      return Optional.of(describeLoss(partition, end.offset(), expected.endOffset()));
    }
    if (expected.leaderEpoch() < 0
        || end.leaderEpoch() == expected.leaderEpoch()
        || expected.rowEndOffset() == 0) {
      return Optional.empty();
    }
    int actualEpoch = end.leaderEpoch();
    if (actualEpoch > expected.leaderEpoch()) {
      EpochEndOffset epochEnd =
          getValue(
              identityReader.readEpochEnds(Map.of(partition, expected.leaderEpoch())), partition);
      if (epochEnd.endOffset() < 0) return Optional.empty();
      if (epochEnd.endOffset() < expected.rowEndOffset()) {
        return Optional.of(describeLoss(partition, epochEnd.endOffset(), expected.rowEndOffset()));
      }
      actualEpoch = epochEnd.leaderEpoch();
      if (actualEpoch == expected.leaderEpoch() || expected.topicId() == null)
        return Optional.empty();
    }
    return Optional.of(
        "topic %s partition=%d has another log: its record at offset=%d had leader_epoch=%d at checkpoint %d, and now has at most %d"
            .formatted(
                partition.topic(),
                partition.partition(),
                expected.rowEndOffset() - 1,
                expected.leaderEpoch(),
                checkpoint,
                actualEpoch));
  }

  /** Throws if only the high watermark is behind, as while a marker waits for failed followers. */
  private void checkReplicated(
      TopicPartition partition, RowPosition expected, ListOffsetsPartitionResponse end)
      throws IOException {
    if (end.leaderEpoch() < 0) return;
    long logEndOffset =
        getValue(identityReader.readEpochEnds(Map.of(partition, end.leaderEpoch())), partition)
            .endOffset();
    if (logEndOffset >= expected.endOffset()) {
      throw new IOException(
          "Kafka partition %s has too few in-sync replicas for its records from offset=%d on"
              .formatted(partition, end.offset()));
    }
  }

  /** Kafka never removes a partition, so its absence shows a recreation even without a topic id. */
  private Optional<String> findRecreation(
      String partitionName, RowPosition expected, Map<String, String> topicIds) {
    String topic = RowPosition.parseTopicName(partitionName);
    String topicId = topicIds.get(topic);
    if (topicId == null || expected.endOffset() == 0) return Optional.empty();
    if ((expected.topicId() == null || topicId.equals(expected.topicId()))
        && partitionNames.contains(partitionName)) {
      return Optional.empty();
    }
    return Optional.of(
        "topic %s was recreated with topic_id=%s, after %s had reached offset=%d at checkpoint %d"
            .formatted(topic, topicId, partitionName, expected.endOffset(), checkpoint));
  }

  private static <K, V> V getValue(Map<K, V> map, K key) {
    return Objects.requireNonNull(map.get(key));
  }

  private String describeLoss(TopicPartition partition, long offset, long expectedOffset) {
    return "topic %s partition=%d was truncated to offset=%d, but reached offset=%d at checkpoint %d"
        .formatted(partition.topic(), partition.partition(), offset, expectedOffset, checkpoint);
  }
}
