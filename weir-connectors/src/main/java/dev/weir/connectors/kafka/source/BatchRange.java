package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import java.nio.ByteBuffer;

/**
 * The complete batches at the start of one partition's fetched bytes. The broker cuts the bytes at
 * the requested size, so the last batch is usually incomplete.
 *
 * @param lengthBytes the size of the complete batches, which may be 0
 * @param nextOffset the offset after them
 * @param lastBatch the last of them
 * @param incompleteBatchBytes the full size of the incomplete batch, or 0 if it is unknown
 */
record BatchRange(int lengthBytes, long nextOffset, BatchId lastBatch, int incompleteBatchBytes) {
  /** Scans the headers in {@code bytes}, which were fetched at {@code position}, up to its end. */
  static BatchRange scanBatches(
      ByteBuffer bytes, ReadPosition position, AbortedTransactions aborts) {
    int index = bytes.position();
    long nextOffset = position.getOffset();
    BatchId lastBatch = position.getLastBatch();
    int incompleteBatchBytes = 0;
    while (bytes.limit() - index >= BatchHeader.PREFIX_BYTES
        && nextOffset < position.getEndOffset()) {
      int batchBytes = BatchHeader.getBatchBytes(bytes, index);
      checkPrefix(BatchHeader.getFormat(bytes, index), batchBytes, position, nextOffset);
      if (batchBytes > bytes.limit() - index) {
        incompleteBatchBytes = batchBytes;
        break;
      }
      // The CRC does not cover the base offset. Only the first batch may start before the position.
      if (BatchHeader.getNextOffset(bytes, index) <= nextOffset
          || (index > bytes.position() && BatchHeader.getBaseOffset(bytes, index) < nextOffset)) {
        throw createCorrupt(position, nextOffset, "its offsets are out of order");
      }
      BatchId batch =
          BatchId.readHeader(bytes, index, aborts, position.mayBeCompacted() ? lastBatch : null);
      if (BatchHeader.getBaseOffset(bytes, index) < nextOffset && batch.differsFrom(lastBatch))
        throw createCorrupt(position, nextOffset, "it overlaps the previous batch");
      nextOffset = BatchHeader.getNextOffset(bytes, index);
      lastBatch = batch;
      index += batchBytes;
    }
    return new BatchRange(index - bytes.position(), nextOffset, lastBatch, incompleteBatchBytes);
  }

  private static void checkPrefix(byte format, int batchBytes, ReadPosition position, long offset) {
    if (format >= 0 && format < BatchHeader.SUPPORTED_FORMAT) {
      throw new JobHaltedException(
          ("Kafka topic %s partition=%d: the record batch at offset=%d has format %d, from before"
                  + " Kafka 0.11, or is corrupt; resume the job with --kafka-reader consumer")
              .formatted(position.getTopicName(), position.getPartition(), offset, format));
    }
    if (format != BatchHeader.SUPPORTED_FORMAT || batchBytes < BatchHeader.SIZE_BYTES) {
      throw createCorrupt(
          position, offset, "its format is %d and its size %d".formatted(format, batchBytes));
    }
  }

  private static JobHaltedException createCorrupt(
      ReadPosition position, long offset, String cause) {
    return InputFailures.createCorrupt(
        position.getTopicName(), position.getPartition(), offset, cause);
  }
}
