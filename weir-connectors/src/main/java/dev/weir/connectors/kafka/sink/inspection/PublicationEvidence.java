package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.RowPosition;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Attempt;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Decision;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * What an output holds of the transactions that follow one commit record, as the input of {@link
 * PublicationRule}.
 *
 * @param previousCheckpoint the number in that commit record, or 0 if there is none
 * @param abortedEntries the job's aborted commit records after it
 * @param visibleEntry the next commit record, if the evidence is for its checkpoint
 * @param logs the partitions in question, from the end of the previous checkpoint's rows
 */
record PublicationEvidence(
    long previousCheckpoint,
    List<CommitEntry> abortedEntries,
    Optional<CommitEntry> visibleEntry,
    Map<TopicPartition, PartitionLog> logs) {
  /** Leaves no partition in question. */
  static final PublicationEvidence EMPTY =
      new PublicationEvidence(0, List.of(), Optional.empty(), Map.of());

  /** Returns whether any partition has, or had, a record in its range. */
  boolean hasOffsets() {
    return logs.values().stream().anyMatch(log -> log.startOffset() < log.endOffset());
  }

  /**
   * Applies the rule to each partition in question.
   *
   * @param mayBeCommitted whether the job may have attempted to commit {@code commit} before, which
   *     a lost commit record would not show
   */
  Map<TopicPartition, Decision> decidePartitions(
      CommitRecord commit, Map<TopicPartition, Long> rowCounts, boolean mayBeCommitted) {
    Map<TopicPartition, Decision> decisions = new LinkedHashMap<>();
    logs.forEach(
        (partition, log) -> {
          long rowCount = rowCounts.getOrDefault(partition, 0L);
          decisions.put(
              partition,
              PublicationRule.decidePartition(
                  createQuery(partition, commit, rowCount, mayBeCommitted), log));
        });
    return decisions;
  }

  /**
   * For a partition whose verdict is {@code UNKNOWN}, with no row known to be committed, returns
   * how many distinct keys in its rows of {@code commit} prove them absent. The keys of another
   * checkpoint are unknown.
   */
  OptionalLong findRequiredKeyCount(
      TopicPartition partition, CommitRecord commit, long rowCount, boolean mayBeCommitted) {
    if (!Stream.concat(abortedEntries.stream(), visibleEntry.stream())
        .allMatch(entry -> entry.hasSameCheckpoint(commit))) return OptionalLong.empty();
    return PublicationRule.computeRequiredKeyCount(
            createQuery(partition, commit, rowCount, mayBeCommitted),
            Objects.requireNonNull(logs.get(partition)))
        .stream()
        .filter(keyCount -> keyCount <= rowCount)
        .findFirst();
  }

  /** Applies the rule to the checkpoint of {@link #visibleEntry}, with that record's row counts. */
  Map<TopicPartition, Decision> decideVisibleEntry() {
    if (visibleEntry.isEmpty()) return Map.of();
    CommitEntry entry = visibleEntry.get();
    Map<TopicPartition, Long> rowCounts = new LinkedHashMap<>();
    logs.forEach((partition, log) -> rowCounts.put(partition, getRowCount(entry, partition, log)));
    return decidePartitions(entry.commit(), rowCounts, /* mayBeCommitted= */ true);
  }

  /** Leaves in question only the partitions whose rows of {@link #visibleEntry} can be repaired. */
  PublicationEvidence selectAbsentPartitions() {
    Map<TopicPartition, PartitionLog> absentLogs = new LinkedHashMap<>(logs);
    decideVisibleEntry()
        .forEach(
            (partition, decision) -> {
              if (decision.verdict() != PublicationRule.Verdict.ABSENT)
                absentLogs.remove(partition);
            });
    return new PublicationEvidence(previousCheckpoint, abortedEntries, visibleEntry, absentLogs);
  }

  private Query createQuery(
      TopicPartition partition, CommitRecord commit, long rowCount, boolean mayBeCommitted) {
    long minUncertainRowCount =
        mayBeCommitted && rowCount > 0 ? rowCount : PublicationRule.NO_UNCERTAIN_ROWS;
    List<Attempt> attempts = new ArrayList<>();
    for (CommitEntry entry :
        Stream.concat(abortedEntries.stream(), visibleEntry.stream()).toList()) {
      boolean isSameCheckpoint = entry.hasSameCheckpoint(commit);
      Optional<RowPosition> written = entry.findPosition(partition).filter(RowPosition::hasMarker);
      if (written.isPresent()) {
        long writtenRowCount = isSameCheckpoint ? rowCount : written.get().rowCount();
        minUncertainRowCount = Math.min(minUncertainRowCount, Math.max(1, writtenRowCount));
      }
      if (isSameCheckpoint) {
        attempts.add(
            new Attempt(
                entry.producer(),
                written.map(RowPosition::rowEndOffset).orElse(Long.MAX_VALUE),
                visibleEntry.filter(entry::equals).isPresent()));
      }
    }
    return new Query(
        previousCheckpoint, commit.checkpoint(), rowCount, minUncertainRowCount, attempts);
  }

  /** Without a recorded count, it takes the rows' sequence number, or else an upper bound. */
  private static long getRowCount(CommitEntry entry, TopicPartition partition, PartitionLog log) {
    RowPosition position = entry.findPosition(partition).orElseThrow();
    if (position.rowCount() != RowPosition.UNKNOWN_ROW_COUNT) return position.rowCount();
    return log.runs().stream()
        .filter(run -> run.producer().equals(entry.producer()))
        .filter(run -> run.endOffset() == position.rowEndOffset())
        .mapToLong(PartitionLog.Run::endSequence)
        .findFirst()
        .orElse(Math.max(1, position.rowEndOffset() - log.startOffset()));
  }
}
