package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Resource;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker whose {@link Resource} is slow from a job that is slow everywhere. The suspects
 * and a few other workers run the same probe, in rounds. Runs in the leader's event loop. See
 * journal/failure-detection.md.
 *
 * <p>Invariant: a worker is excluded only if it has failed three consecutive rounds that one other
 * worker has all passed. A slowdown for all cannot cause that: it would cover the middle round.
 */
public final class PeerComparison {
  public static final int ROUND_COUNT = 3;

  /** A probe of the machine fails if it takes several times as long as this and as the controls. */
  private static final Duration NOMINAL_PROBE_DURATION = Duration.ofMillis(125);

  /**
   * The shortest exclusion. After it, a worker returns as soon as it has passed a probe, or has got
   * none for this long.
   */
  static final Duration EXCLUSION = Duration.ofSeconds(30);

  private static final int MAX_PAUSE_TICKS = Timeouts.countTicks(EXCLUSION.dividedBy(2));

  /** Half of the workers must run for this many times as long as a starved one. */
  private static final int STARVATION_FACTOR = 3;

  /**
   * What a job needs of the comparison at one tick.
   *
   * @param moveCheck tells whether a planned switch, which is cheaper, may soon move a worker's
   *     tasks
   */
  public record Request(
      List<WorkerSession> attemptWorkers,
      List<WorkerSession> suspects,
      Predicate<List<WorkerSession>> capacityCheck,
      Predicate<WorkerSession> moveCheck,
      LongFunction<Command> probeFactory) {}

  private final Resource resource;
  private final WorkerRegistry workers;
  private final Scheduler scheduler;

  /** The workers that have failed each round. */
  private final Set<WorkerSession> suspects = new LinkedHashSet<>();

  /** The workers that have passed each round. */
  private final Set<WorkerSession> controls = new LinkedHashSet<>();

  private final Set<WorkerSession> excludedWorkers = new LinkedHashSet<>();

  /** The workers that owe the answer to a probe of the machine. They get no second one. */
  private final Set<WorkerSession> probingWorkers = new HashSet<>();

  private final Map<WorkerSession, Long> durationNanosByWorker = new HashMap<>();
  private @Nullable Command probe;
  private long roundNumber;
  private long exclusionRoundNumber = -1;
  private long roundStartNanos;
  private long limitNanos = ProbeTimeout.MIN_TIMEOUT.toNanos();
  private int slownessFactor = 4;

  /**
   * The longest probe that a control has passed in earlier rounds. If the durations of all workers
   * vary widely, the median alone lets one fail by chance.
   */
  private long longestPassNanos;

  private int completedRoundCount;
  private int pauseTickCount;
  private int remainingPauseTickCount;

  public PeerComparison(Resource resource, WorkerRegistry workers, Scheduler scheduler) {
    this.resource = resource;
    this.workers = workers;
    this.scheduler = scheduler;
  }

  public void recordPass(WorkerSession worker, long passedRoundNumber) {
    boolean wasProbing = probingWorkers.remove(worker);
    if (passedRoundNumber == roundNumber)
      durationNanosByWorker.put(worker, scheduler.getNanos() - roundStartNanos);
    else if (wasProbing) sendProbe(worker);
  }

  public Set<WorkerSession> getExcludedWorkers() {
    return excludedWorkers;
  }

  /** Makes workers that another comparison has excluded pass this one too before they return. */
  public void addExcludedWorkers(Set<WorkerSession> others) {
    excludedWorkers.addAll(others);
  }

  /** Returns why the attempt must restart, if workers have just been excluded from it. */
  public Optional<String> handleTick(Request request) {
    if (probe != null) {
      if (!isRoundOver()) return Optional.empty();
      probe = null;

      Optional<String> cause = completeRound(request);
      if (cause.isPresent()) return cause;
    }
    if (completedRoundCount == 0) {
      if (request.suspects().isEmpty()) pauseTickCount = Math.max(0, pauseTickCount - 1);
      remainingPauseTickCount = Math.max(0, remainingPauseTickCount - 1);
      if (remainingPauseTickCount > 0) return Optional.empty();
      selectParticipants(request.suspects());
    }
    if (!controls.isEmpty() || !excludedWorkers.isEmpty()) startRound(request);
    return Optional.empty();
  }

