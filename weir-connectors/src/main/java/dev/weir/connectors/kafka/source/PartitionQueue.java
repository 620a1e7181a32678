package dev.weir.connectors.kafka.source;

import dev.weir.api.source.ReadStatus;
import dev.weir.connectors.kafka.MonotonicTime;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Passes one partition's chunks from the fetcher thread to the task thread.
 *
 * <p>Invariant: the fetcher requests data only while the queue is not full, so it holds at most
 * {@code limitBytes} and one fetch. Each partition has its own limit, so one that is not read takes
 * nothing from another.
 */
final class PartitionQueue {
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /** A shorter failure, such as a planned leader change, is not reported as an outage. */
  private static final long OUTAGE_DELAY_MILLIS = 1_000;

  private record Failure(String cause, long startMillis) {}

  private final int limitBytes;
  private final ReadPosition fetchPosition;
  private final ReadPosition readPosition;
  private final Queue<RecordChunk> chunks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private volatile boolean hasBacklog = true;
  private volatile @Nullable Failure failure;

  PartitionQueue(KafkaPosition start, int limitBytes) {
    this.limitBytes = limitBytes;
    this.fetchPosition = new ReadPosition(start);
    this.readPosition = new ReadPosition(start);
  }

  // The fetcher thread's methods.

  /** Returns the position after the last queued chunk. */
  ReadPosition getFetchPosition() {
    return fetchPosition;
  }

  boolean isFull() {
    return queuedBytes.get() > limitBytes;
  }

  boolean isEmpty() {
    return queuedBytes.get() == 0;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Queues a chunk that ends before {@code nextOffset}, in a batch of {@code leaderEpoch}. */
  void addChunk(RecordChunk chunk, long nextOffset, int leaderEpoch) {
    queuedBytes.addAndGet(getAccountedBytes(chunk));
    chunks.add(chunk);
    fetchPosition.advanceOffset(nextOffset, leaderEpoch);
  }

  /** Records whether the log has, or may have, more. Returns whether that has changed. */
  boolean updateBacklog(boolean newHasBacklog) {
    boolean isChanged = hasBacklog != newHasBacklog;
    hasBacklog = newHasBacklog;
    return isChanged;
  }

  void recordFailure(String cause) {
    Failure previous = failure;
    failure =
        new Failure(
            cause,
            previous == null ? MonotonicTime.INSTANCE.milliseconds() : previous.startMillis());
  }

  boolean hasFailure() {
    return failure != null;
  }

  void clearFailure() {
    failure = null;
  }

  // The task thread's methods.

  /** Returns the position after the last consumed record. */
  ReadPosition getReadPosition() {
    return readPosition;
  }

  @Nullable RecordChunk peekChunk() {
    return chunks.peek();
  }

  /** Removes the first chunk. Returns whether the queue has stopped being full. */
  boolean removeChunk() {
    RecordChunk chunk = chunks.remove();
    chunk.releaseMemory();
    int accountedBytes = getAccountedBytes(chunk);
    int previousBytes = queuedBytes.getAndAdd(-accountedBytes);
    return previousBytes > limitBytes && previousBytes - accountedBytes <= limitBytes;
  }

  ReadStatus getStatus() {
    if (readPosition.isFinished()) {
      return ReadStatus.FINISHED;
    }
    boolean hadBacklog = hasBacklog; // Read first: the fetcher clears it after adding a chunk.
    if (!chunks.isEmpty()) {
      return ReadStatus.AVAILABLE;
    }
    return hadBacklog ? ReadStatus.FETCHING : ReadStatus.CAUGHT_UP;
  }

  Optional<String> findOutage() {
    Failure current = failure;
    if (current == null
        || MonotonicTime.INSTANCE.milliseconds() - current.startMillis() < OUTAGE_DELAY_MILLIS) {
      return Optional.empty();
    }
    return Optional.of(
        "Cannot read Kafka topic %s partition=%d: %s"
            .formatted(readPosition.getTopicName(), readPosition.getPartition(), current.cause()));
  }

  /** One chunk alone never fills the queue, so that the next is fetched while it is read. */
  private int getAccountedBytes(RecordChunk chunk) {
    return Math.min(limitBytes, chunk.getSizeBytes() + CHUNK_OVERHEAD_BYTES);
  }
}
