package dev.weir.connectors.kafka.source;

import java.io.IOException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Finds a partition's first committed record at or after a time. A broker's own search also stops
 * at aborted records, and at transaction markers, which have the broker's time.
 */
record TimestampSearch(TopicInspector inspector, TopicMetadata metadata) {
  private static final int SCAN_BYTES = 4 << 20;

  /** Returns the offset of that record from {@code firstOffset} on, or else {@code endOffset}. */
  long findOffset(int partition, long timeMillis, long firstOffset, long endOffset)
      throws IOException {
    long offset = firstOffset;
    while (offset < endOffset) {
      long fetchOffset = offset;
      PartitionData result =
          inspector.fetchBatches(
              metadata,
              KafkaPosition.createUnbounded(
                  metadata.identity(), partition, offset, KafkaPosition.NO_EPOCH),
              offset == firstOffset ? 1 : SCAN_BYTES); // The first batch usually has the record.
      AbortedTransactions transactions = AbortedTransactions.listTransactions(result);
      try {
        for (RecordBatch batch : FetchResponse.recordsOrFail(result).batches()) {
          batch.ensureValid();
          if (transactions.isVisible(batch) && batch.maxTimestamp() >= timeMillis) {
            long foundOffset = findInBatch(batch, offset, timeMillis);
            if (foundOffset >= 0) return Math.min(foundOffset, endOffset);
          }
          offset = batch.nextOffset();
        }
      } catch (KafkaException exception) {
        throw InputFailures.createCorrupt(
            metadata.identity().topicName(),
            partition,
            offset,
            String.valueOf(exception.getMessage()));
      }
      if (offset <= fetchOffset)
        throw new IOException(
            "partition=" + partition + ": " + InputFailures.describeMissingBatch(offset));
    }
    return endOffset;
  }

  /** Returns -1 if the batch has no such record. */
  private long findInBatch(RecordBatch batch, long minOffset, long timeMillis) throws IOException {
    InputMemory.PROCESS.codecs.loadCodec(
        metadata.identity().topicName(), batch.compressionType().id);
    try (var records =
        batch.streamingIterator(BufferSupplier.NO_CACHING, InputMemory.PROCESS.maxBatchBytes)) {
      while (records.hasNext()) {
        Record record = records.next();
        if (record.offset() >= minOffset && record.timestamp() >= timeMillis)
          return record.offset();
      }
    }
    return -1;
  }
}