  /** A suspect of a slow machine is only a guess, so each participant is judged by the others. */
  private void selectParticipants(List<WorkerSession> candidates) {
    suspects.clear();
    controls.clear();
    suspects.addAll(candidates);
    suspects.removeIf(WorkerSession::isBusy);
    if (suspects.isEmpty()) return;
    controls.addAll(workers.selectControls(suspects, roundNumber));
    controls.removeIf(WorkerSession::isImpaired);
    controls.addAll(suspects);
    suspects.addAll(controls);
    if (controls.size() < 2) controls.clear();
    if (controls.isEmpty()) suspects.clear();
  }

  private void startRound(Request request) {
    probe = request.probeFactory().apply(++roundNumber);
    roundStartNanos = scheduler.getNanos();
    durationNanosByWorker.clear();
    Stream.of(suspects, controls, excludedWorkers)
        .flatMap(Set::stream)
        .distinct()
        .forEach(this::sendProbe);
  }

  private void sendProbe(WorkerSession worker) {
    if (probe != null && probingWorkers.add(worker)) worker.sendCommand(probe);
  }

  /**
   * A round lasts at least as long as a silence may, so that one pause does not span three rounds.
   */
  private boolean isRoundOver() {
    long elapsedNanos = scheduler.getNanos() - roundStartNanos;
    OptionalLong referenceNanos = findReferenceNanos();
    if (referenceNanos.isEmpty()) return elapsedNanos >= ProbeTimeout.MIN_TIMEOUT.toNanos();
    limitNanos =
        Math.max(
            2 * longestPassNanos,
            slownessFactor
                * Math.max(referenceNanos.getAsLong(), NOMINAL_PROBE_DURATION.toNanos()));
    return elapsedNanos >= Math.max(limitNanos, Timeouts.TICK.toNanos() * Timeouts.SILENCE_TICKS);
  }

  /** Returns the median duration of the controls' probes of the machine, once it is known. */
  private OptionalLong findReferenceNanos() {
    if (controls.isEmpty()) return OptionalLong.empty();
    return controls.stream()
        .flatMap(worker -> Stream.ofNullable(durationNanosByWorker.get(worker)))
        .mapToLong(Long::longValue)
        .sorted()
        .skip((controls.size() - 1) / 2)
        .findFirst();
  }

  private boolean hasPassed(WorkerSession worker) {
    Long durationNanos = durationNanosByWorker.get(worker);
    return durationNanos != null && durationNanos <= limitNanos;
  }

