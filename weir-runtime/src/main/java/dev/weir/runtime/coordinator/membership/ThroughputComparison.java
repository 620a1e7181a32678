package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker with a slow link to one sink from links, or a sink, that are slow for all. A probe
 * has as many bytes as the window in which a write's rate is measured. Runs in the leader's event
 * loop. See journal/bug-slow-kafka-link-passes-probe.md.
 *
 * <p>Invariant: a writer's link is slow only if it has failed three consecutive rounds in which one
 * other worker has sent those bytes four times as fast as the write.
 */
public final class ThroughputComparison {
  /** The length of a round, and so the least duration of a suspect's window. */
  public static final Duration TIMEOUT = ProbeTimeout.MIN_TIMEOUT;

  private static final int SLOWNESS_FACTOR = 4;
  private static final int MAX_PAUSE_TICKS = Timeouts.countTicks(Duration.ofMinutes(1));

  private final ServerId link;
  private final WorkerRegistry workers;
  private final Set<WorkerSession> suspects = new LinkedHashSet<>();
  private final Set<WorkerSession> controls = new LinkedHashSet<>();
  private @Nullable ProbeRound round;
  private long comparisonCount;

  /** Only the controls run the first round, so a link that is no slower gets no further load. */
  private int completedRoundCount;

  private int pauseTickCount;
  private int remainingPauseTickCount;

  public ThroughputComparison(ServerId link, WorkerRegistry workers) {
    this.link = link;
    this.workers = workers;
  }

  public void recordResult(WorkerSession worker, Report.ServerProbed report) {
    if (round != null) round.recordResult(worker, report);
  }

  /** {@code windowsByWriter} has the duration of the window of each write that is slow. */
  public Optional<ServerComparison.Cut> handleTick(
      Map<WorkerSession, Duration> windowsByWriter, ProbeRound.Starter starter) {
    if (round != null) {
      if (!round.hasLasted(TIMEOUT)) return Optional.empty();
      Optional<ServerComparison.Cut> cut = completeRound(round, windowsByWriter);
      round = null;
      if (cut.isPresent()) return cut;
    }
    if (completedRoundCount > 0) {
      round =
          starter.startRound(
              Stream.concat(suspects.stream(), controls.stream()).toList(), List.of(link));
    } else if (remainingPauseTickCount > 0) {
      remainingPauseTickCount--;
    } else if (windowsByWriter.isEmpty()) {
      pauseTickCount = Math.max(0, pauseTickCount - 1);
    } else {
      suspects.clear();
      suspects.addAll(windowsByWriter.keySet());
      controls.clear();
      controls.addAll(workers.selectControls(suspects, comparisonCount++));
      if (!controls.isEmpty()) round = starter.startRound(controls, List.of(link));
    }
    return Optional.empty();
  }

  private Optional<ServerComparison.Cut> completeRound(
      ProbeRound completed, Map<WorkerSession, Duration> windowsByWriter) {
    suspects.removeIf(
        worker -> !windowsByWriter.containsKey(worker) || completed.hasPassed(worker, link));
    Duration limit =
        suspects.stream()
            .flatMap(worker -> Stream.ofNullable(windowsByWriter.get(worker)))
            .min(Comparator.naturalOrder())
            .orElse(Duration.ZERO)
            .dividedBy(SLOWNESS_FACTOR);
    controls.removeIf(worker -> !completed.hasPassedWithin(worker, link, limit));
    boolean isConsistent = !suspects.isEmpty() && !controls.isEmpty();
    if (isConsistent && completedRoundCount++ < PeerComparison.ROUND_COUNT) return Optional.empty();
    completedRoundCount = 0;
    // The first probe of a worker loads classes, so the first repetition follows at once.
    remainingPauseTickCount = pauseTickCount;
    pauseTickCount = Math.clamp(2L * pauseTickCount, Timeouts.countTicks(TIMEOUT), MAX_PAUSE_TICKS);
    return isConsistent
        ? Optional.of(
            new ServerComparison.Cut(link, List.copyOf(suspects), controls.iterator().next()))
        : Optional.empty();
  }
}
