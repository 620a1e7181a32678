package dev.weir.connectors.kafka.sink;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;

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
    Map<TopicPartition, Long> checkedOffsets = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> rowEnd : rowEndOffsets.entrySet()) {
      TopicPartition partition = rowEnd.getKey();
      // A deposed leader may end before the marker.
      long endOffset =
          Math.max(
              reader.readEndOffset(partition, IsolationLevel.READ_UNCOMMITTED),
              rowEnd.getValue() + 1);
      if (isAborted(partition, producerId, rowEnd.getValue(), endOffset)) {
        checkedOffsets.put(partition, endOffset);
      }
    }
    return checkedOffsets;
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
   * Is the compare-and-swap of a transaction without a commit record, whose rows start at {@code
   * firstOffsets}. It waits for open transactions before them.
   */
  void checkNoRowsBetween(
      Map<TopicPartition, Long> checkedOffsets, Map<TopicPartition, Long> firstOffsets)
      throws IOException {
    for (Map.Entry<TopicPartition, Long> first : firstOffsets.entrySet()) {
      long checkedOffset = Objects.requireNonNull(checkedOffsets.get(first.getKey()));
      if (first.getValue() < checkedOffset
          || hasVisibleRows(first.getKey(), checkedOffset, first.getValue())) {
        throw new IOException(
            "Kafka partition %s was truncated, or has rows of another writer, between offsets %d and %d"
                .formatted(first.getKey(), checkedOffset, first.getValue()));
      }
    }
  }

  /** Ignores rows that retention has deleted. */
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
            .filter(marker -> CommittedRecordReader.isMarker(marker, ControlRecordType.ABORT))
            .isPresent()
        && !hasVisibleRows(partition, rowEndOffset, endOffset);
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
