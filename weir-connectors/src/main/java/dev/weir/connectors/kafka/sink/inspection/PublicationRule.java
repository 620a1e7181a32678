package dev.weir.connectors.kafka.sink.inspection;

import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Kind;
import dev.weir.connectors.kafka.sink.inspection.PartitionLog.Run;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Decides whether one partition has the rows of one checkpoint. It is a pure function; see
 * journal/kafka-publication-rule.md for the proof.
 *
 * <p>Invariants: {@link Verdict#PRESENT} means that exactly one complete copy was committed, and
 * {@link Verdict#ABSENT} that the partition has committed no row after the previous checkpoint's.
 */
final class PublicationRule {
  /** The {@link Query#minUncertainRowCount} if no commit was attempted. */
  static final long NO_UNCERTAIN_ROWS = Long.MAX_VALUE;

  enum Verdict {
    PRESENT,
    ABSENT,
    /** Retention or compaction has removed the offsets that would tell. */
    UNKNOWN,
    /**
     * The partition has committed only some rows of the checkpoint, too many, or several copies.
     */
    WRONG_ROW_COUNT,
    /** The partition has committed rows that no commit record of the checkpoint accounts for. */
    UNRECORDED_ROWS
  }

  /**
   * A transaction that has written a commit record of exactly the checkpoint in question.
   *
   * @param rowEndOffset the end of its rows in the partition, or {@link Long#MAX_VALUE} for none
   * @param isRecordVisible whether that record is committed. If so, the attempt has itself found
   *     the rows absent before it wrote them.
   */
  record Attempt(ProducerIdentity producer, long rowEndOffset, boolean isRecordVisible) {}

  /**
   * @param previousCheckpoint the number in the commit record that precedes the attempts, or 0
   * @param rowCount the checkpoint's rows in the partition
   * @param minUncertainRowCount the fewest rows that a transaction may have committed there since
   *     {@code previousCheckpoint}, whichever checkpoint it had
   */
  record Query(
      long previousCheckpoint,
      long checkpoint,
      long rowCount,
      long minUncertainRowCount,
      List<Attempt> attempts) {}

  /** {@code committedRowCount} counts the checkpoint's rows that are known to be committed. */
  record Decision(Verdict verdict, long committedRowCount) {}

  private PublicationRule() {}

  /** {@code log} must start at an offset that was durable before the first attempt wrote rows. */
  static Decision decidePartition(Query query, PartitionLog log) {
    boolean isRecorded = query.attempts().stream().anyMatch(Attempt::isRecordVisible);
    Map<ProducerIdentity, Long> rowCountsByTransaction = new HashMap<>();
    for (Run run : log.runs()) {
      if (run.kind() != Kind.ROWS || run.checkpoint() <= query.previousCheckpoint()) continue;
      // Only the holder of a visible commit record's checkpoint writes rows without a record.
      if (run.checkpoint() == query.checkpoint()
          && (isRecorded
              || query.attempts().stream()
                  .anyMatch(attempt -> attempt.producer().equals(run.producer())))) {
        rowCountsByTransaction.put(run.producer(), run.endSequence());
      } else if (!isRecorded) {
        return new Decision(Verdict.UNRECORDED_ROWS, 0);
      }
    }
    long count = rowCountsByTransaction.values().stream().mapToLong(Long::longValue).sum();
    return new Decision(
        rowCountsByTransaction.size() > 1
            ? Verdict.WRONG_ROW_COUNT
            : decideVerdict(query, log, count),
        count);
  }

  private static Verdict decideVerdict(Query query, PartitionLog log, long committedRowCount) {
    if (committedRowCount > query.rowCount()) return Verdict.WRONG_ROW_COUNT;
    if (committedRowCount > 0 && committedRowCount == query.rowCount()) return Verdict.PRESENT;
    boolean hasCommitMarker =
        query.rowCount() > 0
            && query.attempts().stream()
                .anyMatch(attempt -> hasMarker(log, attempt, Kind.COMMIT_MARKER));
    if (committedRowCount == 0 && !hasCommitMarker) {
      return canHideCommittedRows(query, log) ? Verdict.UNKNOWN : Verdict.ABSENT;
    }
    // Retention deletes a prefix, so it cannot have deleted rows that follow counted ones.
    long startOffset = committedRowCount == 0 ? log.startOffset() : log.retainedOffset();
    if (countMissingOffsets(log, startOffset, log.endOffset())
        < query.rowCount() - committedRowCount) {
      return Verdict.WRONG_ROW_COUNT;
    }
    return hasCommitMarker ? Verdict.PRESENT : Verdict.UNKNOWN;
  }

  /** Returns whether the missing offsets suffice for all rows of a committed transaction. */
  private static boolean canHideCommittedRows(Query query, PartitionLog log) {
    return computeRequiredKeyCount(query, log).orElse(Long.MAX_VALUE) > 1;
  }

  /**
   * Returns how many distinct keys the uncertain rows must have so that the missing offsets cannot
   * have held them as committed rows, or empty if no number suffices.
   */
  static OptionalLong computeRequiredKeyCount(Query query, PartitionLog log) {
    long startOffset =
        query.attempts().stream()
            .filter(
                attempt -> attempt.isRecordVisible() && hasMarker(log, attempt, Kind.ABORT_MARKER))
            .mapToLong(Attempt::rowEndOffset)
            .findFirst()
            .orElse(log.startOffset());
    long missingCount = countMissingOffsets(log, startOffset, log.endOffset());
    if (missingCount < query.minUncertainRowCount()) return OptionalLong.of(0);
    long otherCount =
        log.runs().stream()
            .filter(run -> run.kind() != Kind.ABORTED_RECORDS && run.kind() != Kind.ABORT_MARKER)
            .mapToLong(run -> countOverlap(run, startOffset, log.endOffset()))
            .sum();
    // Committed rows need a marker, and compaction needs a later record for each of their keys.
    long spareCount = missingCount - query.minUncertainRowCount() + otherCount;
    return spareCount > 0 && startOffset < log.retainedOffset()
        ? OptionalLong.empty()
        : OptionalLong.of(spareCount);
  }

  /** Only the producer's first marker after the rows counts, so no offset before it may be lost. */
  private static boolean hasMarker(PartitionLog log, Attempt attempt, Kind kind) {
    return log.runs().stream()
        .filter(run -> run.kind() == Kind.COMMIT_MARKER || run.kind() == Kind.ABORT_MARKER)
        .filter(run -> run.producer().id() == attempt.producer().id())
        .filter(run -> run.startOffset() >= attempt.rowEndOffset())
        .findFirst()
        .filter(marker -> marker.kind() == kind && attempt.producer().isEndedBy(marker.producer()))
        .filter(
            marker -> countMissingOffsets(log, attempt.rowEndOffset(), marker.startOffset()) == 0)
        .isPresent();
  }

  private static long countMissingOffsets(PartitionLog log, long startOffset, long endOffset) {
    return Math.max(0, endOffset - startOffset)
        - log.runs().stream().mapToLong(run -> countOverlap(run, startOffset, endOffset)).sum();
  }

  private static long countOverlap(Run run, long startOffset, long endOffset) {
    return Math.max(
        0, Math.min(run.endOffset(), endOffset) - Math.max(run.startOffset(), startOffset));
  }
}
