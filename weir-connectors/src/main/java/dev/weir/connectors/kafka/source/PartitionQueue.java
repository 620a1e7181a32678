package dev.weir.connectors.kafka.source;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.ReadStatus;
import dev.weir.connectors.kafka.MonotonicTime;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Passes one partition's chunks from the fetcher thread to the task thread.
 *
 * <p>Invariant: a lease covers all queued chunks. A chunk for which there is no memory is
 * discarded, and so are the chunks of an evicted lease. The partition is then fetched again only
 * after its task has asked for records and a new lease is granted.
 */
final class PartitionQueue {
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /** While other leases wait, a lease ends after this many times its size has passed through it. */
  private static final int MAX_LEASE_TURNOVER = 8;

  /** A shorter failure, such as a planned leader change, is not reported as an outage. */
  private static final long OUTAGE_DELAY_MILLIS = 1_000;

  /** Exceeds the longest poll of an idle partition, and the interval of its probes. */
  private static final long MAX_CURRENT_AGE_MILLIS = EndOffset.MAX_CURRENT_AGE_MILLIS;

  private record Failure(String cause, long startMillis) {}

  private record LogEnd(long offset, long observedMillis, boolean awaitsTransaction) {}

  final DecompressionBuffer decompressionBuffer;

  private final int limitBytes;
  private final int fetcherBytes;
  private final ReadPosition fetchPosition;
  private final ReadPosition readPosition;
  private final MemoryBudget.Lease lease;
  private final UnstableRecords unstableRecords = new UnstableRecords();
  private volatile boolean hasBacklog = true;
  private volatile @Nullable Failure failure;
  private volatile LogEnd logEnd =
      new LogEnd(EndOffset.UNKNOWN_OFFSET, MonotonicTime.INSTANCE.milliseconds(), false);

  // Guarded by this.
  private final Queue<RecordChunk> chunks = new ArrayDeque<>();
  private long queuedBytes;
  private long acceptedBytes;
  private long lastChunkBytes;
  private boolean isDiscarding;
  private boolean isRefillAwaited;
  private boolean isReading;
  private boolean isClosed;

  /** Where the fetcher must continue after an eviction. */
  private @Nullable KafkaPosition rewindPosition;

  /**
   * @param limitBytes the size above which no further chunk is requested
   * @param fetcherBytes what the fetcher itself may hold for a partition that has queued chunks
   */
  PartitionQueue(
      KafkaPosition start,
      int limitBytes,
      int fetcherBytes,
      InputMemory memory,
      Decompressor decompressor,
      Runnable grantListener) {
    this.limitBytes = limitBytes;
    this.fetcherBytes = fetcherBytes;
    fetchPosition = new ReadPosition(start);
    readPosition = new ReadPosition(start);
    lease = memory.queueBudget.new Lease(grantListener, this::evictChunks);
    decompressionBuffer =
        new DecompressionBuffer(
            memory,
            memory.decompressionBudget.new Lease(grantListener, this::evictDecompressedBatch),
            decompressor);
  }

  // The fetcher thread's methods.

  /** Returns the position after the last queued chunk. */
  ReadPosition getFetchPosition() {
    return fetchPosition;
  }

  /** Moves the fetch position back if the chunks were evicted, and returns whether they were. */
  synchronized boolean applyRewind() {
    if (rewindPosition == null) return false;
    fetchPosition.rewindTo(rewindPosition);
    rewindPosition = null;
    hasBacklog = true;
    return true;
  }

  /** Returns whether no chunk should be requested. The task wakes the fetcher when that changes. */
  synchronized boolean isFull() {
    isRefillAwaited = !hasRoom();
    return isRefillAwaited;
  }

  synchronized boolean isDiscarding() {
    return isDiscarding || rewindPosition != null || isClosed;
  }

  synchronized boolean isEmpty() {
    return queuedBytes == 0;
  }

