package dev.weir.connectors.kafka.source;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
  private static final int MAX_WINDOW_BATCH_COUNT = 16;
  private static final int SEQUENTIAL_FETCH_COUNT = 4;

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

  /**
   * Scans in offset order, and bisects each unread range that may have a marker or a plain record.
   */
  private boolean mayHaveCommittedRecord(int partition, long startOffset, long endOffset)
      throws IOException {
    Map<Long, Header> lastHeadersByOpenProducer = new HashMap<>();
    Deque<List<Header>> windows = new ArrayDeque<>();
    long offset = startOffset;
    long windowOffsetCount = 0;
    int unexplainedCount = 0;
    while (offset < endOffset) {
      List<Header> window = windows.peek();
      long gapEndOffset = window == null ? endOffset : window.getFirst().baseOffset();
      if (window == null
          || (gapEndOffset > offset
              && !isGapExplained(offset, window, lastHeadersByOpenProducer))) {
        // A producer that the first fetch lacks mostly starts soon after it.
        boolean awaitsProducer = window != null && unexplainedCount++ < SEQUENTIAL_FETCH_COUNT;
        long fetchOffset;
        if (offset == startOffset
            || awaitsProducer
            || gapEndOffset - offset <= 2 * windowOffsetCount) fetchOffset = offset;
        else if (window == null) fetchOffset = endOffset - 2 * windowOffsetCount;
        else fetchOffset = offset + (gapEndOffset - offset) / 2;
        List<Header> fetched =
            fetchWindow(
                partition,
                fetchOffset,
                gapEndOffset,
                fetchOffset == offset ? Set.of() : lastHeadersByOpenProducer.keySet());
        // The reader reports a batch that is damaged or that the leader does not return.
        if (fetched.isEmpty() || fetched.stream().anyMatch(Header::isReadable)) return true;
        windowOffsetCount = fetched.getLast().nextOffset() - fetched.getFirst().baseOffset();
        if (fetched.getFirst().baseOffset() < gapEndOffset) windows.push(fetched);
        else if (fetchOffset == offset) return true;
        else windowOffsetCount = gapEndOffset - offset;
        continue;
      }
      int producerCount = lastHeadersByOpenProducer.size();
      for (Header header : windows.pop()) {
        if (header.nextOffset() <= offset) continue;
        if (!header.isMarker()) lastHeadersByOpenProducer.put(header.producerId(), header);
        else if (lastHeadersByOpenProducer.remove(header.producerId()) != null && !header.isAbort())
          return true;
        offset = header.nextOffset();
      }
      // The later windows were fetched without regard to the new producer.
      if (lastHeadersByOpenProducer.size() > producerCount
          && unexplainedCount <= SEQUENTIAL_FETCH_COUNT) windows.clear();
    }
    return false;
  }

  /**
   * Returns whether only records of open transactions lie between {@code offset} and {@code
   * window}. A marker or another producer's record takes an offset, but none of their sequence
   * numbers.
   */
  private static boolean isGapExplained(
      long offset, List<Header> window, Map<Long, Header> lastHeadersByOpenProducer) {
    Set<Long> countedIds = new HashSet<>();
    long recordCount = 0;
    for (Header header : window) {
      Header last = lastHeadersByOpenProducer.get(header.producerId());
      if (countedIds.add(header.producerId())
          && last != null
          && !header.isMarker()
          && header.producerEpoch() == last.producerEpoch())
        recordCount += header.baseSequence() - last.getNextSequence();
    }
    return recordCount == window.getFirst().baseOffset() - offset;
  }

  /**
   * Returns the batches of one fetch, and some further ones until each of {@code producerIds} has
   * one.
   */
  private List<Header> fetchWindow(
      int partition, long startOffset, long endOffset, Set<Long> producerIds) throws IOException {
    List<Header> headers = new ArrayList<>();
    long offset = startOffset;
    long fetchOffset;
    do {
      fetchOffset = offset;
      KafkaPosition position =
          KafkaPosition.createUnbounded(
              metadata.identity(), partition, offset, KafkaPosition.NO_EPOCH);
      for (RecordBatch batch :
          inspector.fetchUncommittedBatches(metadata, position, MAX_FETCH_BYTES)) {
        if (batch.baseOffset() >= endOffset && !headers.isEmpty()) return headers;
        headers.add(Header.readHeader(batch));
        offset = batch.nextOffset();
      }
    } while (offset > fetchOffset
        && offset < endOffset
        && headers.size() < MAX_WINDOW_BATCH_COUNT
        && !headers.stream().map(Header::producerId).toList().containsAll(producerIds));
    return headers;
  }

  /** {@code isReadable} means that the batch is not transactional, or damaged. */
  private record Header(
      long baseOffset,
      long nextOffset,
      long producerId,
      short producerEpoch,
      long baseSequence,
      boolean isReadable,
      boolean isMarker,
      boolean isAbort) {
    static Header readHeader(RecordBatch batch) {
      boolean isReadable = !batch.isTransactional() || !batch.isValid();
      return new Header(
          batch.baseOffset(),
          batch.nextOffset(),
          batch.producerId(),
          batch.producerEpoch(),
          batch.baseSequence(),
          isReadable,
          batch.isControlBatch(),
          !isReadable && batch.isControlBatch() && AbortedTransactions.isAbortMarker(batch));
    }

    long getNextSequence() {
      return baseSequence + nextOffset - baseOffset;
    }
  }
}
