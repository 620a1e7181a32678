package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.internal.AmbiguousRecordException;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.SourceReader;
import dev.weir.connectors.kafka.MonotonicTime;
import dev.weir.connectors.registry.SchemaPendingException;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The task thread's side of a reader. It decodes what a {@link Fetcher} has queued. */
final class KafkaReader<T> implements SourceReader<T> {
  private static final Executor MEMORY_POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(
          MemoryBudget.IDLE_MILLIS / 5, TimeUnit.MILLISECONDS, Runnable::run);

  private final Fetcher fetcher;
  private final EndProbe endProbe;
  private final RecordGroup<T> group;
  private final @Nullable PartitionQueue[] queuesByPartition;

  /** The schema look-up at which each partition's last read has stopped. */
  private final @Nullable SchemaPendingException[] lookupsByPartition;

  /**
   * The partitions that the fetcher could refill, but was not woken for. It is woken when one of
   * them is read again, so that one fetch serves all partitions that drained in the same round.
   */
  private final BitSet refillablePartitions = new BitSet();

  private final AtomicBoolean isMemoryPollScheduled = new AtomicBoolean();

  /** The last schema look-up whose end notifies the listener. */
  private @Nullable CompletableFuture<?> observedLookup;

  KafkaReader(Fetcher fetcher, EndProbe endProbe, RecordGroup<T> group) {
    this.endProbe = endProbe;
    this.fetcher = fetcher;
    this.group = group;
    int maxPartition =
        fetcher.queues.stream()
            .mapToInt(queue -> queue.getReadPosition().getPartition())
            .max()
            .orElse(-1);
    queuesByPartition = new PartitionQueue[maxPartition + 1];
    lookupsByPartition = new SchemaPendingException[maxPartition + 1];
    for (PartitionQueue queue : fetcher.queues) {
      queuesByPartition[queue.getReadPosition().getPartition()] = queue;
    }
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    fetcher.checkFailure();
    PartitionQueue queue = getQueue(partition);
    boolean wasRefillable = refillablePartitions.get(partition);
    int remainingCount = maxRecordCount;
    try {
      RecordChunk chunk = queue.beginRead();
      while (remainingCount > 0 && chunk != null) {
        int recordCount =
            chunk.readRecords(queue.getReadPosition(), remainingCount, group, consumer);
        if (recordCount == RecordChunk.BLOCKED) {
          break;
        }
        remainingCount -= recordCount;
        if (chunk.isExhausted()) {
          chunk = queue.removeChunk();
          if (chunk == null) fetcher.schedule.recordDrain(MonotonicTime.INSTANCE.milliseconds());
        }
      }
    } catch (AmbiguousRecordException exception) {
      throw new JobHaltedException(
          "Kafka topic %s partition=%d offset=%d: %s"
              .formatted(
                  queue.getReadPosition().getTopicName(),
                  partition,
                  group.getFailedOffset(),
                  exception.getMessage()));
    } finally {
      if (queue.endRead()) {
        refillablePartitions.set(partition);
      }
    }
    ReadStatus status = observeLookup(partition) ? ReadStatus.FETCHING : queue.getStatus();
    if (queue.isWaitingForMemory() && isMemoryPollScheduled.compareAndSet(false, true)) {
      MEMORY_POLL_EXECUTOR.execute(
          () -> {
            isMemoryPollScheduled.set(false);
            fetcher.notifyListener();
          });
    }
    if (wasRefillable || (status != ReadStatus.AVAILABLE && refillablePartitions.get(partition))) {
      refillablePartitions.clear();
      fetcher.wakeUp();
    }
    return status;
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    ReadPosition position = getQueue(partition).getReadPosition();
    return position.toPosition().encodePosition(position.isFinished());
  }

  @Override
  public void recordBarrier() {
    fetcher.schedule.recordBarrier(
        MonotonicTime.INSTANCE.milliseconds(),
        !fetcher.queues.stream().allMatch(PartitionQueue::isEmpty));
  }

  @Override
  public Optional<String> findOutage() {
    for (PartitionQueue queue : fetcher.queues) {
      Optional<String> outage = queue.findOutage();
      if (outage.isPresent()) {
        return outage;
      }
    }
    return Arrays.stream(lookupsByPartition)
        .flatMap(lookup -> lookup == null ? Stream.empty() : lookup.findOutage().stream())
        .findFirst()
        .or(() -> fetcher.confirmation.findOutage(MonotonicTime.INSTANCE.milliseconds()));
  }

  @Override
  public Optional<Duration> findEndAge(int partition) {
    PartitionQueue queue = getQueue(partition);
    return queue.hasNothingToRead()
        ? endProbe.findEndAge(partition, queue.getReadPosition().getOffset())
        : Optional.empty();
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    long minAgeMillis =
        fetcher.confirmation.computeOutageMillis(MonotonicTime.INSTANCE.milliseconds());
    return fetcher.queues.stream()
        .map(PartitionQueue::getEndOffset)
        .map(
            end ->
                new EndOffset(
                    end.partition(),
                    end.offset(),
                    Math.max(end.ageMillis(), minAgeMillis),
                    end.awaitsTransaction()))
        .toList();
  }

  @Override
  public void close() {
    endProbe.close();
    fetcher.close();
  }

  /** Returns whether the last read has stopped at a record whose schema is being looked up. */
  @SuppressWarnings("ReferenceEquality")
  private boolean observeLookup(int partition) {
    SchemaPendingException pending = group.pollAwaitedLookup();
    lookupsByPartition[partition] = pending;
    if (pending == null) return false;
    CompletableFuture<?> lookup = pending.getLookup();
    if (lookup.isDone() || lookup != observedLookup) {
      observedLookup = lookup;
      var _ = lookup.whenComplete((_, _) -> fetcher.notifyListener());
    }
    return true;
  }

  private PartitionQueue getQueue(int partition) {
    PartitionQueue queue =
        partition < queuesByPartition.length ? queuesByPartition[partition] : null;
    if (queue == null) {
      throw new IllegalArgumentException("partition=" + partition + " is not of this reader");
    }
    return queue;
  }
}
