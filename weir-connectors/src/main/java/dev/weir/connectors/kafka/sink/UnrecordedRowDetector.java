package dev.weir.connectors.kafka.sink;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Finds rows that were committed after the last commit record, which publishing would repeat. */
final class UnrecordedRowDetector {
  private final CommittedRecordReader reader;
  private final List<TopicPartition> partitions;
  private final OptionalLong ownProducerId;

  /**
   * The search ends at aborted rows of {@code ownProducerId}, because their session had found
   * nothing before them. That does not hold after an aborted commit record, whose rows may have
   * been committed after that session opened.
   */
  UnrecordedRowDetector(
      RetryingClient client, List<TopicPartition> partitions, OptionalLong ownProducerId) {
    this.reader = new CommittedRecordReader(client);
    this.partitions = partitions;
    this.ownProducerId = ownProducerId;
  }

  /** Returns the last batch of each partition that has such rows. */
  Map<TopicPartition, RecordBatch> findUnrecordedRows(
      long lastCheckpoint, Map<String, RowPosition> lastPositions, boolean hasAbortedCommit)
      throws IOException {
    Map<TopicPartition, RecordBatch> batches = new HashMap<>();
    for (var end : reader.readEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED).entrySet()) {
      TopicPartition partition = end.getKey();
      RowPosition recorded = lastPositions.get(partition.toString());
      if (recorded == null
          || (hasAbortedCommit && end.getValue() > recorded.endOffset())
          || needsSearch(partition, recorded.endOffset(), end.getValue())) {
        reader
            .findLastCommittedBatch(
                partition,
                end.getValue(),
                batch -> recorded != null || RowBatchEncoder.readCheckpoint(batch).isPresent())
            .filter(batch -> isUnrecorded(batch, lastCheckpoint, recorded))
            .ifPresent(batch -> batches.put(partition, batch));
      }
    }
    return batches;
  }

  private static boolean isUnrecorded(
      RecordBatch batch, long lastCheckpoint, @Nullable RowPosition recorded) {
    OptionalLong checkpoint = RowBatchEncoder.readCheckpoint(batch);
    if (recorded == null) return checkpoint.orElse(0) > lastCheckpoint;
    // Rows that replace aborted ones follow their commit record's position.
    return batch.lastOffset() >= recorded.endOffset()
        && !checkpoint.equals(OptionalLong.of(lastCheckpoint));
  }

  private boolean needsSearch(TopicPartition partition, long recordedOffset, long endOffset)
      throws IOException {
    if (endOffset <= recordedOffset) return false;
    long startOffset = Math.max(recordedOffset, reader.readStartOffset(partition));
    long tailOffset = Math.max(startOffset, endOffset - CommittedRecordReader.TAIL_OFFSET_COUNT);
    List<RecordBatch> tail =
        reader.listBatches(
            partition,
            tailOffset,
            endOffset,
            IsolationLevel.READ_COMMITTED,
            (batch, _) -> batch.isTransactional());
    return (tailOffset > startOffset && tail.stream().allMatch(RecordBatch::isControlBatch))
        || tail.stream()
            .anyMatch(
                batch ->
                    CommittedRecordReader.isMarker(batch, ControlRecordType.COMMIT)
                        || !ownProducerId.equals(OptionalLong.of(batch.producerId())));
  }
}
