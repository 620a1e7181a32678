package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.connectors.kafka.sink.client.SinkSettings;
import dev.weir.connectors.kafka.sink.commit.CommitEntry;
import dev.weir.connectors.kafka.sink.commit.RowLossDetector;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Decision;
import dev.weir.connectors.kafka.sink.inspection.PublicationRule.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * What a session knows of its output, with all earlier transactions settled, and what follows from
 * {@link PublicationRule} for its next transaction. It sends no request.
 *
 * @param endOffset how far the commits topic is known
 * @param lastEvidence for the checkpoint of {@code lastCommit}
 * @param nextEvidence for the checkpoint that follows it
 * @param mayHaveLostRecord whether rows of that checkpoint may be committed although the commits
 *     topic has no record of it
 * @param expiredPartitions those whose rows of {@code lastCommit} may have been deleted before that
 *     commit; see {@link SlowCommitCheck}
 * @param isLossAccepted whether rows of {@code lastCommit} may stay missing. Those that are absent
 *     are still written if that checkpoint is passed again.
 */
public record OutputState(
    long endOffset,
    Optional<CommitEntry> lastCommit,
    PublicationEvidence lastEvidence,
    PublicationEvidence nextEvidence,
    boolean mayHaveLostRecord,
    List<TopicPartition> expiredPartitions,
    boolean isLossAccepted) {
  /** Once a checkpoint is recorded as published, retention may delete its rows. */
  static final Set<Verdict> PUBLISHED_VERDICTS = Set.of(Verdict.PRESENT, Verdict.UNKNOWN);

  /**
   * What one transaction writes.
   *
   * @param hasCommitRecord false if the checkpoint's commit record is visible already
   * @param missingRowCounts the partitions to write
   * @param rowCounts the checkpoint's rows in each partition afterwards
   * @param keyChecks the partitions to write that may be committed only after their check
   */
  public record Plan(
      boolean hasCommitRecord,
      Map<TopicPartition, Long> missingRowCounts,
      Map<TopicPartition, Long> rowCounts,
      Map<TopicPartition, KeyCountCheck> keyChecks) {}

  /** Returns the state after a commit that every partition has confirmed. */
  public static OutputState createComplete(long endOffset, CommitEntry lastCommit) {
    return new OutputState(
        endOffset,
        Optional.of(lastCommit),
        PublicationEvidence.EMPTY,
        PublicationEvidence.EMPTY,
        /* mayHaveLostRecord= */ false,
        List.of(),
        /* isLossAccepted= */ false);
  }

  /** Returns whether an aborted commit record of the job follows {@code lastCommit}. */
  public boolean hasAbortedCommit() {
    return !nextEvidence.abortedEntries().isEmpty();
  }

  /** Returns whether the commits topic has a record of that checkpoint, even an aborted one. */
  public boolean hasCommitRecord(CommitRecord commit) {
    return Stream.concat(lastCommit.stream(), nextEvidence.abortedEntries().stream())
        .anyMatch(entry -> entry.hasSameCheckpoint(commit));
  }

  public boolean isLastCommitPartial() {
    return !expiredPartitions.isEmpty()
        || lastEvidence.decideVisibleEntry().values().stream()
            .anyMatch(decision -> decision.verdict() != Verdict.PRESENT);
  }

  /**
   * Returns what is missing of {@code commit}, which is the last commit or follows it.
   *
   * @throws JobHaltedException if writing it could repeat or leave out rows
   */
  public Plan planTransaction(
      CommitRecord commit,
      Map<TopicPartition, Long> rowCounts,
      boolean mayBeCommitted,
      SinkSettings settings) {
    boolean isRecorded = lastCommit.filter(entry -> entry.hasSameCheckpoint(commit)).isPresent();
    Map<TopicPartition, Long> missingRowCounts = new HashMap<>();
    if (isRecorded) {
      checkNotExpired();
      checkNoLaterRows(commit, Map.of());
    } else {
      checkLastRows(PUBLISHED_VERDICTS);
      missingRowCounts.putAll(rowCounts);
    }
    PublicationEvidence evidence = isRecorded ? lastEvidence : nextEvidence;
    boolean isUncertain = isRecorded || (mayBeCommitted && mayHaveLostRecord);
    Map<TopicPartition, Decision> decisions =
        evidence.decidePartitions(commit, rowCounts, isUncertain);
    Map<TopicPartition, KeyCountCheck> keyChecks = new HashMap<>();
    Map<TopicPartition, Long> finalRowCounts = new HashMap<>(rowCounts);
    decisions.forEach(
        (partition, decision) -> {
          Verdict verdict = decision.verdict();
          missingRowCounts.remove(partition);
          if (verdict == Verdict.ABSENT
              || (isRepeatable(decision)
                  && settings.acceptedRepeatCheckpoint() == commit.checkpoint())) {
            Optional.ofNullable(rowCounts.get(partition))
                .ifPresent(rowCount -> missingRowCounts.put(partition, rowCount));
          } else if (verdict != Verdict.PRESENT) {
            if (verdict == Verdict.UNRECORDED_ROWS
                || settings.acceptedLossCheckpoint() != commit.checkpoint()) {
              JobHaltedException halt = createHalt(partition, commit.checkpoint(), decision);
              long rowCount = rowCounts.getOrDefault(partition, 0L);
              OptionalLong keyCount =
                  isRepeatable(decision)
                      ? evidence.findRequiredKeyCount(partition, commit, rowCount, isUncertain)
                      : OptionalLong.empty();
              if (keyCount.isEmpty() || keyCount.getAsLong() > KeyCountCheck.MAX_KEY_COUNT)
                throw halt;
              keyChecks.put(partition, new KeyCountCheck(keyCount.getAsLong(), halt));
              missingRowCounts.put(partition, rowCount);
            } else {
              finalRowCounts.remove(partition);
            }
          }
        });
    return new Plan(!isRecorded, missingRowCounts, finalRowCounts, keyChecks);
  }

  /**
   * Throws {@link JobHaltedException} unless the committed rows end with all of the last commit.
   */
  public void checkComplete() {
    checkLastRows(Set.of(Verdict.PRESENT));
    checkNotExpired();
    if (lastCommit.isEmpty()) return;
    // The next checkpoint's row counts are unknown, and a single row is the easiest to overlook.
    Map<TopicPartition, Long> rowCounts = new HashMap<>();
    nextEvidence.logs().keySet().forEach(partition -> rowCounts.put(partition, 1L));
    checkNoLaterRows(lastCommit.get().commit(), rowCounts);
  }

  /** Rows that the rule finds aborted or unknown are written again, or have their own halt. */
  private void checkNotExpired() {
    Map<TopicPartition, Decision> decisions = lastEvidence.decideVisibleEntry();
    for (TopicPartition partition : expiredPartitions) {
      Decision decision = decisions.get(partition);
      if (decision != null && decision.verdict() != Verdict.PRESENT) continue;
      throw new JobHaltedException(
          SlowCommitCheck.formatHaltMessage(
              "Kafka has deleted rows of checkpoint %d in partition %s"
                  .formatted(getLastCheckpoint(), partition),
              getLastCheckpoint()));
    }
  }

  private void checkLastRows(Set<Verdict> acceptedVerdicts) {
    if (isLossAccepted) return;
    lastEvidence
        .decideVisibleEntry()
        .forEach(
            (partition, decision) -> {
              if (!acceptedVerdicts.contains(decision.verdict())) {
                throw createHalt(partition, getLastCheckpoint(), decision);
              }
            });
  }

  private void checkNoLaterRows(CommitRecord last, Map<TopicPartition, Long> rowCounts) {
    nextEvidence
        .decidePartitions(last, rowCounts, /* mayBeCommitted= */ mayHaveLostRecord)
        .forEach(
            (partition, decision) -> {
              if (decision.verdict() != Verdict.ABSENT) {
                throw new JobHaltedException(describeLaterRows(partition, decision.verdict()));
              }
            });
  }

  private static boolean isRepeatable(Decision decision) {
    return decision.verdict() == Verdict.UNKNOWN && decision.committedRowCount() == 0;
  }

  private JobHaltedException createHalt(
      TopicPartition partition, long checkpoint, Decision decision) {
    String name = "topic %s partition=%d".formatted(partition.topic(), partition.partition());
    return new JobHaltedException(
        switch (decision.verdict()) {
          case PRESENT -> throw new IllegalArgumentException(name + " has its rows");
          case ABSENT ->
              RowLossDetector.formatHaltMessage(
                  "%s has aborted the rows of checkpoint %d".formatted(name, checkpoint),
                  checkpoint);
          case WRONG_ROW_COUNT ->
              RowLossDetector.formatHaltMessage(
                  "%s has committed rows, but their count of %d is not the checkpoint's, so it was truncated within the rows of checkpoint %d, or another producer writes there"
                      .formatted(name, decision.committedRowCount(), checkpoint),
                  checkpoint);
          case UNKNOWN ->
              "Retention or compaction has removed the records of %s that show whether checkpoint %d was committed there. Resume the job with --accept-lost-rows %d to skip its rows in such partitions%s."
                  .formatted(
                      name,
                      checkpoint,
                      checkpoint,
                      isRepeatable(decision)
                          ? ", or with --accept-repeated-rows %d to write them"
                              .formatted(checkpoint)
                          : "");
          case UNRECORDED_ROWS ->
              describeLaterRows(partition, decision.verdict())
                  + " Restore the commit record, or continue on another --output.";
        });
  }

  private String describeLaterRows(TopicPartition partition, Verdict verdict) {
    return verdict == Verdict.UNKNOWN
        ? "Retention or compaction has removed records of Kafka partition %s that may be committed rows after checkpoint %d."
            .formatted(partition, getLastCheckpoint())
        : "Kafka partition %s has committed rows after checkpoint %d, so a later commit record was lost or aborted, or another producer writes there."
            .formatted(partition, getLastCheckpoint());
  }

  private long getLastCheckpoint() {
    return lastCommit.map(entry -> entry.commit().checkpoint()).orElse(0L);
  }
}
