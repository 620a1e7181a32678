package dev.weir.connectors.kafka.source;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The checksums of the batches that the stock consumer has parsed, which its records lack. */
final class ConsumedBatches {
  private final Map<Integer, NavigableMap<Long, BatchId>> batchesByPartition = new HashMap<>();
  private final Map<Integer, Long> connectionCountsByPartition = new HashMap<>();
  private final Map<Integer, Long> overlapOffsetsByPartition = new HashMap<>();
  private boolean tracksTransactions;

  /** {@code connectionCount} is that at the arrival of the batch, which may have been buffered. */
  void recordBatch(
      int partition, RecordBatch batch, AbortedTransactions aborts, long connectionCount) {
    connectionCountsByPartition.put(partition, connectionCount);
    NavigableMap<Long, BatchId> batches = getBatchesByLastOffset(partition);
    Map.Entry<Long, BatchId> previous = batches.lowerEntry(batch.lastOffset());
    BatchId id =
        BatchId.identifyBatch(
            batch, aborts, previous == null || !tracksTransactions ? null : previous.getValue());
    // The CRC does not cover the base offset, and the consumer skips records below its position.
    if (previous != null
        && previous.getKey() >= batch.baseOffset()
        && id.differsFrom(previous.getValue()))
      overlapOffsetsByPartition.putIfAbsent(partition, previous.getKey() + 1);
    batches.put(batch.lastOffset(), id);
  }

  /** Returns an offset whose batch starts within the previous one, since the last reset. */
  Optional<Long> findOverlap(int partition) {
    return Optional.ofNullable(overlapOffsetsByPartition.get(partition));
  }

  /** Forgets all batches of the partition, which is next read from {@code position}. */
  void resetPartition(ReadPosition position) {
    tracksTransactions = position.mayBeCompacted();
    NavigableMap<Long, BatchId> batches = getBatchesByLastOffset(position.getPartition());
    batches.clear();
    overlapOffsetsByPartition.remove(position.getPartition());
    batches.put(position.getOffset() - 1, position.getLastBatch());
  }

  /**
   * Returns the batch with {@code offset}, for which the consumer has named {@code leaderEpoch}.
   */
  BatchId findBatch(int partition, long offset, int leaderEpoch) {
    Map.Entry<Long, BatchId> entry = getBatchesByLastOffset(partition).ceilingEntry(offset);
    return entry != null && entry.getValue().leaderEpoch() == leaderEpoch
        ? entry.getValue()
        : new BatchId(leaderEpoch, BatchId.NO_CHECKSUM, null);
  }

  /** Returns the number of connections that preceded the partition's last batch. */
  long getConnectionCount(int partition) {
    return connectionCountsByPartition.getOrDefault(partition, 0L);
  }

  /** Forgets the batches that end before {@code offset}, except the last one. */
  void forgetBatches(int partition, long offset) {
    NavigableMap<Long, BatchId> batches = getBatchesByLastOffset(partition);
    Long lastOffset = batches.lowerKey(offset);
    if (lastOffset != null) batches.headMap(lastOffset).clear();
  }

  private NavigableMap<Long, BatchId> getBatchesByLastOffset(int partition) {
    return batchesByPartition.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