  /** Returns whether bounded input was fetched and read to its end. */
  synchronized boolean isDrained() {
    return fetchPosition.isFinished() && queuedBytes == 0 && rewindPosition == null;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Reserves memory for the next {@link #addChunk}. Returns false if the chunk is discarded. */
  synchronized boolean reserveChunk(int sizeBytes) {
    if (isDiscarding()) return false;
    lastChunkBytes = (long) sizeBytes + CHUNK_OVERHEAD_BYTES;
    if ((lease.isContended() && acceptedBytes > MAX_LEASE_TURNOVER * lease.getSizeBytes())
        || !lease.tryGrow(fetcherBytes + queuedBytes + lastChunkBytes)) {
      isDiscarding = true;
      if (queuedBytes == 0) releaseLease();
      return false;
    }
    queuedBytes += lastChunkBytes;
    acceptedBytes += lastChunkBytes;
    return true;
  }

  /** Queues a chunk that ends before {@code nextOffset}, with {@code lastBatch}. */
  synchronized void addChunk(RecordChunk chunk, long nextOffset, BatchId lastBatch) {
    if (rewindPosition != null || isClosed) return; // The reservation was released.
    if (chunks.isEmpty()) lease.recordUse(MonotonicTime.INSTANCE.milliseconds());
    chunks.add(chunk);
    fetchPosition.advanceOffset(nextOffset, lastBatch);
  }

  /** Records whether the log has, or may have, more. Returns whether that has changed. */
  synchronized boolean updateBacklog(boolean newHasBacklog) {
    boolean isChanged = hasBacklog != newHasBacklog;
    hasBacklog = newHasBacklog;
    if (!isDiscarding) releaseUnusedLease();
    return isChanged;
  }

  /** Records what an open transaction holds back, for the next {@link #recordEndOffset}. */
  void recordUnstableRecords(FetchResponseData.PartitionData result) {
    if (result.errorCode() != Errors.NONE.code()) return;
    unstableRecords.recordFetch(
        result.lastStableOffset(), result.highWatermark(), MonotonicTime.INSTANCE.milliseconds());
  }

  /** Records the last stable offset. It was the log's end only until later records appeared. */
  void recordEndOffset(long offset) {
    OptionalLong unstableMillis = unstableRecords.findOldestMillis();
    logEnd =
        new LogEnd(
            offset,
            unstableMillis.orElseGet(MonotonicTime.INSTANCE::milliseconds),
            unstableMillis.isPresent()
                && fetchPosition.getOffset() >= offset
                && !fetchPosition.isFinished());
  }

  synchronized void recordFailure(String cause) {
    Failure previous = failure;
    failure =
        new Failure(
            cause,
            previous == null ? MonotonicTime.INSTANCE.milliseconds() : previous.startMillis());
    if (!isDiscarding) releaseUnusedLease();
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

  /** Prevents evictions until {@link #endRead}, and returns the first chunk. */
  synchronized @Nullable RecordChunk beginRead() {
    isReading = true;
    return chunks.peek();
  }

  /** Removes the first chunk, and returns the next. */
  synchronized @Nullable RecordChunk removeChunk() {
    RecordChunk chunk = chunks.remove();
    chunk.releaseMemory();
    queuedBytes -= (long) chunk.getSizeBytes() + CHUNK_OVERHEAD_BYTES;
    if (chunks.isEmpty()) {
      decompressionBuffer.releaseMemory();
      releaseUnusedLease();
    }
    return chunks.peek();
  }

  /** Asks for a lease if the last one has ended. Returns whether the fetcher can refill again. */
  boolean endRead() {
    long requestedBytes = 0;
    synchronized (this) {
      if (queuedBytes > 0) {
        long nowMillis = MonotonicTime.INSTANCE.milliseconds();
        lease.recordUse(nowMillis);
        decompressionBuffer.lease.recordUse(nowMillis);
      } else if (isDiscarding) {
        requestedBytes = fetcherBytes + limitBytes + lastChunkBytes;
      }
    }
    boolean isGranted = requestedBytes > 0 && lease.requestGrant(requestedBytes);
    synchronized (this) {
      isReading = false;
      isDiscarding &= !isGranted;
      boolean isRefillable = isGranted || (isRefillAwaited && hasRoom());
      isRefillAwaited &= !isRefillable;
      return isRefillable;
    }
  }

  /** Returns whether the task must read again at intervals, so that idle leases are evicted. */
  boolean isWaitingForMemory() {
    return lease.isWaiting() || decompressionBuffer.lease.isWaiting();
  }

  synchronized ReadStatus getStatus() {
    if (readPosition.isFinished()) {
      return ReadStatus.FINISHED;
    }
    if (!chunks.isEmpty()) {
      return decompressionBuffer.lease.isWaiting() ? ReadStatus.FETCHING : ReadStatus.AVAILABLE;
    }
    return hasBacklog || isDiscarding() ? ReadStatus.FETCHING : ReadStatus.CAUGHT_UP;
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

  /**
   * The end of a drained partition is current, since a broker answers a fetch when data comes,
   * until that answer is overdue or a transaction holds records back.
   */
  EndOffset getEndOffset() {
    boolean isDrained = hasNothingToRead();
    LogEnd end = logEnd;
    long ageMillis = MonotonicTime.INSTANCE.milliseconds() - end.observedMillis();
    boolean isCurrent =
        isDrained && !end.awaitsTransaction() && ageMillis <= MAX_CURRENT_AGE_MILLIS;
    return new EndOffset(
        readPosition.getPartition(),
        end.offset(),
        isCurrent ? 0 : ageMillis,
        end.awaitsTransaction());
  }

  boolean hasNothingToRead() {
    return !hasBacklog && failure == null && isEmpty();
  }

  synchronized void close() {
    isClosed = true;
    discardChunks();
  }

  // The methods of any thread whose lease is waiting.

  /** A lease whose first chunk is being fetched stays, or a slow fetch would never complete. */
  private synchronized void evictChunks() {
    if (isReading || lease.getSizeBytes() == 0) return;
    if (!chunks.isEmpty()) {
      rewindPosition = readPosition.toPosition();
      isDiscarding = true;
    }
    if (isDiscarding) discardChunks();
  }

  private synchronized void evictDecompressedBatch() {
    if (!isReading && decompressionBuffer.lease.getSizeBytes() > 0) {
      decompressionBuffer.releaseMemory();
    }
  }

  /** One chunk alone never fills the queue, so that the next is fetched while it is read. */
  private boolean hasRoom() {
    return !isDiscarding()
        && (queuedBytes == 0
            || ((chunks.size() == 1 || queuedBytes <= limitBytes)
                && lease.canGrow(fetcherBytes + queuedBytes + lastChunkBytes)));
  }

  private void discardChunks() {
    chunks.clear();
    queuedBytes = 0;
    decompressionBuffer.releaseMemory();
    releaseLease();
  }

  private void releaseUnusedLease() {
    boolean isChunkExpected =
        hasBacklog && failure == null && !isDiscarding && !fetchPosition.isFinished();
    if (queuedBytes == 0 && !isChunkExpected && lease.getSizeBytes() > 0) releaseLease();
  }

  private void releaseLease() {
    acceptedBytes = 0;
    lease.release();
  }
}
