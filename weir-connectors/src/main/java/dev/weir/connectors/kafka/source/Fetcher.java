package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The background thread that fills the queues of one reader. It retries through outages without
 * limit, and ends when it is closed, when bounded input is read, or when the job must halt.
 */
abstract class Fetcher {
  private static final long CLOSE_TIMEOUT_MILLIS = 100;
  private static final int READER_FETCH_BYTES = 8 << 20;
  private static final int MIN_PARTITION_FETCH_BYTES = 256 << 10;
  private static final int MAX_PARTITION_FETCH_BYTES = 1 << 20;

  /** How often a fetcher that has fetched all bounded input checks for evicted chunks. */
  private static final long DRAIN_POLL_NANOS = 50_000_000;

  /** The most that one fetch returns for one partition, unless a single batch is larger. */
  final int partitionFetchBytes;

  final List<PartitionQueue> queues;
  final FetchSchedule schedule = new FetchSchedule();
  final LeaderConfirmation confirmation = new LeaderConfirmation();

  private final Runnable dataListener;
  private final Thread thread;
  private volatile boolean isClosed;
  private volatile @Nullable Throwable failure;

  /** {@code fetcherBytes} is what the fetcher may hold for a partition whose queue is full. */
  Fetcher(
      List<KafkaPosition> positions, InputMemory memory, int fetcherBytes, Runnable dataListener) {
    this.dataListener = dataListener;
    int shareBytes =
        Math.clamp(
            READER_FETCH_BYTES / Math.max(1, positions.size()),
            MIN_PARTITION_FETCH_BYTES,
            MAX_PARTITION_FETCH_BYTES);
    partitionFetchBytes = Integer.highestOneBit(shareBytes) - ArrayPool.HEADER_BYTES;
    Decompressor decompressor = new Decompressor();
    queues =
        positions.stream()
            .map(
                start ->
                    new PartitionQueue(
                        start,
                        partitionFetchBytes,
                        fetcherBytes,
                        memory,
                        decompressor,
                        this::notifyListener))
            .toList();
    thread = Thread.ofPlatform().daemon().name("weir-kafka-fetcher").unstarted(this::runLoop);
  }

  /** Does one round of requests and waiting. Any exception fails the reader. */
  abstract void fetchOnce();

  /** Forgets all that was requested for {@code queue}, whose fetch position has moved back. */
  abstract void handleRewind(PartitionQueue queue);

  /** Ends the current wait, because a queue has stopped being full. Thread-safe. */
  abstract void wakeUp();

  /** Makes the current and all later blocking calls fail. Thread-safe. */
  abstract void abortRequests();

  /** {@code isHealthy} is false after a failure, and while a partition cannot be read. */
  abstract void closeClients(boolean isHealthy);

  final void startThread(GapPolicy gapPolicy) {
    for (PartitionQueue queue : queues) {
      queue.getFetchPosition().setGapPolicy(gapPolicy);
      queue.getReadPosition().setGapPolicy(gapPolicy);
    }
    thread.start();
  }

  /** Throws the failure that has ended the thread, if there is one. */
  final void checkFailure() throws IOException {
    Throwable cause = failure;
    if (cause instanceof JobHaltedException halt) {
      throw halt;
    }
    if (cause != null) {
      throw new IOException("The Kafka fetcher failed: " + cause, cause);
    }
  }

  /** Stops the thread. One that is blocked in a name look-up is left to end by itself. */
  final void close() {
    isClosed = true;
    queues.forEach(PartitionQueue::close);
    abortRequests();
    LockSupport.unpark(thread);
    try {
      thread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  final void notifyListener() {
    if (!isClosed) {
      dataListener.run();
    }
  }

  /** Records that {@code queue} cannot be filled at present, so its backlog is unknown. */
  final void recordFailure(PartitionQueue queue, @Nullable String cause) {
    queue.recordFailure(String.valueOf(cause));
    if (queue.updateBacklog(true)) {
      notifyListener();
    }
  }

  /** Returns the fetch position of each partition that is not fetched to its end. */
  final List<KafkaPosition> listUnfinishedPositions() {
    return queues.stream()
        .map(PartitionQueue::getFetchPosition)
        .filter(position -> !position.isFinished())
        .map(ReadPosition::toPosition)
        .toList();
  }

  private void runLoop() {
    try {
      while (!isClosed && !queues.stream().allMatch(PartitionQueue::isDrained)) {
        for (PartitionQueue queue : queues) {
          if (queue.applyRewind()) handleRewind(queue);
        }
        if (isFinished()) {
          queues.forEach(PartitionQueue::clearFailure);
          LockSupport.parkNanos(DRAIN_POLL_NANOS);
        } else {
          fetchOnce();
        }
      }
    } catch (Throwable throwable) { // Even an Error must reach the task, which would wait forever.
      failure = throwable;
      notifyListener();
    } finally {
      boolean isHealthy = failure == null && queues.stream().noneMatch(PartitionQueue::hasFailure);
      queues.forEach(PartitionQueue::clearFailure);
      closeClients(isHealthy);
    }
  }

  private boolean isFinished() {
    for (PartitionQueue queue : queues) {
      if (!queue.getFetchPosition().isFinished()) {
        return false;
      }
    }
    return true;
  }
}
