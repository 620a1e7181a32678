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
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Has the workers of one attempt look for added partitions, and records when each source had none.
 * All times are on the leader's clock.
 *
 * <p>An added partition joins at its source's saved watermark. So a checkpoint saves a watermark
 * only after a passed check that began after the watermark's last advance: no record becomes late
 * that was in the input before the records that advanced it.
 */
final class InputCheck {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final Duration RETRY_PERIOD = Duration.ofSeconds(1);

  private final AttemptId attempt;
  private final List<WorkerSession> workers;
  private final Supplier<List<SourceSnapshot>> savedSources;
  private final LongSupplier clock;
  private final Map<String, Long> passedRequestNanosBySource = new HashMap<>();
  private final Map<String, Report.EndsFetched> endsBySource = new TreeMap<>();
  private final Requester partitionRequester;
  private final Requester endRequester;
  private final long startNanos;
  private long periodicRequestNanos;
  private long endsSinceNanos;

  InputCheck(
      AttemptId attempt,
      List<WorkerSession> workers,
      Supplier<List<SourceSnapshot>> savedSources,
      LongSupplier clock) {
    this.attempt = attempt;
    this.workers = workers;
    this.savedSources = savedSources;
    this.clock = clock;
    startNanos = clock.getAsLong();
    periodicRequestNanos = startNanos - PERIOD.toNanos();
    partitionRequester = new Requester(/* needsEnds= */ false);
    endRequester = new Requester(/* needsEnds= */ true);
  }

  /**
   * Asks the first worker, unless it was asked within {@link #PERIOD}. A stream without event time
   * is checked only after the attempt's first save, so that it makes progress even if each check
   * restarts the job.
   */
  void requestPeriodicCheck(boolean hasSavedCheckpoint) {
    if (clock.getAsLong() - periodicRequestNanos >= PERIOD.toNanos())
      sendRequest(0, /* needsEnds= */ false, /* skipsUntimedStreams= */ !hasSavedCheckpoint);
  }

  private long sendRequest(int workerIndex, boolean needsEnds, boolean skipsUntimedStreams) {
    long nowNanos = clock.getAsLong();
    if (workerIndex == 0 && !needsEnds) periodicRequestNanos = nowNanos;
    workers
        .get(workerIndex)
        .sendCommand(
            new Command.CheckInput(
                attempt, savedSources.get(), nowNanos, needsEnds, skipsUntimedStreams));
    return nowNanos;
  }

  void recordPass(Report.InputChecked report) {
    passedRequestNanosBySource.merge(report.sourceName(), report.requestNanos(), Math::max);
  }

  void recordEnds(Report.EndsFetched report) {
    if (report.requestNanos() - endsSinceNanos >= 0)
      endsBySource.putIfAbsent(report.sourceName(), report);
  }

  /**
   * Returns the {@link dev.weir.api.source.Source#fetchEndOffsets ends} by source and partition,
   * once every source has passed a check that began at or after {@code sinceNanos}. Until then it
   * asks the workers. A source that tells no ends is omitted.
   */
  Optional<Map<String, Map<Integer, Long>>> findEndOffsets(long sinceNanos) {
    endsSinceNanos = sinceNanos;
    endsBySource.values().removeIf(ends -> ends.requestNanos() - sinceNanos < 0);
    if (endsBySource.size() < savedSources.get().size()) {
      endRequester.requestCheck(sinceNanos);
      return Optional.empty();
    }
    Map<String, Map<Integer, Long>> offsetsBySource = new TreeMap<>();
    for (Report.EndsFetched ends : endsBySource.values()) {
      if (ends.endOffsets() != null) offsetsBySource.put(ends.sourceName(), ends.endOffsets());
    }
    return Optional.of(offsetsBySource);
  }

  /** Returns whether each table has passed a check in this attempt, and otherwise asks for one. */
  boolean checkTables() {
    boolean areChecked =
        savedSources.get().stream()
            .filter(SourceSnapshot::isTable)
            .allMatch(table -> passedRequestNanosBySource.containsKey(table.name()));
    if (!areChecked) partitionRequester.requestCheck(startNanos);
    return areChecked;
  }

  /** Returns whether {@code checkpoint} needs no further check, and otherwise asks for one. */
  boolean checkWatermarks(PendingCheckpoint checkpoint) {
    OptionalLong barrierNanos = checkpoint.findBarrierNanos();
    if (barrierNanos.isEmpty()) return false;
    if (findUncheckedSource(checkpoint).isEmpty()) return true;
    partitionRequester.requestCheck(barrierNanos.getAsLong());
    return false;
  }

  /**
   * Returns a source whose watermark has advanced after its latest passed check began. The end of a
   * partition releases the watermark that its successor needs, so it counts as an advance at the
   * barrier.
   */
  Optional<String> findUncheckedSource(PendingCheckpoint checkpoint) {
    return checkpoint.getAdvanceNanosBySource().entrySet().stream()
        .filter(
            advance -> {
              String name = advance.getKey();
              return !isCheckedSince(name, advance.getValue())
                  || (!isCheckedSince(name, checkpoint.findBarrierNanos().orElseThrow())
                      && endsPartition(checkpoint, name));
            })
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private boolean isCheckedSince(String sourceName, long nanos) {
    Long requestNanos = passedRequestNanosBySource.get(sourceName);
    return requestNanos != null && requestNanos - nanos >= 0;
  }

  /** Only the acknowledgements tell that. */
  private boolean endsPartition(PendingCheckpoint checkpoint, String sourceName) {
    return checkpoint.findMissingWorker().isEmpty()
        && savedSources.get().stream()
            .filter(saved -> saved.name().equals(sourceName))
            .anyMatch(saved -> countFinished(checkpoint.mergeSource(saved)) > countFinished(saved));
  }

  private static long countFinished(SourceSnapshot source) {
    return source.partitions().stream()
        .filter(partition -> partition.position().isFinished())
        .count();
  }

  /** Asks one worker, and after each {@link #RETRY_PERIOD} the next, since any may be cut off. */
  private final class Requester {
    private final boolean needsEnds;
    private long requestNanos = startNanos - 1;
    private int workerIndex;

    Requester(boolean needsEnds) {
      this.needsEnds = needsEnds;
    }

    /**
     * The caller repeats this until a check that began at or after {@code sinceNanos} has passed.
     */
    void requestCheck(long sinceNanos) {
      if (requestNanos - sinceNanos >= 0) {
        if (clock.getAsLong() - requestNanos < RETRY_PERIOD.toNanos()) return;
        workerIndex = (workerIndex + 1) % workers.size();
      }
      requestNanos = sendRequest(workerIndex, needsEnds, /* skipsUntimedStreams= */ false);
    }
  }
}
