package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that brokers have lost published rows, as they do when all replicas lose power before a
 * sync. Each commit record holds the {@link RowPosition} of every partition, and the log must still
 * reach it. Leader epochs show a truncation even if the log has grown back since.
 *
 * <p>Invariant: nothing is committed after a loss was noticed, unless the operator accepted it.
 */
final class RowLossDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RowLossDetector.class);

  /** A deposed leader reports old offsets, so a loss counts only if it persists for this long. */
  private static final Duration CONFIRMATION_TIME = Duration.ofSeconds(10);

  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  private final RetryingClient client;
  private final CommittedRecordReader reader;
  private final Map<String, OutputTopic> topicsByStream;
  private final List<TopicPartition> partitions;
  private final OptionalLong checkedProducerId;
  private long checkpoint;
  private Map<String, RowPosition> positions = Map.of();

  /** The positions of the last commit record, until {@link #findUnrecordedRows} finds none. */
  private @Nullable Map<String, RowPosition> recordedPositions;

  /**
   * {@code topicsByStream} may include the commits topic, which is ignored. The aborted rows of
   * {@code checkedProducerId} are not searched, because {@link #findUnrecordedRows} preceded them.
   */
  RowLossDetector(
      RetryingClient client,
      Map<String, OutputTopic> topicsByStream,
      OptionalLong checkedProducerId) {
    this.checkedProducerId = checkedProducerId;
    this.client = client;
    this.reader = new CommittedRecordReader(client);
    this.topicsByStream = topicsByStream;
    partitions =
        topicsByStream.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(OutputTopics.COMMITS))
            .flatMap(entry -> entry.getValue().listPartitions().stream())
            .toList();
  }

  /** Checks the positions of the last commit, when all earlier transactions are settled. */
  void checkCommit(long lastCheckpoint, Map<String, RowPosition> lastPositions) throws IOException {
    checkpoint = lastCheckpoint;
    positions = lastPositions;
    positions = readPositions(Set.of());
    recordedPositions = lastPositions;
  }

  /**
   * Describes rows that were committed after the last commit record, which publishing would repeat.
   * Only the call before a session's first transaction can find any.
   */
  Optional<String> findUnrecordedRows() throws IOException {
    Map<String, RowPosition> lastPositions = recordedPositions;
    if (lastPositions == null) return Optional.empty();
    for (TopicPartition partition : partitions) {
      RowPosition recorded = lastPositions.get(partition.toString());
      long endOffset = Objects.requireNonNull(positions.get(partition.toString())).endOffset();
      if (recorded != null
          && !containsBatch(
              partition,
              Math.max(recorded.endOffset(), endOffset - CommittedRecordReader.TAIL_OFFSET_COUNT),
              endOffset,
              (batch, isVisible) ->
                  batch.isTransactional()
                      && (isVisible
                          || !checkedProducerId.equals(OptionalLong.of(batch.producerId()))))) {
        continue;
      }
      Optional<RecordBatch> unrecordedBatch =
          reader
              .findLastCommittedBatch(partition, endOffset)
              .filter(
                  batch ->
                      recorded == null
                          ? hasLaterCheckpoint(batch)
                          : batch.lastOffset() >= recorded.endOffset());
      if (unrecordedBatch.isPresent()) {
        return Optional.of(
            "Kafka partition %s has committed rows at offset=%d, after the end of checkpoint %d, so a later commit record was lost or another producer writes there. Restore the commit record, or continue on another --output."
                .formatted(partition, unrecordedBatch.get().lastOffset(), checkpoint));
      }
    }
    recordedPositions = null;
    return Optional.empty();
  }

  private boolean hasLaterCheckpoint(RecordBatch batch) {
    return StreamSupport.stream(batch.spliterator(), false)
        .limit(1)
        .flatMap(record -> Stream.of(record.headers()))
        .filter(header -> header.key().equals(RowBatchEncoder.CHECKPOINT_HEADER))
        .anyMatch(header -> Long.parseLong(Utils.utf8(header.value())) > checkpoint);
  }

  /**
   * Checks the positions of the previous commit, and returns those of {@code nextCheckpoint}, whose
   * rows are written. After an exception, or if the commit fails, this object must not be used.
   */
  Map<String, RowPosition> prepareCommit(long nextCheckpoint, Map<Shard, Long> rowCounts)
      throws IOException {
    Map<String, RowPosition> previousPositions = positions;
    positions = readPositions(rowCounts.keySet());
    for (Map.Entry<Shard, Long> expected : rowCounts.entrySet()) {
      String partition = getPartition(expected.getKey()).toString();
      long rowCount =
          Objects.requireNonNull(positions.get(partition)).rowEndOffset()
              - Objects.requireNonNull(previousPositions.get(partition)).endOffset();
      // These rows are still staged, so another transaction can write them again.
      if (rowCount < expected.getValue()) {
        throw new IOException(
            "Kafka partition %s has %d of the %d rows that it accepted for checkpoint %d"
                .formatted(partition, rowCount, expected.getValue(), nextCheckpoint));
      }
    }
    checkpoint = nextCheckpoint;
    return positions;
  }

  /** Returns when every partition has ended the transaction of {@link #prepareCommit}. */
  void awaitMarkers() throws IOException {
    reader.awaitStableOffsets(
        partitions.stream()
            .collect(
                Collectors.toMap(
                    partition -> partition,
                    partition ->
                        Objects.requireNonNull(positions.get(partition.toString()))
                            .rowEndOffset())));
  }

  private TopicPartition getPartition(Shard shard) {
    return Objects.requireNonNull(topicsByStream.get(shard.stream())).getPartition(shard.index());
  }

  private Map<String, RowPosition> readPositions(Set<Shard> writtenShards) throws IOException {
    Set<TopicPartition> writtenPartitions = new HashSet<>();
    for (Shard shard : writtenShards) {
      writtenPartitions.add(getPartition(shard));
    }
    Map<String, RowPosition> current = new TreeMap<>();
    readCheckedEnds()
        .forEach(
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
                      end.offset(), end.leaderEpoch(), end.offset() + (getsMarker ? 1 : 0)));
            });
    return current;
  }

  private Map<TopicPartition, ListOffsetsPartitionResponse> readCheckedEnds() throws IOException {
    long startNanos = 0;
    for (int attempt = 0; ; attempt++) {
      Map<TopicPartition, ListOffsetsPartitionResponse> ends = reader.readLogEnds(partitions);
      Optional<String> loss = findLoss(ends);
      if (loss.isEmpty()) return ends;
      if (attempt == 0) {
        startNanos = System.nanoTime();
        LOG.warn("Checking again whether Kafka has lost published rows: {}", loss.get());
      } else if (System.nanoTime() - startNanos > CONFIRMATION_TIME.toNanos()) {
        throw new JobHaltedException(
            "Kafka has lost published rows: %s. Restore the partition, or resume the job without those rows with --accept-lost-rows %d."
                .formatted(loss.get(), checkpoint));
      }
      try {
        Thread.sleep(CONFIRMATION_INTERVAL);
      } catch (InterruptedException exception) {
        throw KafkaErrors.translateFailure("check for lost rows", exception);
      }
      client.forgetRoutes();
    }
  }

  private Optional<String> findLoss(Map<TopicPartition, ListOffsetsPartitionResponse> ends)
      throws IOException {
    for (TopicPartition partition : partitions) {
      RowPosition expected = positions.get(partition.toString());
      if (expected == null) continue;
      ListOffsetsPartitionResponse end = Objects.requireNonNull(ends.get(partition));
      if (end.offset() < expected.endOffset()) {
        return Optional.of(describeLoss(partition, end.offset(), expected.endOffset()));
      }
      if (expected.leaderEpoch() >= 0 && end.leaderEpoch() > expected.leaderEpoch()) {
        long epochEndOffset = reader.readEpochEndOffset(partition, expected.leaderEpoch());
        if (epochEndOffset >= 0 && epochEndOffset < expected.rowEndOffset()) {
          return Optional.of(describeLoss(partition, epochEndOffset, expected.rowEndOffset()));
        }
        // If the marker and the coordinator's decision were lost, an abort marker has the same
        // offset.
        if (expected.endOffset() > expected.rowEndOffset()
            && containsBatch(
                partition,
                expected.rowEndOffset() - 1,
                expected.rowEndOffset(),
                (batch, isVisible) -> !isVisible && !batch.isControlBatch())) {
          return Optional.of(
              "topic %s partition=%d has aborted the rows of checkpoint %d"
                  .formatted(partition.topic(), partition.partition(), checkpoint));
        }
      }
    }
    return Optional.empty();
  }

  /** Ignores the offsets that retention has deleted. */
  private boolean containsBatch(
      TopicPartition partition,
      long startOffset,
      long endOffset,
      CommittedRecordReader.BatchMatcher matcher)
      throws IOException {
    return startOffset < endOffset
        && reader.scanBatches(
            partition,
            Math.max(startOffset, reader.readStartOffset(partition)),
            endOffset,
            IsolationLevel.READ_COMMITTED,
            matcher);
  }

  private String describeLoss(TopicPartition partition, long offset, long expectedOffset) {
    return "topic %s partition=%d was truncated to offset=%d, but reached offset=%d at checkpoint %d"
        .formatted(partition.topic(), partition.partition(), offset, expectedOffset, checkpoint);
  }
}
