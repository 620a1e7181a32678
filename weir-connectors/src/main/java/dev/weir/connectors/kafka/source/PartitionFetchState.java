package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.MonotonicTime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/** What the {@link DirectFetcher}'s thread knows of one partition. */
final class PartitionFetchState {
  /** The leader of {@code leaderEpoch} counts {@code recordEpoch} as {@code knownEpoch}. */
  private record CompactedEpoch(int leaderEpoch, int recordEpoch, int knownEpoch) {}

  final PartitionQueue queue;
  final ReadPosition position;

  final ReplicaSelector selector;

  /** The broker that gets the fetches: the leader, or a follower that {@link #selector} chose. */
  @Nullable BrokerFetchState replica;

  /** The highest leader epoch seen. Metadata with a lower one is stale. */
  int currentLeaderEpoch;

  /** Set by a failure. The partition is fetched again after the next metadata refresh. */
  boolean isSuspended;

  /** When the last batch arrived, or else when the reader opened. */
  long lastBatchMillis = MonotonicTime.INSTANCE.milliseconds();

  private final Uuid topicId;
  private final String topicName;
  private final int fetchBytes;
  private int nextBatchBytes;
  private @Nullable CompactedEpoch compactedEpoch;

  PartitionFetchState(PartitionQueue queue, int fetchBytes, ReplicaSelector selector) {
    this.selector = selector;
    this.queue = queue;
    this.fetchBytes = fetchBytes;
    position = queue.getFetchPosition();
    KafkaPosition start = position.toPosition();
    topicId = start.topic().topicId();
    topicName = start.topic().topicName();
    currentLeaderEpoch = Math.max(start.leaderEpoch(), start.endLeaderEpoch());
  }

  /** Returns the time since the last batch, or 0 while the broker is known to have more. */
  long measureIdleMillis(long nowMillis) {
    return queue.hasBacklog() || position.isFinished() ? 0 : nowMillis - lastBatchMillis;
  }

  boolean isFetchable() {
    return !isSuspended && !queue.isFull();
  }

  /** Names {@code knownEpoch} to the current leader, which lacks the position's compacted epoch. */
  void replaceCompactedEpoch(int knownEpoch) {
    compactedEpoch = new CompactedEpoch(currentLeaderEpoch, position.getLeaderEpoch(), knownEpoch);
  }

  FetchRequest.PartitionData createQuery() {
    int recordEpoch = position.getLeaderEpoch();
    if (compactedEpoch != null
        && compactedEpoch.leaderEpoch() == currentLeaderEpoch
        && compactedEpoch.recordEpoch() == recordEpoch) recordEpoch = compactedEpoch.knownEpoch();
    return new FetchRequest.PartitionData(
        topicId,
        position.getOffset(),
        FetchRequest.INVALID_LOG_START_OFFSET,
        Math.max(fetchBytes, nextBatchBytes),
        Optional.of(currentLeaderEpoch),
        Optional.of(recordEpoch));
  }

  /** Queues or discards the complete batches of {@code result}. Returns whether there were any. */
  boolean queueBatches(FetchResponseData.PartitionData result, InputMemory memory)
      throws IOException {
    if (!(result.records() instanceof MemoryRecords records) || records.sizeInBytes() == 0) {
      return false;
    }
    ByteBuffer bytes = records.buffer();
    BatchRange range =
        BatchRange.scanBatches(bytes, position, AbortedTransactions.listTransactions(result));
    nextBatchBytes = range.incompleteBatchBytes();
    if (range.lengthBytes() == 0) {
      return false;
    }
    long nextOffset = position.getOffset();
    int recordEpoch = position.getLeaderEpoch();
    boolean hasChangedEpoch = false;
    for (int index = bytes.position();
        index < bytes.position() + range.lengthBytes();
        index += BatchHeader.getBatchBytes(bytes, index)) {
      // The task would halt the job, although the leader may have an intact copy.
      if (selector.isOnFollower() && !isIntact(bytes, index, nextOffset, recordEpoch))
        throw new IOException("the follower's batch at offset=%d is damaged".formatted(nextOffset));
      recordEpoch = BatchHeader.getLeaderEpoch(bytes, index);
      if (currentLeaderEpoch != KafkaPosition.NO_EPOCH && recordEpoch > currentLeaderEpoch) {
        // A position with that epoch would take all later metadata for stale.
        BatchHeader.setLeaderEpoch(bytes, index, KafkaPosition.NO_EPOCH);
        hasChangedEpoch = true;
      }
      nextOffset = BatchHeader.getNextOffset(bytes, index);
      memory.codecs.loadCodec(topicName, BatchHeader.getCompressionId(bytes, index));
    }
    if (hasChangedEpoch)
      range = BatchRange.scanBatches(bytes, position, AbortedTransactions.listTransactions(result));
    lastBatchMillis = MonotonicTime.INSTANCE.milliseconds();
    if (queue.reserveChunk(memory.arrays.computeLength(range.lengthBytes()))) {
      queue.addChunk(
          new BatchChunk(
              bytes,
              range.lengthBytes(),
              result.abortedTransactions(),
              memory.arrays,
              queue.decompressionBuffer),
          range.nextOffset(),
          range.lastBatch());
    }
    return true;
  }

  /** The CRC covers neither the base offset nor the leader epoch. */
  private boolean isIntact(ByteBuffer bytes, int index, long offset, int previousEpoch) {
    int epoch = BatchHeader.getLeaderEpoch(bytes, index);
    return BatchHeader.getBaseOffset(bytes, index) <= offset
        && epoch >= previousEpoch
        && epoch <= currentLeaderEpoch
        && BatchHeader.hasValidCrc(bytes, index);
  }

  /** Moves the partition to {@code newReplica}. The old one's pending response is ignored. */
  void changeReplica(@Nullable BrokerFetchState newReplica) {
    if (replica != null) {
      replica.removePartition(this);
    }
    replica = newReplica;
    if (newReplica != null) {
      newReplica.addPartition(this);
    }
  }
}