  private Optional<String> completeRound(Request request) {
    for (WorkerSession worker : excludedWorkers) {
      if (hasPassed(worker)) worker.recordPassedProbe(this);
      else worker.recordFailedProbe(this, EXCLUSION);
    }
    // A worker that passes as soon as it is idle was slowed by its tasks, as the next one would be.
    if (excludedWorkers.removeIf(this::hasPassed) && roundNumber == exclusionRoundNumber + 1)
      slownessFactor = Math.min(2 * slownessFactor, 16);
    excludedWorkers.removeIf(worker -> workers.findSession(worker.getConnection()) == null);
    probingWorkers.removeIf(worker -> workers.findSession(worker.getConnection()) == null);
    if (findReferenceNanos().isEmpty()) controls.clear();
    // If one machine both passes and fails, then another may fail three times by chance.
    if (completedRoundCount > 0
        && (suspects.stream().anyMatch(this::hasPassed)
            || !controls.stream().allMatch(this::hasPassed))) controls.clear();
    suspects.removeIf(worker -> hasPassed(worker) || worker.isBusy());
    controls.removeIf(worker -> !hasPassed(worker));
    for (WorkerSession control : controls)
      longestPassNanos =
          Math.max(longestPassNanos, durationNanosByWorker.getOrDefault(control, 0L));
    boolean isConsistent = !controls.isEmpty() && !suspects.isEmpty();
    if (isConsistent
        && (++completedRoundCount < ROUND_COUNT || suspects.stream().allMatch(request.moveCheck())))
      return Optional.empty();
    completedRoundCount = 0;
    longestPassNanos = 0;

    if (isConsistent) {
      // A slow worker that has no tasks is kept from getting any, which needs no restart.
      for (WorkerSession worker : suspects) {
        if (!request.attemptWorkers().contains(worker)) excludeWorker(worker);
      }
    }
    suspects.retainAll(request.attemptWorkers());
    if (isConsistent && !suspects.isEmpty() && canSpareWorkers(request.capacityCheck(), suspects))
      return Optional.of(excludeSuspects());
    // These probes cost processor time and bandwidth, so a job that stays slow gets few of them.
    remainingPauseTickCount = Math.max(pauseTickCount, 2 * Timeouts.SILENCE_TICKS);
    if (!request.suspects().isEmpty())
      pauseTickCount = Math.min(MAX_PAUSE_TICKS, 2 * remainingPauseTickCount);
    return Optional.empty();
  }

  /**
   * Excludes the workers of the attempt that are starved while most others are not. That needs no
   * probe, because they have measured their pauses. A job that is not delayed yet leaves only those
   * that another job has excluded. Returns why the attempt must restart.
   */
  public Optional<String> excludeStarvedWorkers(
      List<WorkerSession> attemptWorkers,
      boolean isDelayed,
      Predicate<List<WorkerSession>> capacityCheck) {
    List<WorkerSession> starved =
        attemptWorkers.stream()
            .filter(worker -> worker.isStarved() && !excludedWorkers.contains(worker))
            .filter(worker -> (isDelayed || worker.isImpaired()) && isOutlier(worker))
            .toList();
    if (starved.isEmpty() || !canSpareWorkers(capacityCheck, starved)) return Optional.empty();
    starved.forEach(this::excludeWorker);
    // The probes of excluded workers have no controls, so the limit must not be their timeout.
    if (limitNanos == ProbeTimeout.MIN_TIMEOUT.toNanos())
      limitNanos = slownessFactor * NOMINAL_PROBE_DURATION.toNanos();
    return Optional.of(
        "Worker %s is slow: its host has paused it for %d%% of the last seconds"
            .formatted(joinNames(starved), Math.round(100 * starved.getFirst().getPausedShare())));
  }

  private boolean isOutlier(WorkerSession worker) {
    List<WorkerSession> responsive = workers.listResponsive();
    double minRunningShare = STARVATION_FACTOR * (1 - worker.getPausedShare());
    long fasterCount =
        responsive.stream()
            .filter(other -> !other.isStarved() && 1 - other.getPausedShare() >= minRunningShare)
            .count();
    return 2 * fasterCount >= responsive.size();
  }

  private boolean canSpareWorkers(
      Predicate<List<WorkerSession>> capacityCheck, Collection<WorkerSession> excluded) {
    return capacityCheck.test(
        workers.listResponsive().stream()
            .filter(worker -> !worker.isImpaired() && !excluded.contains(worker))
            .toList());
  }

  private void excludeWorker(WorkerSession worker) {
    worker.markImpaired(EXCLUSION);
    excludedWorkers.add(worker);
  }

  private String excludeSuspects() {
    suspects.forEach(this::excludeWorker);
    exclusionRoundNumber = roundNumber;
    String controlName = controls.iterator().next().getName();
    return "Worker %s is slow: its %s takes over %d times as long as that of worker %s"
        .formatted(
            joinNames(suspects),
            resource.name().toLowerCase(Locale.ROOT),
            slownessFactor,
            controlName);
  }

  private static String joinNames(Collection<WorkerSession> sessions) {
    return sessions.stream().map(WorkerSession::getName).collect(Collectors.joining(", "));
  }
}
