package dev.weir.runtime.coordinator;

import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker that is cut off from one of a job's servers from a server that is down for all.
 * While some workers report an outage, they and a few others probe all servers. Runs in the
 * leader's event loop. See journal/partial-cuts.md.
 *
 * <p>Invariant: a worker counts as cut off only if it has failed three consecutive rounds that one
 * other worker has all passed. An outage for all cannot cause that: it would cover the middle
 * round.
 */
final class CutOffDetector {
  static final int ROUND_TICKS = Timeouts.countTicks(Duration.ofSeconds(4));
  static final int ROUND_COUNT = 3;

  /** Each failed probe renews it, so a worker returns only after it has passed one. */
  private static final Duration EXCLUSION = Duration.ofSeconds(30);

  private final JobContext job;

  /** The workers that had an outage before the first round, and have failed each round. */
  private final Set<WorkerSession> suspects = new LinkedHashSet<>();

  /** The workers that had no outage before the first round, and have passed each round. */
  private final Set<WorkerSession> controls = new LinkedHashSet<>();

  private final Set<WorkerSession> excludedWorkers = new LinkedHashSet<>();
  private final Set<WorkerSession> passedWorkers = new HashSet<>();
  private @Nullable WorkerSession lastFailedWorker;

  private long roundNumber;
  private int completedRoundCount;
  private int remainingTickCount;

  CutOffDetector(JobContext job) {
    this.job = job;
  }

  /**
   * Counts a failed task or publication as an outage of {@code worker}, until the next progress.
   */
  void recordFailure(WorkerSession worker) {
    lastFailedWorker = worker;
  }

  void recordProgress() {
    lastFailedWorker = null;
  }

  void recordPass(WorkerSession worker, long passedRoundNumber) {
    if (passedRoundNumber == roundNumber) passedWorkers.add(worker);
  }

  /** Returns why {@code attempt} must restart, if workers have just been excluded from it. */
  Optional<String> handleTick(AttemptController attempt) {
    if (remainingTickCount > 0) {
      if (--remainingTickCount > 0) return Optional.empty();
      Optional<String> cause = completeRound(attempt);
      if (cause.isPresent()) return cause;
    }
    if (completedRoundCount == 0) selectParticipants(attempt);
    if (!controls.isEmpty() || !excludedWorkers.isEmpty()) startRound(attempt);
    return Optional.empty();
  }

  private void selectParticipants(AttemptController attempt) {
    suspects.clear();
    suspects.addAll(listAffectedWorkers(attempt));
    controls.clear();
    if (!suspects.isEmpty())
      controls.addAll(job.leader().workers().selectControls(suspects, roundNumber));
    if (controls.isEmpty()) {
      suspects.clear();
      // The failure may be long past, and its worker the only one that could be a control.
      lastFailedWorker = null;
    }
  }

  private List<WorkerSession> listAffectedWorkers(AttemptController attempt) {
    return attempt.getWorkers().stream()
        .filter(worker -> worker.equals(lastFailedWorker) || worker.hasOutage(attempt.getId()))
        .toList();
  }

  private void startRound(AttemptController attempt) {
    long number = ++roundNumber;
    remainingTickCount = ROUND_TICKS;
    passedWorkers.clear();
    String definitionObject = job.getConfiguration().definitionObject();
    Command probe =
        new Command.Probe(
            job.getRecord().id(),
            job.getRecord().name(),
            definitionObject,
            attempt.listSavedSources(),
            number);
    Stream.of(suspects, controls, excludedWorkers)
        .flatMap(Set::stream)
        .distinct()
        .forEach(worker -> worker.sendCommand(probe));
  }

  private Optional<String> completeRound(AttemptController attempt) {
    excludedWorkers.removeIf(worker -> passedWorkers.contains(worker) || !worker.isResponsive());
    excludedWorkers.forEach(worker -> worker.markCutOff(EXCLUSION));
    suspects.removeAll(passedWorkers);
    controls.retainAll(passedWorkers);
    boolean isConsistent = !controls.isEmpty() && !suspects.isEmpty();
    if (isConsistent && ++completedRoundCount < ROUND_COUNT) return Optional.empty();
    completedRoundCount = 0;

    suspects.retainAll(attempt.getWorkers());
    return isConsistent && !suspects.isEmpty() && !listAffectedWorkers(attempt).isEmpty()
        ? excludeSuspects()
        : Optional.empty();
  }

  /** Excludes nobody if the next attempt would need a suspect to reach its minimum of workers. */
  private Optional<String> excludeSuspects() {
    long remainingCount =
        job.leader().workers().listResponsive().stream()
            .filter(worker -> !worker.isCutOff() && !suspects.contains(worker))
            .count();
    if (remainingCount < job.getConfiguration().settings().minWorkerCount())
      return Optional.empty();
    suspects.forEach(worker -> worker.markCutOff(EXCLUSION));
    excludedWorkers.addAll(suspects);
    lastFailedWorker = null;
    return Optional.of(
        "Worker %s cannot reach a store, input or output that worker %s reaches"
            .formatted(
                suspects.stream().map(WorkerSession::getName).collect(Collectors.joining(", ")),
                controls.iterator().next().getName()));
  }
}
