package dev.weir.connectors.kafka.source;

import java.nio.ByteBuffer;
import java.util.Objects;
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
 * @param openTransactions those after the batch; only the reader of a table tracks them
 */
record BatchId(
    int leaderEpoch,
    long checksum,
    @Nullable Set<Long> abortedProducerIds,
    OpenTransactions openTransactions) {
  static final long NO_CHECKSUM = -1;
  static final BatchId UNKNOWN = new BatchId(KafkaPosition.NO_EPOCH, NO_CHECKSUM, null);

  BatchId(int leaderEpoch, long checksum, @Nullable Set<Long> abortedProducerIds) {
    this(leaderEpoch, checksum, abortedProducerIds, OpenTransactions.NONE);
  }

  /** Returns whether both checksums are known, and differ. */
  boolean differsFrom(BatchId other) {
    return checksum != NO_CHECKSUM && other.checksum != NO_CHECKSUM && checksum != other.checksum;
  }

  /**
   * Reads the header that starts at {@code index}, which is the next one for {@code aborts}.
   *
   * @param previous the preceding batch, or null if open transactions are not tracked
   */
  static BatchId readHeader(
      ByteBuffer buffer, int index, AbortedTransactions aborts, @Nullable BatchId previous) {
    boolean isOriginal =
        !BatchHeader.hasDeleteHorizon(buffer, index)
            && BatchHeader.getRecordCount(buffer, index)
                == BatchHeader.getNextOffset(buffer, index)
                    - BatchHeader.getBaseOffset(buffer, index);
    long producerId = BatchHeader.getProducerId(buffer, index);
    boolean isControl = BatchHeader.isControl(buffer, index);
    long nextOffset = BatchHeader.getNextOffset(buffer, index);
    Set<Long> abortedIds = aborts.passBatch(producerId, isControl, nextOffset);
    OpenTransactions open = previous == null ? OpenTransactions.NONE : previous.openTransactions;
    if (previous != null
        && BatchHeader.isTransactional(buffer, index)
        && (isControl || BatchHeader.getRecordCount(buffer, index) > 0))
      open = open.passBatch(producerId, isControl, nextOffset, abortedIds);
    return new BatchId(
        BatchHeader.getLeaderEpoch(buffer, index),
        isOriginal ? Integer.toUnsignedLong(BatchHeader.getCrc(buffer, index)) : NO_CHECKSUM,
        abortedIds,
        open);
  }

  /** Is like {@link #readHeader}. */
  static BatchId identifyBatch(
      RecordBatch batch, AbortedTransactions aborts, @Nullable BatchId previous) {
    Integer recordCount = batch.countOrNull(); // Null before Kafka 0.11.
    boolean isOriginal =
        recordCount != null
            && batch.deleteHorizonMs().isEmpty()
            && recordCount.longValue() == batch.nextOffset() - batch.baseOffset();
    boolean isControl = batch.isControlBatch();
    Set<Long> abortedIds = aborts.passBatch(batch.producerId(), isControl, batch.nextOffset());
    OpenTransactions open = previous == null ? OpenTransactions.NONE : previous.openTransactions;
    if (previous != null
        && batch.isTransactional()
        && (isControl || !Objects.equals(recordCount, 0)))
      open = open.passBatch(batch.producerId(), isControl, batch.nextOffset(), abortedIds);
    return new BatchId(
        batch.partitionLeaderEpoch(),
        isOriginal ? batch.checksum() : NO_CHECKSUM,
        abortedIds,
        open);
  }
}
