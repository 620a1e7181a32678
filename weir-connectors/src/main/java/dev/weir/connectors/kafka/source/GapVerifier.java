package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Checks the offsets that the stock consumer skips in one partition. The consumer hides markers,
 * aborted records and compacted records alike, so the batches around a gap are fetched again.
 *
 * <p>Invariant: a skipped offset passes only if it was seen in a marker or an aborted batch, or if
 * the {@link GapPolicy} allows it.
 */
final class GapVerifier {
  /** Fetches the batches from an offset on, with {@code read_committed} isolation. */
  @FunctionalInterface
  interface BatchSource {
    PartitionData fetchBatches(KafkaPosition position) throws IOException;
  }

  private record OffsetRange(long firstOffset, long nextOffset) {}

  private final BatchSource source;

  /** The markers and aborted batches from {@link #verifiedOffset} to {@link #scannedOffset}. */
  private final Queue<OffsetRange> explainedRanges = new ArrayDeque<>();

  private long verifiedOffset;
  private long scannedOffset;

  GapVerifier(BatchSource source) {
    this.source = source;
  }

  /** Verifies the gaps among {@code records} from {@code position} up to {@code nextOffset}. */
  void verifyRecords(
      ReadPosition position, List<? extends ConsumerRecord<?, ?>> records, long nextOffset)
      throws IOException {
    if (nextOffset - position.getOffset() == records.size()) return;
    long expectedOffset = position.getOffset();
    for (ConsumerRecord<?, ?> record : records) {
      verifyGap(position, expectedOffset, record.offset());
      expectedOffset = record.offset() + 1;
    }
    verifyGap(position, expectedOffset, nextOffset);
  }

  private void verifyGap(ReadPosition position, long firstOffset, long nextOffset)
      throws IOException {
    long offset = firstOffset;
    while (offset < Math.min(nextOffset, position.getEndOffset())) {
      if (offset < verifiedOffset || offset >= scannedOffset) scanBatches(position, offset);
      verifiedOffset = offset;
      while (!explainedRanges.isEmpty() && explainedRanges.element().nextOffset() <= offset) {
        explainedRanges.remove();
      }
      OffsetRange range = explainedRanges.peek();
      if (range == null || range.firstOffset() > offset) {
        if (position.allowsGap(offset)) return;
        throw InputFailures.createCompacted(position, offset);
      }
      offset = range.nextOffset();
    }
  }

  private void scanBatches(ReadPosition position, long offset) throws IOException {
    explainedRanges.clear();
    verifiedOffset = offset; // If the fetch fails, the retry must scan the earlier gaps again.
    scannedOffset = offset;
    PartitionData result =
        source.fetchBatches(position.toPosition().withOffset(offset, BatchId.UNKNOWN));
    AbortedTransactions transactions = AbortedTransactions.listTransactions(result);
    for (RecordBatch batch : FetchResponse.recordsOrFail(result).batches()) {
      if (!transactions.isVisible(batch)) {
        explainedRanges.add(new OffsetRange(batch.baseOffset(), batch.nextOffset()));
      }
      scannedOffset = batch.nextOffset();
    }
    if (scannedOffset <= offset) {
      throw new IOException(InputFailures.describeMissingBatch(offset));
    }
  }
}
