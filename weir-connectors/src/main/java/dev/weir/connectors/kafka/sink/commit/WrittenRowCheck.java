package dev.weir.connectors.kafka.sink.commit;

import dev.weir.api.sink.FencedException;
import dev.weir.connectors.kafka.sink.chunk.RecordEncoder;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader.OffsetRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Checks that one partition has all rows that it has accepted for an open transaction. They are
 * still staged, so after a failure another transaction can write them again.
 *
 * @param range from the end of the previous commit to the partition's end
 */
record WrittenRowCheck(
    CommittedRecordReader reader,
    TopicPartition partition,
    OffsetRange range,
    long checkpoint,
    long rowCount) {
  /**
   * Returns whether the range has exactly the transaction's rows, and no other record.
   *
   * @param isLogIntact whether the log is known not to have been truncated
   * @throws IOException if the range is too short for the rows
   */
  boolean hasOnlyRows(boolean isLogIntact) throws IOException {
    long offsetCount = range.endOffset() - range.startOffset();
    checkRowCount(offsetCount);
    if (offsetCount > rowCount) return false;
    // A repeated marker or a foreign record may have the offset of a lost row.
    return isLogIntact
        || rowCount == 0
        || (hasRowBatch(range.startOffset(), batch -> batch.baseSequence() == 0)
            && hasRowBatch(range.endOffset() - 1, batch -> batch.lastSequence() + 1L == rowCount));
  }

  /** Reads the whole range, and counts the rows of {@code producerId}. */
  void checkAllBatches(long producerId) throws IOException {
    Map<Long, Long> rowCountsByProducerId = new HashMap<>();
    if (reader
        .findBatch(
            partition,
            range.startOffset(),
            range.endOffset(),
            IsolationLevel.READ_UNCOMMITTED,
            (batch, _) -> {
              if (RecordEncoder.readCheckpoint(batch).isPresent()) {
                rowCountsByProducerId.merge(
                    batch.producerId(), batch.nextOffset() - batch.baseOffset(), Long::sum);
              }
              return batch.isControlBatch()
                  && rowCountsByProducerId.containsKey(batch.producerId());
            })
        .isPresent()) {
      throw new FencedException(
          "Kafka partition %s has aborted rows that it accepted for checkpoint %d, or another session has written there"
              .formatted(partition, checkpoint));
    }
    checkRowCount(rowCountsByProducerId.getOrDefault(producerId, 0L));
  }

  private void checkRowCount(long actualCount) throws IOException {
    if (actualCount < rowCount) {
      throw new IOException(
          "Kafka partition %s has %d of the %d rows that it accepted for checkpoint %d"
              .formatted(partition, actualCount, rowCount, checkpoint));
    }
  }

  private boolean hasRowBatch(long offset, Predicate<RecordBatch> filter) throws IOException {
    RecordBatch batch = reader.readUncommittedBatch(partition, offset);
    return RecordEncoder.readCheckpoint(batch).orElse(0) == checkpoint && filter.test(batch);
  }
}
