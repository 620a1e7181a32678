package dev.weir.connectors.kafka.sink.commit;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.FencedException;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.ProducerIdentity;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads the topic of commit records. */
public final class CommitLog {
  /** A commit and an aborted attempt take two offsets each, so this range usually has a commit. */
  private static final long FIRST_SEARCH_OFFSET_COUNT = 4;

  private final CommittedRecordReader reader;
  private final TopicPartition partition;

  public CommitLog(RetryingClient client, String topicName) {
    reader = new CommittedRecordReader(client);
    partition = new TopicPartition(topicName, 0);
  }

  public TopicPartition getPartition() {
    return partition;
  }

  public long readEndOffset(IsolationLevel isolation) throws IOException {
    return reader.readEndOffset(partition, isolation);
  }

  /**
   * Returns the last committed record before {@code endOffset}, or empty if there never was one.
   */
  public Optional<CommitEntry> findLastCommit(long endOffset) throws IOException {
    if (endOffset == 0) return Optional.empty();
    long logStartOffset = reader.readStartOffset(partition);
    long rangeEnd = endOffset;
    for (long offsetCount = FIRST_SEARCH_OFFSET_COUNT;
        rangeEnd > logStartOffset;
        offsetCount *= 2) {
      long rangeStart = Math.max(logStartOffset, rangeEnd - offsetCount);
      List<RecordBatch> batches =
          reader.listBatches(
              partition,
              rangeStart,
              rangeEnd,
              IsolationLevel.READ_COMMITTED,
              CommitLog::hasVisibleRecord);
      if (!batches.isEmpty()) return Optional.of(CommitEntry.decodeBatch(batches.getLast()));
      rangeEnd = rangeStart;
    }
    if (logStartOffset > 0) {
      throw new JobHaltedException(
          "Topic %s has no commit record, and its records before offset %d were deleted, so what was published is unknown. Choose another --output."
              .formatted(partition.topic(), logStartOffset));
    }
    return Optional.empty();
  }

  /** Returns the commit records of {@code jobId} in a range of offsets, aborted ones included. */
  public List<CommitEntry> listEntries(String jobId, long startOffset, long endOffset)
      throws IOException {
    List<CommitEntry> entries = new ArrayList<>();
    for (RecordBatch batch :
        reader.listBatches(
            partition,
            startOffset,
            endOffset,
            IsolationLevel.READ_COMMITTED,
            (candidate, _) -> !candidate.isControlBatch())) {
      CommitEntry.tryDecodeBatch(batch)
          .filter(entry -> entry.commit().jobId().equals(jobId))
          .ifPresent(entries::add);
    }
    return entries;
  }

  /**
   * Returns whether the log cannot have lost a record after {@code lastEntry}. A transaction
   * commits only after its record was accepted, so one without a record has then committed nowhere.
   *
   * <p>The topic must have been synced throughout. If its leader has changed, it must also show
   * that the next transaction was aborted before its record.
   */
  public boolean hasAllRecordsAfter(CommitEntry lastEntry, long endOffset, boolean isSynced)
      throws IOException {
    if (!isSynced || !lastEntry.isSynced()) return false;
    int leaderEpoch =
        Objects.requireNonNull(reader.readLogEnds(List.of(partition)).get(partition)).leaderEpoch();
    if (reader.readUncommittedBatch(partition, lastEntry.offset()).partitionLeaderEpoch()
        == leaderEpoch) {
      return true;
    }
    return reader
        .findBatch(
            partition,
            lastEntry.offset() + 1,
            endOffset,
            IsolationLevel.READ_UNCOMMITTED,
            (batch, _) -> !CommittedRecordReader.isMarker(batch, ControlRecordType.COMMIT))
        .filter(RecordBatch::isControlBatch)
        .isPresent();
  }

  /** Returns the last commit record that precedes all open transactions. */
  public Optional<CommitEntry> findLastStableCommit() throws IOException {
    return findLastCommit(readEndOffset(IsolationLevel.READ_COMMITTED));
  }

  /**
   * Returns whether {@code producer} has a committed record, given that its transaction has a row
   * at each of {@code rowOffsets}.
   */
  public boolean hasCommitOf(ProducerIdentity producer, Map<TopicPartition, Long> rowOffsets)
      throws IOException {
    Optional<CommitEntry> entry = findLastStableCommit();
    Map<TopicPartition, Long> earlierRows = new HashMap<>(rowOffsets);
    while (entry.isPresent()) {
      CommitEntry current = entry.get();
      earlierRows.entrySet().removeIf(row -> !current.isAfterOffset(row.getKey(), row.getValue()));
      if (earlierRows.isEmpty()) return false;
      if (current.producer().equals(producer)) return true;
      entry = findLastCommit(current.offset());
    }
    return false;
  }

  /**
   * Checks that the uncommitted record at {@code recordOffset} directly follows the last commit
   * that a session knows of. The session has seen the log up to {@code knownEndOffset}.
   */
  public void checkNoCommitBetween(long knownEndOffset, long recordOffset) throws IOException {
    if (recordOffset < knownEndOffset) {
      throw new IOException(
          "Topic %s was truncated or recreated: its end went from offset %d to %d"
              .formatted(partition.topic(), knownEndOffset, recordOffset));
    }
    // The rows of an aborted record may be committed in other partitions.
    if (reader
        .findBatch(
            partition,
            knownEndOffset,
            recordOffset,
            IsolationLevel.READ_COMMITTED,
            (batch, _) -> !batch.isControlBatch())
        .isPresent()) {
      throw new FencedException(
          "Another writer has committed or aborted a record in topic %s between offsets %d and %d"
              .formatted(partition.topic(), knownEndOffset, recordOffset));
    }
  }

  /** Waits for the marker of the record at {@code recordOffset}, and checks that it is a commit. */
  public CommitEntry confirmCommit(long recordOffset) throws IOException {
    Optional<RecordBatch> batch = findVisibleBatch(partition, recordOffset, recordOffset + 1);
    if (batch.isEmpty()) {
      throw new IOException(
          "Kafka has aborted the commit record at offset %d of topic %s"
              .formatted(recordOffset, partition.topic()));
    }
    return CommitEntry.decodeBatch(batch.get());
  }

  /** Returns one of {@code partitions} that has a committed record, if there is one. */
  public Optional<TopicPartition> findPartitionWithRows(List<TopicPartition> partitions)
      throws IOException {
    for (var end : reader.readEndOffsets(partitions, IsolationLevel.READ_COMMITTED).entrySet()) {
      TopicPartition candidate = end.getKey();
      if (end.getValue() > 0
          && findVisibleBatch(candidate, reader.readStartOffset(candidate), end.getValue())
              .isPresent()) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  public String describeRowsWithoutCommit(TopicPartition partitionWithRows) {
    return "Topic %s has records, but %s has no commit record: either they are not Weir's, or the commit records were lost. Choose another --output, or delete the topics."
        .formatted(partitionWithRows.topic(), partition.topic());
  }

  private Optional<RecordBatch> findVisibleBatch(
      TopicPartition source, long startOffset, long endOffset) throws IOException {
    return reader.findBatch(
        source, startOffset, endOffset, IsolationLevel.READ_COMMITTED, CommitLog::hasVisibleRecord);
  }

  private static boolean hasVisibleRecord(RecordBatch batch, boolean isVisible) {
    return isVisible && batch.iterator().hasNext();
  }
}
