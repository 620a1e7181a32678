package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Finds how far a reader must read to get all records that are committed now. Blocks. */
record CommittedEndSearch(TopicInspector inspector, TopicMetadata metadata) {
  private static final int MAX_FETCH_BYTES = 1 << 20;

  /**
   * Returns each partition's last stable offset, or its high watermark if a committed record
   * follows an open transaction.
   */
  Map<Integer, Long> findEndOffsets(List<Integer> partitions) throws IOException {
    // In this order, appends without a transaction cause no scan.
    Map<Integer, Long> endOffsets =
        new HashMap<>(inspector.listHighWatermarks(metadata, partitions));
    Map<Integer, Long> stableOffsets =
        inspector.listOffsets(metadata, partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
    for (int partition : partitions) {
      long stableOffset = KafkaSource.getOffset(stableOffsets, partition);
      long highWatermark = KafkaSource.getOffset(endOffsets, partition);
      if (stableOffset < highWatermark
          && !mayHaveCommittedRecord(partition, stableOffset, highWatermark))
        endOffsets.put(partition, stableOffset);
    }
    return endOffsets;
  }

  private boolean mayHaveCommittedRecord(int partition, long startOffset, long endOffset)
      throws IOException {
    Set<Long> openProducerIds = new HashSet<>();
    Optional<SequenceOrigin> lastOrigin = Optional.empty();
    long offset = startOffset;
    while (offset < endOffset) {
      long fetchOffset = offset;
      Optional<SequenceOrigin> origin = Optional.empty();
      for (RecordBatch batch : fetchBatches(partition, fetchOffset, MAX_FETCH_BYTES)) {
        if (!batch.isTransactional() || !batch.isValid()) return true;
        if (!batch.isControlBatch()) openProducerIds.add(batch.producerId());
        else if (openProducerIds.remove(batch.producerId())
            && !AbortedTransactions.isAbortMarker(batch)) return true;
        offset = batch.nextOffset();
        origin = SequenceOrigin.findOrigin(batch);
      }
      // The reader reports a batch that is damaged or that the leader does not return.
      if (offset <= fetchOffset) return true;
      if (fetchOffset == startOffset && offset < endOffset)
        lastOrigin = fetchOrigin(partition, endOffset - 1);
      if (origin.isPresent() && origin.equals(lastOrigin)) return false;
    }
    return false;
  }

  private Optional<SequenceOrigin> fetchOrigin(int partition, long offset) throws IOException {
    Iterator<? extends RecordBatch> batches = fetchBatches(partition, offset, 1).iterator();
    return batches.hasNext()
        ? Optional.of(batches.next())
            .filter(RecordBatch::isValid)
            .flatMap(SequenceOrigin::findOrigin)
        : Optional.empty();
  }

  private Iterable<? extends RecordBatch> fetchBatches(int partition, long offset, int maxBytes)
      throws IOException {
    KafkaPosition position =
        KafkaPosition.createUnbounded(
            metadata.identity(), partition, offset, KafkaPosition.NO_EPOCH);
    return inspector.fetchUncommittedBatches(metadata, position, maxBytes);
  }

  /**
   * A transactional data batch's producer, and its offset minus its sequence number. A marker or
   * another producer's record takes an offset but no sequence number of this producer, so none lies
   * between two batches with equal origins.
   */
  private record SequenceOrigin(long producerId, short producerEpoch, long offset) {
    static Optional<SequenceOrigin> findOrigin(RecordBatch batch) {
      if (!batch.isTransactional() || batch.isControlBatch()) return Optional.empty();
      return Optional.of(
          new SequenceOrigin(
              batch.producerId(),
              batch.producerEpoch(),
              batch.baseOffset() - batch.baseSequence()));
    }
  }
}
