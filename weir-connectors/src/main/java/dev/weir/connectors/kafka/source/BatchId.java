package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Tells a record batch from one that has replaced it at the same offsets.
 *
 * @param checksum the batch's CRC, or {@link #NO_CHECKSUM} if compaction has rewritten the batch,
 *     which each replica does at its own time
 * @param abortedProducerIds the producers whose transactions are open after the batch, and aborted
 *     later, or null if that is unknown. All other open ones are committed later, so this is all
 *     that the records up to the batch depend on in the rest of the log.
 */
record BatchId(int leaderEpoch, long checksum, @Nullable Set<Long> abortedProducerIds) {
  static final long NO_CHECKSUM = -1;
  static final BatchId UNKNOWN = new BatchId(KafkaPosition.NO_EPOCH, NO_CHECKSUM, null);

  /** Reads the header that starts at {@code index}, which is the next one for {@code aborts}. */
  static BatchId readHeader(ByteBuffer buffer, int index, AbortedTransactions aborts) {
    boolean isOriginal =
        !BatchHeader.hasDeleteHorizon(buffer, index)
            && BatchHeader.getRecordCount(buffer, index)
                == BatchHeader.getNextOffset(buffer, index)
                    - BatchHeader.getBaseOffset(buffer, index);
    return new BatchId(
        BatchHeader.getLeaderEpoch(buffer, index),
        isOriginal ? Integer.toUnsignedLong(BatchHeader.getCrc(buffer, index)) : NO_CHECKSUM,
        aborts.passBatch(
            BatchHeader.getProducerId(buffer, index),
            BatchHeader.isControl(buffer, index),
            BatchHeader.getNextOffset(buffer, index)));
  }

  static BatchId identifyBatch(RecordBatch batch, AbortedTransactions aborts) {
    Integer recordCount = batch.countOrNull(); // Null before Kafka 0.11.
    boolean isOriginal =
        recordCount != null
            && batch.deleteHorizonMs().isEmpty()
            && recordCount.longValue() == batch.nextOffset() - batch.baseOffset();
    return new BatchId(
        batch.partitionLeaderEpoch(),
        isOriginal ? batch.checksum() : NO_CHECKSUM,
        aborts.passBatch(batch.producerId(), batch.isControlBatch(), batch.nextOffset()));
  }
}
