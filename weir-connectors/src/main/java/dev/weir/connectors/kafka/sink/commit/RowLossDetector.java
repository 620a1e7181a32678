package dev.weir.connectors.kafka.sink.commit;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.FencedException;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.KafkaErrors;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that brokers have lost published rows, as they do when all replicas lose power before a
 * sync. Each commit record holds the {@link RowPosition} of every partition, and the log must still
 * reach it. Leader epochs show a truncation even if the log has grown back since.
 *
 * <p>Invariant: nothing is committed after a loss was noticed, unless the operator accepted it.
 */
public final class RowLossDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RowLossDetector.class);

  /** A deposed leader reports old offsets, so a loss counts only if it persists for this long. */
  private static final Duration CONFIRMATION_TIME = Duration.ofSeconds(10);

  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  private final RetryingClient client;
  private final CommittedRecordReader reader;
  private final List<TopicPartition> partitions;
  private long checkpoint;
  private Map<String, RowPosition> positions = Map.of();

  public RowLossDetector(RetryingClient client, List<TopicPartition> partitions) {
    this.client = client;
    this.reader = new CommittedRecordReader(client);
    this.partitions = partitions;
  }

  /**
   * Checks the positions of the last commit, when all earlier transactions are settled, and returns
   * the partitions' end offsets.
   */
  public Map<TopicPartition, Long> checkCommit(
      long lastCheckpoint, Map<String, RowPosition> lastPositions) throws IOException {
    checkpoint = lastCheckpoint;
    positions = lastPositions;
    positions = readPositions(Set.of());
    return getRowEndOffsets();
  }

  /** Returns those of {@code lastPositions} that the logs still reach, with no rows expected. */
  public Map<String, RowPosition> acceptLoss(Map<String, RowPosition> lastPositions)
      throws IOException {
    Map<String, RowPosition> intactPositions = new TreeMap<>();
    for (var end : reader.readLogEnds(partitions).entrySet()) {
      RowPosition position = lastPositions.get(end.getKey().toString());
      if (position != null && findLoss(end.getKey(), position, end.getValue()).isEmpty()) {
        long offset = position.rowEndOffset();
        intactPositions.put(
            end.getKey().toString(), new RowPosition(offset, position.leaderEpoch(), offset, 0));
      }
    }
    return intactPositions;
  }

  public static String formatHaltMessage(String loss, long lastCheckpoint) {
    return "Kafka has lost published rows: %s. Restore the partition, or resume the job without those rows with --accept-lost-rows %d."
        .formatted(loss, lastCheckpoint);
  }

  /**
   * Checks the positions of the previous commit, and returns those of {@code nextCheckpoint}, whose
   * rows are written. After an exception, or if the commit fails, this object must not be used.
   */
  public Map<String, RowPosition> prepareCommit(
      long nextCheckpoint, Map<TopicPartition, Long> rowCounts) throws IOException {
    Map<String, RowPosition> previousPositions = positions;
    positions = readPositions(rowCounts.keySet());
    checkpoint = nextCheckpoint;
    for (Map.Entry<TopicPartition, Long> expected : rowCounts.entrySet()) {
      String name = expected.getKey().toString();
      checkWrittenRows(
          expected.getKey(),
          Objects.requireNonNull(previousPositions.get(name)).endOffset(),
          Objects.requireNonNull(positions.get(name)).rowEndOffset(),
          expected.getValue());
    }
    return positions;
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

  /** These rows are still staged, so another transaction can write them again. */
  private void checkWrittenRows(
      TopicPartition partition, long startOffset, long endOffset, long rowCount)
      throws IOException {
    long offsetCount = endOffset - startOffset;
    if (offsetCount < rowCount) {
      throw new IOException(
          "Kafka partition %s has %d of the %d rows that it accepted for checkpoint %d"
              .formatted(partition, offsetCount, rowCount, checkpoint));
    }
    if (offsetCount > rowCount && hasEndedTransaction(partition, startOffset, endOffset)) {
      throw new FencedException(
          "Kafka partition %s has aborted rows that it accepted for checkpoint %d, or another session has written there"
              .formatted(partition, checkpoint));
    }
  }

  private boolean hasEndedTransaction(TopicPartition partition, long startOffset, long endOffset)
      throws IOException {
    Set<Long> writerIds = new HashSet<>();
    return reader
        .findBatch(
            partition,
            startOffset,
            endOffset,
            IsolationLevel.READ_UNCOMMITTED,
            (batch, _) -> {
              if (RecordEncoder.readCheckpoint(batch).isPresent()) {
                writerIds.add(batch.producerId());
              }
              return batch.isControlBatch() && writerIds.contains(batch.producerId());
            })
        .isPresent();
  }

  private Map<String, RowPosition> readPositions(Set<TopicPartition> writtenPartitions)
      throws IOException {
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
                      end.offset(),
                      end.leaderEpoch(),
                      end.offset() + (getsMarker ? 1 : 0),
                      RowPosition.UNKNOWN_ROW_COUNT));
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
        throw new JobHaltedException(formatHaltMessage(loss.get(), checkpoint));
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
      return Optional.of(describeLoss(partition, end.offset(), expected.endOffset()));
    }
    if (expected.leaderEpoch() >= 0 && end.leaderEpoch() > expected.leaderEpoch()) {
      long epochEndOffset = reader.readEpochEndOffset(partition, expected.leaderEpoch());
      if (epochEndOffset >= 0 && epochEndOffset < expected.rowEndOffset()) {
        return Optional.of(describeLoss(partition, epochEndOffset, expected.rowEndOffset()));
      }
    }
    return Optional.empty();
  }

  private String describeLoss(TopicPartition partition, long offset, long expectedOffset) {
    return "topic %s partition=%d was truncated to offset=%d, but reached offset=%d at checkpoint %d"
        .formatted(partition.topic(), partition.partition(), offset, expectedOffset, checkpoint);
  }
}
