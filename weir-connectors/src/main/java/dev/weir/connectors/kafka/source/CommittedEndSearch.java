package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
    long offset = startOffset;
    while (offset < endOffset) {
      KafkaPosition position =
          KafkaPosition.createUnbounded(
              metadata.identity(), partition, offset, KafkaPosition.NO_EPOCH);
      for (RecordBatch batch :
          inspector.fetchUncommittedBatches(metadata, position, MAX_FETCH_BYTES)) {
        if (!batch.isTransactional() || !batch.isValid()) return true;
        if (!batch.isControlBatch()) openProducerIds.add(batch.producerId());
        else if (openProducerIds.remove(batch.producerId())
            && !AbortedTransactions.isAbortMarker(batch)) return true;
        offset = batch.nextOffset();
      }
      // The reader reports a batch that is damaged or that the leader does not return.
      if (offset <= position.offset()) return true;
    }
    return false;
  }
}
