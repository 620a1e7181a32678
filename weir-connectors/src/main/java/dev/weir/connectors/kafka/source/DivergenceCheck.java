package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.KafkaPosition.NO_EPOCH;

import dev.weir.connectors.kafka.source.TopicInspector.EpochEnd;
import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Compares saved offsets with the log of the current leader.
 *
 * <p>Two logs are equal below an offset if the record before it has the same leader epoch in both.
 * A leader that is asked for the end of an epoch that it never had answers for an earlier one, so
 * both the epoch and the offset of its answer are compared. A broker before Kafka 4 may lose the
 * end of its log in a crash and keep its epoch, so the checksum of that record's batch is compared
 * too. So are the outcomes of the transactions that were open there, whose markers lie beyond it.
 */
final class DivergenceCheck {
  /** The log of the leader of {@code leaderEpoch} has {@code recordEpoch} up to an offset. */
  private record Match(int leaderEpoch, int recordEpoch, long endOffset) {}

  /** Changes whenever a partition's log may have been replaced. */
  private record Session(int brokerId, int leaderEpoch, long connectionCount) {}

  private final TopicInspector inspector;
  private final Map<Integer, Integer> endLeaderEpochsByPartition = new HashMap<>();
  private final Map<Integer, Match> matchesByPartition = new HashMap<>();

  private final Map<Integer, Session> verifiedSessionsByPartition = new HashMap<>();

  DivergenceCheck(TopicInspector inspector) {
    this.inspector = inspector;
  }

  /**
   * Halts if the batch before {@code position}, or before its end, was replaced. It is called after
   * records have arrived and before they are queued, and asks once for each connection.
   *
   * @param connectionCount differs from that of the last call if the reader has reconnected since
   */
  void verifyChecksums(TopicMetadata metadata, ReadPosition fetchPosition, long connectionCount)
      throws IOException {
    int partition = fetchPosition.getPartition();
    Leader leader = inspector.getLeader(metadata, partition);
    Session session = new Session(leader.broker().id(), leader.epoch(), connectionCount);
    if (session.equals(verifiedSessionsByPartition.get(partition))) return;
    KafkaPosition position = fetchPosition.toPosition();
    verifyBatch(metadata, fetchPosition, position.offset(), position.lastBatch());
    verifyBatch(metadata, fetchPosition, position.endOffset(), position.endBatch());
    verifiedSessionsByPartition.put(partition, session);
  }

  private void verifyBatch(
      TopicMetadata metadata, ReadPosition position, long offset, BatchId expected)
      throws IOException {
    Map<Long, OpenTransactions.Transaction> openTransactions =
        expected.openTransactions().transactionsByProducerId();
    if (expected.checksum() == BatchId.NO_CHECKSUM && openTransactions.isEmpty()) return;
    String topicName = position.getTopicName();
    int partition = position.getPartition();
    BatchId actual = inspector.identifyPrecedingBatch(metadata, partition, offset);
    if (actual.differsFrom(expected))
      throw InputFailures.createTruncated(topicName, partition, offset);
    Set<Long> expectedIds = expected.abortedProducerIds();
    Set<Long> actualIds = actual.abortedProducerIds();
    // Each replica's compaction forgets an aborted transaction once it has none of its batches.
    if (!position.mayBeCompacted()
        && expectedIds != null
        && actualIds != null
        && !actualIds.equals(expectedIds))
      throw InputFailures.createChangedOutcome(topicName, partition, offset);
    for (var entry : openTransactions.entrySet()) {
      if (hasOtherOutcome(metadata, partition, entry.getKey(), entry.getValue(), actualIds))
        throw InputFailures.createChangedOutcome(topicName, partition, offset);
    }
  }

  /** {@code abortedIds} are those at the position, or null if compaction has removed its batch. */
  private boolean hasOtherOutcome(
      TopicMetadata metadata,
      int partition,
      long producerId,
      OpenTransactions.Transaction transaction,
      @Nullable Set<Long> abortedIds)
      throws IOException {
    if (abortedIds != null && abortedIds.contains(producerId)) return !transaction.isAborted();
    if (abortedIds != null && !transaction.isAborted()) return false;
    TopicInspector.PrecedingBatch first =
        inspector.fetchPrecedingBatch(metadata, partition, transaction.nextOffset());
    Set<Long> firstAbortedIds = first.id().abortedProducerIds();
    return first.producerId() == producerId
        && firstAbortedIds != null
        && firstAbortedIds.contains(producerId) != transaction.isAborted();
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
      int recordEpoch = position.endBatch().leaderEpoch();
      EpochEnd end =
          inspector.fetchEpochEnd(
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
    EpochEnd end = inspector.fetchEpochEnd(metadata, partition, recordEpoch);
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
    return TopicInspector.findFirstBatch(
            inspector.fetchBatches(metadata, position.withOffset(offset, BatchId.UNKNOWN), 1))
        .orElseThrow(() -> new IOException(InputFailures.describeMissingBatch(offset)))
        .partitionLeaderEpoch();
  }
}
