package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads and checks an output for a new session, which has fenced the earlier writers. */
final class OutputStateReader {
  private final CommitLog commitLog;
  private final List<TopicPartition> rowPartitions;
  private final RowLossDetector lossDetector;
  private final AbortedRowDetector abortDetector;
  private final UnrecordedRowDetector unrecordedDetector;

  OutputStateReader(
      RetryingClient client,
      CommitLog commitLog,
      List<TopicPartition> rowPartitions,
      RowLossDetector lossDetector,
      OptionalLong ownProducerId) {
    this.commitLog = commitLog;
    this.rowPartitions = rowPartitions;
    this.lossDetector = lossDetector;
    abortDetector = new AbortedRowDetector(client, rowPartitions);
    unrecordedDetector = new UnrecordedRowDetector(client, rowPartitions, ownProducerId);
  }

  OutputState readState(SessionContext context, long acceptedLossCheckpoint) throws IOException {
    // The last stable offset could precede the last commit, if another producer has a transaction.
    long endOffset = commitLog.readEndOffset(IsolationLevel.READ_UNCOMMITTED);
    Optional<CommitEntry> lastEntry = commitLog.findLastCommit(endOffset);
    if (lastEntry.isEmpty()) return readStateWithoutCommit(context, endOffset);

    CommitRecord commit = lastEntry.get().commit();
    boolean isOwnCommit = commit.jobId().equals(context.getJobId());
    if (isOwnCommit && commit.epoch() > context.getEpoch()) {
      throw new FencedException(
          "A session of epoch %d cannot publish, because epoch %d has published checkpoint %d"
              .formatted(context.getEpoch(), commit.epoch(), commit.checkpoint()));
    }
    CommitEntry entry =
        isOwnCommit && commit.checkpoint() != acceptedLossCheckpoint
            ? lastEntry.get()
            : lastEntry.get().withoutPositions();
    lossDetector.checkCommit(commit.checkpoint(), entry.positions());
    List<CommitEntry> abortedCommits =
        commitLog.listEntries(context.getJobId(), entry.offset() + 1, endOffset);
    return new OutputState(
        endOffset,
        Optional.of(entry),
        abortDetector.findAbortedRows(entry),
        abortedCommits,
        unrecordedDetector.findUnrecordedRows(
            commit.checkpoint(), entry.positions(), !abortedCommits.isEmpty()));
  }

  private OutputState readStateWithoutCommit(SessionContext context, long endOffset)
      throws IOException {
    // The positions must precede the search, to show a later truncation of the rows that it finds.
    lossDetector.checkCommit(0, Map.of());
    List<CommitEntry> abortedCommits = commitLog.listEntries(context.getJobId(), 0, endOffset);
    Map<TopicPartition, RecordBatch> unrecordedRows =
        unrecordedDetector.findUnrecordedRows(0, Map.of(), !abortedCommits.isEmpty());
    // Otherwise the rows may be a part of the job's first checkpoint.
    if (abortedCommits.isEmpty() || unrecordedRows.isEmpty()) {
      Optional<TopicPartition> partitionWithRows = commitLog.findPartitionWithRows(rowPartitions);
      if (partitionWithRows.isPresent()) {
        // A later epoch may have published them since the commit log was read.
        context.checkEpoch();
        throw new JobHaltedException(commitLog.describeRowsWithoutCommit(partitionWithRows.get()));
      }
    }
    return new OutputState(endOffset, Optional.empty(), Map.of(), abortedCommits, unrecordedRows);
  }
}
