package dev.weir.connectors.kafka.sink;

import dev.weir.api.sink.CommitRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * What a session knows of its output, with all earlier transactions settled. Kafka can commit a
 * transaction in some partitions and abort it in others; see journal/kafka-partial-aborts.md.
 *
 * @param endOffset how far the commits topic is known
 * @param abortedEndOffsets the end of each partition that lacks its rows of {@code lastCommit}
 * @param abortedCommits the job's aborted commit records after {@code lastCommit}
 * @param unrecordedRows the last batch of each partition with committed rows after {@code
 *     lastCommit}
 */
record OutputState(
    long endOffset,
    Optional<CommitEntry> lastCommit,
    Map<TopicPartition, Long> abortedEndOffsets,
    List<CommitEntry> abortedCommits,
    Map<TopicPartition, RecordBatch> unrecordedRows) {

  /** Returns the state after a commit that every partition has confirmed. */
  static OutputState createComplete(long endOffset, CommitEntry lastCommit) {
    return new OutputState(endOffset, Optional.of(lastCommit), Map.of(), List.of(), Map.of());
  }

  boolean isLastCommitPartial() {
    return !abortedEndOffsets.isEmpty();
  }

  boolean hasPartialCheckpoint() {
    return isLastCommitPartial() || !unrecordedRows.isEmpty();
  }

  /** Describes the rows that publishing {@code commit} would repeat or leave out. */
  Optional<String> findConflict(CommitRecord commit, Map<TopicPartition, Long> rowCounts) {
    for (Map.Entry<TopicPartition, RecordBatch> rows : unrecordedRows.entrySet()) {
      // Each transaction's sequence numbers start at 0.
      if (rows.getValue().lastSequence() + 1L != rowCounts.getOrDefault(rows.getKey(), 0L)
          || abortedCommits.stream()
              .filter(entry -> entry.hasSameCheckpoint(commit))
              .noneMatch(entry -> entry.producer().hasWritten(rows.getValue()))) {
        return Optional.of(
            "Kafka partition %s has committed rows at offset=%d, after the end of checkpoint %d, so a later commit record was lost or another producer writes there. Restore the commit record, or continue on another --output."
                .formatted(rows.getKey(), rows.getValue().lastOffset(), getLastCheckpoint()));
      }
    }
    if (!isLastCommitPartial() || lastCommit.orElseThrow().hasSameCheckpoint(commit)) {
      return Optional.empty();
    }
    TopicPartition partition = abortedEndOffsets.keySet().iterator().next();
    return Optional.of(
        RowLossDetector.formatHaltMessage(
            "topic %s partition=%d has aborted the rows of checkpoint %d"
                .formatted(partition.topic(), partition.partition(), getLastCheckpoint()),
            getLastCheckpoint()));
  }

  /** Returns whether {@code partition} lacks its rows of a checkpoint that has no conflict. */
  boolean lacksRows(TopicPartition partition) {
    return isLastCommitPartial()
        ? abortedEndOffsets.containsKey(partition)
        : !unrecordedRows.containsKey(partition);
  }

  private long getLastCheckpoint() {
    return lastCommit.map(entry -> entry.commit().checkpoint()).orElse(0L);
  }
}
