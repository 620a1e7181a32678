package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Tells a record batch from one that has replaced it at the same offsets.
 *
 * @param checksum the batch's CRC, or {@link #NO_CHECKSUM} if compaction has rewritten the batch,
 *     which each replica does at its own time
 */
record BatchId(int leaderEpoch, long checksum) {
  static final long NO_CHECKSUM = -1;
  static final BatchId UNKNOWN = new BatchId(KafkaPosition.NO_EPOCH, NO_CHECKSUM);

  /** Reads the header that starts at {@code index}. */
  static BatchId readHeader(ByteBuffer buffer, int index) {
    boolean isOriginal =
        !BatchHeader.hasDeleteHorizon(buffer, index)
            && BatchHeader.getRecordCount(buffer, index)
                == BatchHeader.getNextOffset(buffer, index)
                    - BatchHeader.getBaseOffset(buffer, index);
    return new BatchId(
        BatchHeader.getLeaderEpoch(buffer, index),
        isOriginal ? Integer.toUnsignedLong(BatchHeader.getCrc(buffer, index)) : NO_CHECKSUM);
  }

  static BatchId identifyBatch(RecordBatch batch) {
    Integer recordCount = batch.countOrNull(); // Null before Kafka 0.11.
    boolean isOriginal =
        recordCount != null
            && batch.deleteHorizonMs().isEmpty()
            && recordCount.longValue() == batch.nextOffset() - batch.baseOffset();
    return new BatchId(batch.partitionLeaderEpoch(), isOriginal ? batch.checksum() : NO_CHECKSUM);
  }
}
