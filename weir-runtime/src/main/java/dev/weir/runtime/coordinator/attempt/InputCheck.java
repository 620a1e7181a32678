package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Has the workers of one attempt look for added partitions, and records when each source had none.
 * All times are on the leader's clock.
 *
 * <p>An added partition joins at its source's saved watermark. So a checkpoint must not save a
 * watermark that has advanced more than {@link #VALIDITY} after the latest passed check, as in the
 * backlog of any fault: the partition's records of that time would all be late.
 */
final class InputCheck {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(1);

  /** Exceeds {@link #PERIOD}, so that no checkpoint waits for a periodic check. */
  private static final Duration VALIDITY = Duration.ofSeconds(7);

  private final AttemptId attempt;
  private final List<WorkerSession> workers;
  private final Supplier<List<SourceSnapshot>> savedSources;
  private final LongSupplier clock;
  private final Map<String, Long> passedRequestNanosBySource = new HashMap<>();
  private long periodicRequestNanos;
  private long extraRequestNanos;
  private int extraWorkerIndex;

  InputCheck(
      AttemptId attempt,
      List<WorkerSession> workers,
      Supplier<List<SourceSnapshot>> savedSources,
      LongSupplier clock) {
    this.attempt = attempt;
    this.workers = workers;
    this.savedSources = savedSources;
    this.clock = clock;
    periodicRequestNanos = clock.getAsLong() - PERIOD.toNanos();
    extraRequestNanos = periodicRequestNanos;
  }

  /** Asks the first worker, at most once in {@link #PERIOD}. */
  void requestPeriodicCheck() {
    if (clock.getAsLong() - periodicRequestNanos < PERIOD.toNanos()) return;
    periodicRequestNanos = sendRequest(0);
  }

  /** Asks the workers in turn, since any may be cut off, at most once in {@link #RETRY_PERIOD}. */
  void requestExtraCheck() {
    if (clock.getAsLong() - extraRequestNanos < RETRY_PERIOD.toNanos()) return;
    extraWorkerIndex = (extraWorkerIndex + 1) % workers.size();
    extraRequestNanos = sendRequest(extraWorkerIndex);
  }

  private long sendRequest(int workerIndex) {
    long nowNanos = clock.getAsLong();
    workers
        .get(workerIndex)
        .sendCommand(new Command.CheckInput(attempt, savedSources.get(), nowNanos));
    return nowNanos;
  }

  void recordPass(Report.InputChecked report) {
    passedRequestNanosBySource.merge(report.sourceName(), report.requestNanos(), Math::max);
  }

  /** Returns whether each source had no added partition at some time from {@code nanos} on. */
  boolean areSourcesCheckedSince(long nanos) {
    return savedSources.get().stream()
        .map(source -> passedRequestNanosBySource.get(source.name()))
        .allMatch(requestNanos -> requestNanos != null && requestNanos - nanos >= 0);
  }

  boolean areTablesChecked() {
    return savedSources.get().stream()
        .filter(SourceSnapshot::isTable)
        .allMatch(table -> passedRequestNanosBySource.containsKey(table.name()));
  }

  /**
   * Returns a source whose watermark has advanced at a time that no passed check covers. The end of
   * a partition releases the watermark that its successor needs, so only a later check covers that.
   */
  Optional<String> findUncheckedSource(PendingCheckpoint checkpoint) {
    return checkpoint.getAdvanceNanosBySource().entrySet().stream()
        .filter(
            advance -> {
              Long requestNanos = passedRequestNanosBySource.get(advance.getKey());
              return requestNanos == null
                  || advance.getValue() - requestNanos > VALIDITY.toNanos()
                  || (requestNanos - checkpoint.getAcknowledgedNanos() < 0
                      && endsPartition(checkpoint, advance.getKey()));
            })
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean endsPartition(PendingCheckpoint checkpoint, String sourceName) {
    return savedSources.get().stream()
        .filter(saved -> saved.name().equals(sourceName))
        .anyMatch(saved -> countFinished(checkpoint.mergeSource(saved)) > countFinished(saved));
  }

  private static long countFinished(SourceSnapshot source) {
    return source.partitions().stream()
        .filter(partition -> partition.position().isFinished())
        .count();
  }
}
