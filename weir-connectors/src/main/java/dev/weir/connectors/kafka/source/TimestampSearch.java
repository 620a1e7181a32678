package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.util.function.Predicate;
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
    return findRecord(
        partition, firstOffset, endOffset, record -> record.timestamp() >= timeMillis);
  }

  /**
   * Passes the committed records from {@code firstOffset} on to {@code isMatch}, and returns the
   * offset of its first match, or else {@code endOffset}.
   */
  long findRecord(int partition, long firstOffset, long endOffset, Predicate<Record> isMatch)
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
          if (transactions.isVisible(batch)) {
            long foundOffset = findInBatch(batch, offset, endOffset, isMatch);
            if (foundOffset >= 0) return foundOffset;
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

  /** Returns -1 if the batch has no match, and {@code endOffset} if it reaches that first. */
  private long findInBatch(
      RecordBatch batch, long minOffset, long endOffset, Predicate<Record> isMatch)
      throws IOException {
    InputMemory.PROCESS.codecs.loadCodec(
        metadata.identity().topicName(), batch.compressionType().id);
    try (var records =
        batch.streamingIterator(BufferSupplier.NO_CACHING, InputMemory.PROCESS.maxBatchBytes)) {
      while (records.hasNext()) {
        Record record = records.next();
        if (record.offset() >= endOffset) return endOffset;
        if (record.offset() >= minOffset && isMatch.test(record)) return record.offset();
      }
    }
    return -1;
  }
}
