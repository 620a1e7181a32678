package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaPosition.NO_EPOCH;

import dev.weir.connectors.kafka.source.TopicInspector.EpochEnd;
import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Compares saved offsets with the log of the current leader.
 *
 * <p>Two logs are equal below an offset if the record before it has the same leader epoch in both.
 * A leader that is asked for the end of an epoch that it never had answers for an earlier one, so
 * both the epoch and the offset of its answer are compared.
 */
final class DivergenceCheck {
  /** The log of the leader of {@code leaderEpoch} has {@code recordEpoch} up to an offset. */
  private record Match(int leaderEpoch, int recordEpoch, long endOffset) {}

  /** The epochs from {@code low} to before {@code high} that a search has not decided on. */
  private record EpochRange(int low, int high) {
    int getMiddle() {
      return (low + high) >>> 1;
    }
  }

  private final TopicInspector inspector;
  private final Map<Integer, Integer> endLeaderEpochsByPartition = new HashMap<>();
  private final Map<Integer, Match> matchesByPartition = new HashMap<>();

  DivergenceCheck(TopicInspector inspector) {
    this.inspector = inspector;
  }

  /**
   * Returns the leader epoch of the record before each offset, if the log has that record. It is
   * the lowest epoch that ends at or after the offset. The leader's own epoch would not do, because
   * other replicas never learn of an epoch without records.
   */
  Map<Integer, Integer> findRecordEpochs(TopicMetadata metadata, Map<Integer, Long> offsets)
      throws IOException {
    Map<Integer, EpochRange> ranges = new HashMap<>();
    for (int partition : offsets.keySet()) {
      int leaderEpoch = inspector.getLeader(metadata, partition).epoch();
      if (offsets.getOrDefault(partition, 0L) > 0 && leaderEpoch != NO_EPOCH)
        ranges.put(partition, new EpochRange(0, leaderEpoch + 1));
    }
    Map<Integer, Integer> recordEpochs = new HashMap<>();
    while (!ranges.isEmpty()) {
      Map<Integer, Integer> queries = new HashMap<>();
      ranges.forEach((partition, range) -> queries.put(partition, range.getMiddle()));
      Map<Integer, EpochEnd> ends = inspector.fetchEpochEnds(metadata, queries);
      ranges.replaceAll(
          (partition, range) -> {
            if (Objects.requireNonNull(ends.get(partition)).offset()
                < offsets.getOrDefault(partition, 0L))
              return new EpochRange(range.getMiddle() + 1, range.high());
            recordEpochs.put(partition, range.getMiddle());
            return new EpochRange(range.low(), range.getMiddle());
          });
      ranges.values().removeIf(range -> range.low() == range.high());
    }
    // Listed last, because a leader forgets the epochs of the records that it deletes.
    inspector
        .listOffsets(metadata, recordEpochs.keySet(), ListOffsetsRequest.EARLIEST_TIMESTAMP)
        .forEach(
            (partition, firstOffset) -> {
              if (firstOffset >= offsets.getOrDefault(partition, 0L))
                recordEpochs.remove(partition);
            });
    return recordEpochs;
  }

  /** Halts if a new leader lacks a record below the end offset of a bounded position. */
  void verifyEndOffsets(TopicMetadata metadata, List<KafkaPosition> positions) throws IOException {
    for (KafkaPosition position : positions) {
      int partition = position.partition();
      Leader leader = metadata.leadersByPartition().get(partition);
      if (!position.isBounded()
          || leader == null
          || leader.epoch()
              <= endLeaderEpochsByPartition.getOrDefault(partition, position.endLeaderEpoch()))
        continue;
      int recordEpoch = position.endRecordEpoch();
      EpochEnd end =
          fetchEpochEnd(
              metadata,
              partition,
              recordEpoch == NO_EPOCH ? position.endLeaderEpoch() : recordEpoch);
      if (end.offset() < position.endOffset() || end.epoch() < recordEpoch) {
        throw InputFailures.createTruncated(
            position.topic().topicName(), partition, position.endOffset());
      }
      endLeaderEpochsByPartition.put(partition, leader.epoch());
    }
  }

  /** Halts unless the leader's log continues {@code position}. It asks once for each epoch. */
  void verifyPosition(TopicMetadata metadata, KafkaPosition position) throws IOException {
    int partition = position.partition();
    int recordEpoch = position.leaderEpoch();
    if (recordEpoch == NO_EPOCH) return;
    int leaderEpoch = inspector.getLeader(metadata, partition).epoch();
    Match match = matchesByPartition.get(partition);
    if (leaderEpoch <= recordEpoch
        || (match != null
            && match.leaderEpoch() == leaderEpoch
            && match.recordEpoch() == recordEpoch
            && match.endOffset() >= position.offset())) return;
    EpochEnd end = fetchEpochEnd(metadata, partition, recordEpoch);
    verifyEpochEnd(metadata, position, end);
    matchesByPartition.put(
        partition,
        new Match(
            leaderEpoch,
            recordEpoch,
            end.epoch() == recordEpoch ? end.offset() : position.offset()));
  }

  /**
   * Halts unless {@code end}, the leader's answer for the epoch of {@code position}, is that of a
   * log which continues the position. A replica also lacks an epoch whose batches were all
   * compacted before it copied the log. It then has no record of an earlier epoch in their place.
   */
  void verifyEpochEnd(TopicMetadata metadata, KafkaPosition position, EpochEnd end)
      throws IOException {
    if (end.offset() < position.offset()
        || (end.epoch() < position.leaderEpoch()
            && fetchPrecedingEpoch(metadata, position) < position.leaderEpoch())) {
      throw InputFailures.createTruncated(
          position.topic().topicName(), position.partition(), position.offset());
    }
  }

  /** Returns the epoch of the leader's first batch from the offset before {@code position} on. */
  private int fetchPrecedingEpoch(TopicMetadata metadata, KafkaPosition position)
      throws IOException {
    long firstOffset =
        inspector
            .listOffsets(
                metadata, List.of(position.partition()), ListOffsetsRequest.EARLIEST_TIMESTAMP)
            .getOrDefault(position.partition(), 0L);
    long offset = Math.max(firstOffset, position.offset() - 1);
    Iterator<? extends RecordBatch> batches =
        FetchResponse.recordsOrFail(
                inspector.fetchBatches(metadata, position.withOffset(offset, NO_EPOCH), 1))
            .batches()
            .iterator();
    if (!batches.hasNext()) throw new IOException(InputFailures.describeMissingBatch(offset));
    return batches.next().partitionLeaderEpoch();
  }

  private EpochEnd fetchEpochEnd(TopicMetadata metadata, int partition, int epoch)
      throws IOException {
    return Objects.requireNonNull(
        inspector.fetchEpochEnds(metadata, Map.of(partition, epoch)).get(partition));
  }
}
