package dev.weir.connectors.kafka.sink;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the partitions that have aborted the rows of a visible commit record. A coordinator that
 * has lost its decision to commit aborts the rest of the transaction at its timeout.
 */
final class AbortedRowDetector {
  private final CommittedRecordReader reader;
  private final List<TopicPartition> partitions;

  AbortedRowDetector(RetryingClient client, List<TopicPartition> partitions) {
    this.reader = new CommittedRecordReader(client);
    this.partitions = partitions;
  }

  /**
   * Returns the partitions that lack the rows of {@code entry}, each with the offset up to which no
   * other transaction has published them.
   */
  Map<TopicPartition, Long> findAbortedRows(CommitEntry entry) throws IOException {
    Map<TopicPartition, Long> rowEndOffsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      RowPosition position = entry.positions().get(partition.toString());
      if (position != null && position.endOffset() > position.rowEndOffset()) {
        rowEndOffsets.put(partition, position.rowEndOffset());
      }
    }
    long producerId = entry.producer().id();
    // Usually each commit marker directly follows its rows, so one request to each broker suffices.
    reader
        .readMarkers(rowEndOffsets)
        .forEach(
            (partition, marker) -> {
              if (marker.producerId() == producerId
                  && CommittedRecordReader.isMarker(marker, ControlRecordType.COMMIT)) {
                rowEndOffsets.remove(partition);
              }
            });
    Map<TopicPartition, Long> abortedEndOffsets = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> rowEnd : rowEndOffsets.entrySet()) {
      TopicPartition partition = rowEnd.getKey();
      // A deposed leader may end before the marker.
      long endOffset =
          Math.max(
              reader.readEndOffset(partition, IsolationLevel.READ_UNCOMMITTED),
              rowEnd.getValue() + 1);
      if (!isAborted(partition, producerId, rowEnd.getValue(), endOffset)) continue;
      if (hasVisibleRows(partition, rowEnd.getValue(), endOffset)) {
        checkReplacementRows(entry, partition, rowEnd.getValue(), endOffset);
      } else {
        abortedEndOffsets.put(partition, endOffset);
      }
    }
    return abortedEndOffsets;
  }

  /** Checks that every partition has the rows of {@code entry}, whose markers are written. */
  void confirmRows(CommitEntry entry) throws IOException {
    Set<TopicPartition> abortedPartitions = findAbortedRows(entry).keySet();
    if (!abortedPartitions.isEmpty()) {
      throw new IOException(
          "Kafka has aborted the rows of checkpoint %d in partition %s"
              .formatted(entry.commit().checkpoint(), abortedPartitions.iterator().next()));
    }
  }

  /**
   * Checks that no other writer has published rows between {@code abortedEndOffsets} and this
   * transaction's {@code firstOffsets}, which replaces the compare-and-swap of a commit record. It
   * waits for open transactions there.
   */
  void checkNoRowsBetween(
      Map<TopicPartition, Long> abortedEndOffsets, Map<TopicPartition, Long> firstOffsets)
      throws IOException {
    for (Map.Entry<TopicPartition, Long> first : firstOffsets.entrySet()) {
      long checkedOffset = Objects.requireNonNull(abortedEndOffsets.get(first.getKey()));
      if (first.getValue() < checkedOffset
          || hasVisibleRows(first.getKey(), checkedOffset, first.getValue())) {
        throw new IOException(
            "Kafka partition %s was truncated, or has rows of another writer, between offsets %d and %d"
                .formatted(first.getKey(), checkedOffset, first.getValue()));
      }
    }
  }

  /** Ignores rows that retention has deleted. Compaction removes abort markers. */
  private boolean isAborted(
      TopicPartition partition, long producerId, long rowEndOffset, long endOffset)
      throws IOException {
    return reader.readStartOffset(partition) <= rowEndOffset
        && reader
            .findBatch(
                partition,
                rowEndOffset,
                endOffset,
                IsolationLevel.READ_COMMITTED,
                (batch, _) -> batch.isControlBatch() && batch.producerId() == producerId)
            .filter(marker -> CommittedRecordReader.isMarker(marker, ControlRecordType.COMMIT))
            .isEmpty();
  }

  /** No commit record has their position, but each transaction's sequence numbers start at 0. */
  private void checkReplacementRows(
      CommitEntry entry, TopicPartition partition, long rowEndOffset, long endOffset)
      throws IOException {
    if (reader.readStartOffset(partition) >= rowEndOffset) return;
    RecordBatch abortedBatch = reader.readUncommittedBatch(partition, rowEndOffset - 1);
    long checkpoint = entry.commit().checkpoint();
    if (entry.producer().hasWritten(abortedBatch)
        && reader
            .findLastCommittedBatch(
                partition,
                endOffset,
                batch -> RowBatchEncoder.readCheckpoint(batch).orElse(0) == checkpoint)
            .filter(batch -> batch.lastSequence() < abortedBatch.lastSequence())
            .isPresent()) {
      throw new JobHaltedException(
          RowLossDetector.formatHaltMessage(
              "topic %s partition=%d was truncated within the rows of checkpoint %d"
                  .formatted(partition.topic(), partition.partition(), checkpoint),
              checkpoint));
    }
  }

  private boolean hasVisibleRows(TopicPartition partition, long startOffset, long endOffset)
      throws IOException {
    return reader
        .findBatch(
            partition,
            startOffset,
            endOffset,
            IsolationLevel.READ_COMMITTED,
            (batch, isVisible) -> isVisible && RowBatchEncoder.readCheckpoint(batch).isPresent())
        .isPresent();
  }
}
