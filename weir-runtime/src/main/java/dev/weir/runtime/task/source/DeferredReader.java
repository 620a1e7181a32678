package dev.weir.runtime.task.source;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.platform.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Stays at its start positions until a source's reader could be opened in the background. So a job
 * that recovers during an outage of an input still takes checkpoints, and can be stopped.
 */
final class DeferredReader<T> implements SourceReader<T> {
  private final Map<Integer, PartitionPosition> startPositions;
  private final Scheduler scheduler;
  private final long startNanos;
  private final CompletableFuture<SourceReader<T>> opened = new CompletableFuture<>();

  private DeferredReader(List<PartitionPosition> positions, Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getNanos();
    startPositions =
        positions.stream().collect(Collectors.toMap(PartitionPosition::partition, start -> start));
  }

  /** {@code retrier} repeats the opening, and reports the outage. */
  static <T> SourceReader<T> openReader(
      Source<T> source,
      List<PartitionPosition> positions,
      Runnable dataListener,
      Retrier retrier,
      Scheduler scheduler) {

    DeferredReader<T> reader = new DeferredReader<>(positions, scheduler);
    scheduler
        .getBlockingExecutor()
        .execute(
            () -> {
              try {
                reader.opened.complete(
                    retrier.callUntilSuccess(
                        "read " + source.describeLocation(),
                        () -> source.openReader(positions, dataListener)));
              } catch (Throwable failure) { // The task throws it.
                reader.opened.completeExceptionally(failure);
              }
              dataListener.run();
            });
    return reader;
  }

  @Override
  public ReadStatus readRecords(int partition, int maxRecordCount, RecordConsumer<T> consumer)
      throws IOException {
    if (!opened.isDone()) return ReadStatus.FETCHING;
    if (opened.isCompletedExceptionally()
        && opened.exceptionNow() instanceof RuntimeException failure) throw failure;
    return opened.join().readRecords(partition, maxRecordCount, consumer);
  }

  @Override
  public PartitionPosition getPosition(int partition) {
    return findReader()
        .map(reader -> reader.getPosition(partition))
        .orElseGet(() -> Objects.requireNonNull(startPositions.get(partition)));
  }

  @Override
  public void recordBarrier() {
    findReader().ifPresent(SourceReader::recordBarrier);
  }

  @Override
  public Optional<String> findOutage() {
    return findReader().flatMap(SourceReader::findOutage);
  }

  @Override
  public Optional<Duration> findEndAge(int partition) {
    return findReader().flatMap(reader -> reader.findEndAge(partition));
  }

  @Override
  public List<EndOffset> listEndOffsets() {
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(scheduler.getNanos() - startNanos);
    return findReader()
        .map(SourceReader::listEndOffsets)
        .orElseGet(
            () ->
                startPositions.keySet().stream()
                    .map(partition -> new EndOffset(partition, EndOffset.UNKNOWN_OFFSET, ageMillis))
                    .toList());
  }

  @Override
  public void close() {
    var _ = opened.thenAccept(SourceReader::close);
  }

  private Optional<SourceReader<T>> findReader() {
    return opened.state() == CompletableFuture.State.SUCCESS
        ? Optional.of(opened.resultNow())
        : Optional.empty();
  }
}
