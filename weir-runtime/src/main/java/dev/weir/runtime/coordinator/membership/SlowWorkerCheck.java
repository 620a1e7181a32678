package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the workers that get less than half as much processor time as their peers, while a job is
 * behind and waits for them. Such a worker still makes progress, so its tasks move by a planned
 * switch. A {@link PeerComparison} restarts the job for one that is slower still. Runs in the
 * leader's event loop. See journal/slow-workers.md.
 *
 * <p>Invariant: a worker is marked only if it was slow in {@link #ROUND_COUNT} consecutive rounds,
 * and if the others would process its tasks sooner than it does.
 */
public final class SlowWorkerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SlowWorkerCheck.class);

  private static final int ROUND_COUNT = 4;

  /** One pause of a process must not span several rounds. */
  private static final Duration MIN_ROUND_DURATION = Duration.ofSeconds(1);

  /** If the controls take longer, all workers are slow. */
  private static final Duration MAX_REFERENCE = Duration.ofSeconds(2);

  /** The processor time of a probe. */
  private static final Duration MIN_REFERENCE = Duration.ofMillis(100);

  /** Applies to the mean of all rounds, because one probe may fall between two pauses. */
  private static final double SLOW_FACTOR = 2;

  /** A round ends at this factor, so one long pause does not decide the mean. */
  private static final int MAX_FACTOR = 4;

  /** One round below this factor clears a suspect. A marked worker needs it in all rounds. */
  private static final double NORMAL_FACTOR = 1.5;

  /** A move must gain at least this factor, because the moved tasks start with cold caches. */
  private static final double MIN_GAIN_FACTOR = 1.25;

  /** The least share of a job's waits for which a worker is probed. */
  private static final double MIN_SUSPECT_WAIT_SHARE = 0.05;

  /** The least share of a job's waits that the workers of one switch cause together. */
  private static final double MIN_MOVED_WAIT_SHARE = 0.25;

  private static final double MIN_LIMITED_SHARE = 0.4;

  /** The time after a mark in which a switch should be complete. */
  private static final int SWITCH_TICKS = Timeouts.countTicks(Duration.ofSeconds(4));

  private static final int MAX_SUSPECT_COUNT = 8;
  private static final int MAX_CONTROL_COUNT = 3;
  private static final int WORKERS_PER_MARK = 8;

  private static final int MARK_TICKS = Timeouts.countTicks(Duration.ofMinutes(5));

  /** A mark is checked for renewal in this last part, and for removal only after this first. */
  private static final int MARK_MARGIN_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  private static final int MIN_PAUSE_TICKS = Timeouts.countTicks(Duration.ofSeconds(2));
  private static final int MAX_PAUSE_TICKS = Timeouts.countTicks(Duration.ofSeconds(16));

  /**
   * A job at one tick.
   *
   * @param waitShares gives each worker's share of the job's recent waits
   * @param isDelayed whether the job has begun to lag, and its workers rather than a server are the
   *     limit
   * @param isLimited whether its lag is high too
   * @param needsWorkers whether most of its workers are busy too
   */
  public record Request(
      List<WorkerSession> attemptWorkers,
      int parallelism,
      Supplier<Map<WorkerSession, Double>> waitShares,
      boolean isDelayed,
      boolean isLimited,
      boolean needsWorkers,
      Predicate<List<WorkerSession>> capacityCheck,
      LongFunction<Command> probeFactory) {}

  private final WorkerRegistry workers;
  private final Scheduler scheduler;

  /** The unmarked workers that have been slow in each round, with the sums of their factors. */
  private final Map<WorkerSession, Double> factorSumsBySuspect = new LinkedHashMap<>();

  /** The marked workers that have been normal in each round. */
  private final List<WorkerSession> returningWorkers = new ArrayList<>();

  private final List<WorkerSession> controls = new ArrayList<>();
  private final Map<WorkerSession, Long> durationNanosByWorker = new HashMap<>();

  /** The workers that owe an answer. They get no second probe. */
  private final Set<WorkerSession> probingWorkers = new HashSet<>();

  private long roundNumber;
  private long roundStartNanos;
  private int completedRoundCount;

  /** The share of the last 2 s in which the job was limited. One late checkpoint is no cause. */
  private double limitedShare;

  private int pauseTickCount = MIN_PAUSE_TICKS;
  private int idleTickCount;

  public SlowWorkerCheck(WorkerRegistry workers, Scheduler scheduler) {
    this.workers = workers;
    this.scheduler = scheduler;
  }

  public void recordPass(WorkerSession worker, long passedRoundNumber) {
    probingWorkers.remove(worker);
    if (passedRoundNumber == roundNumber)
      durationNanosByWorker.put(worker, scheduler.getNanos() - roundStartNanos);
  }

  /**
   * Returns whether a switch may take the worker's tasks within seconds. A slow disk or link delays
   * the probe too, and would delay the switch more, so the worker must report pauses.
   */
  public boolean expectsMove(WorkerSession worker) {
    return worker.isOftenPaused()
        && (factorSumsBySuspect.containsKey(worker)
            || worker.getSlowTickCount() > MARK_TICKS - SWITCH_TICKS);
  }

  /** Abandons the current rounds, because a restore delays the probes of some workers. */
  public void recordAttempt() {
    endCheck();
  }

  /** Call it in each tick in which the job's tasks run. */
  public void handleTick(Request request) {
    limitedShare += ((request.isLimited() ? 1 : 0) - limitedShare) / MIN_PAUSE_TICKS;
    if (controls.isEmpty()) {
      if (!request.isLimited()) pauseTickCount = Math.max(MIN_PAUSE_TICKS, pauseTickCount - 1);
      idleTickCount = Math.min(MAX_PAUSE_TICKS, idleTickCount + 1);
      if (idleTickCount >= MIN_PAUSE_TICKS) startCheck(request);
      return;
    }
    long elapsedNanos = scheduler.getNanos() - roundStartNanos;
    long referenceNanos = computeReferenceNanos(elapsedNanos);
    if (referenceNanos > MAX_REFERENCE.toNanos()) {
      endCheck();
    } else if (elapsedNanos >= MAX_FACTOR * referenceNanos
        && (elapsedNanos >= MIN_ROUND_DURATION.toNanos()
            || completedRoundCount == ROUND_COUNT - 1)) {
      completeRound(request, elapsedNanos, referenceNanos);
    }
  }

  /**
   * The suspects are the workers that the job waits for. The pause between checks spares a job with
   * a hot key their cost, so it does not grow for a worker that reports pauses.
   */
  private void startCheck(Request request) {
    boolean isDue = idleTickCount >= pauseTickCount;
    if (isDue)
      workers.listResponsive().stream()
          .filter(worker -> isReturnDue(worker, request))
          .forEach(returningWorkers::add);
    if (!request.isDelayed() && returningWorkers.isEmpty()) return;
    List<WorkerSession> candidates =
        request.attemptWorkers().stream()
            .filter(WorkerSession::isPreferred)
            .sorted(Comparator.comparingDouble(WorkerSession::getRoundTripNanos))
            .toList();
    Map<WorkerSession, Double> waitShares = request.waitShares().get();
    ToDoubleFunction<WorkerSession> shareFinder = worker -> waitShares.getOrDefault(worker, 0.0);
    List<WorkerSession> suspects =
        candidates.stream()
            .filter(worker -> shareFinder.applyAsDouble(worker) >= MIN_SUSPECT_WAIT_SHARE)
            .filter(worker -> (isDue && request.isLimited()) || worker.isOftenPaused())
            .sorted(Comparator.comparingDouble(shareFinder).reversed())
            .limit(Math.min(candidates.size() / 2, MAX_SUSPECT_COUNT))
            .toList();
    if (request.isDelayed()
        && suspects.stream().mapToDouble(shareFinder).sum() >= MIN_MOVED_WAIT_SHARE
        && countRemainingMarks() > 0)
      suspects.forEach(worker -> factorSumsBySuspect.put(worker, 0.0));
    if (factorSumsBySuspect.isEmpty() && returningWorkers.isEmpty()) return;
    // A host delays the answers to pings too, so the middle of that order has typical machines.
    List<WorkerSession> others =
        candidates.stream().filter(worker -> !factorSumsBySuspect.containsKey(worker)).toList();
    others.stream()
        .skip(Math.max(0, (others.size() - MAX_CONTROL_COUNT) / 2))
        .limit(MAX_CONTROL_COUNT)
        .forEach(controls::add);
    if (controls.isEmpty()) endCheck();
    else startRound(request);
  }

  private static boolean isReturnDue(WorkerSession worker, Request request) {
    return worker.isSlow()
        && worker.getSlowTickCount()
            < (request.needsWorkers() ? MARK_TICKS - MARK_MARGIN_TICKS : MARK_MARGIN_TICKS);
  }

  private void startRound(Request request) {
    Command probe = request.probeFactory().apply(++roundNumber);
    roundStartNanos = scheduler.getNanos();
    durationNanosByWorker.clear();
    probingWorkers.removeIf(worker -> workers.findSession(worker.getConnection()) == null);
    Stream.of(factorSumsBySuspect.keySet(), returningWorkers, controls)
        .flatMap(Collection::stream)
        .forEach(
            worker -> {
              if (probingWorkers.add(worker)) worker.sendCommand(probe);
            });
  }

  /** Returns the median duration of the controls' probes, or the longer of two. */
  private long computeReferenceNanos(long elapsedNanos) {
    long[] nanos =
        controls.stream()
            .mapToLong(worker -> durationNanosByWorker.getOrDefault(worker, elapsedNanos))
            .sorted()
            .toArray();
    return Math.max(MIN_REFERENCE.toNanos(), nanos[nanos.length / 2]);
  }

  private void completeRound(Request request, long elapsedNanos, long referenceNanos) {
    ToDoubleFunction<WorkerSession> factorFinder =
        worker ->
            Math.min(
                MAX_FACTOR,
                (double) durationNanosByWorker.getOrDefault(worker, elapsedNanos)
                    / (double) referenceNanos);
    factorSumsBySuspect
        .keySet()
        .removeIf(
            worker ->
                factorFinder.applyAsDouble(worker) < NORMAL_FACTOR
                    || !worker.isPreferred()
                    || worker.isBusy());
    factorSumsBySuspect.replaceAll((worker, sum) -> sum + factorFinder.applyAsDouble(worker));
    for (WorkerSession worker : List.copyOf(returningWorkers)) {
      if (factorFinder.applyAsDouble(worker) < NORMAL_FACTOR) continue;
      returningWorkers.remove(worker);
      worker.setSlowTickCount(MARK_TICKS);
    }
    boolean hasCandidates = !factorSumsBySuspect.isEmpty() || !returningWorkers.isEmpty();
    if (hasCandidates && ++completedRoundCount < ROUND_COUNT) {
      startRound(request);
      return;
    }
    for (WorkerSession worker : returningWorkers) {
      worker.setSlowTickCount(0);
      LOG.info("Worker {} is no longer slow", worker.getName());
    }
    // A job that has meanwhile caught up gains too little from a switch.
    if (limitedShare >= MIN_LIMITED_SHARE) markSuspects(request);
    endCheck();
    pauseTickCount = Math.min(MAX_PAUSE_TICKS, 2 * pauseTickCount);
  }

  private void markSuspects(Request request) {
    Map<WorkerSession, Double> waitShares = request.waitShares().get();
    ToDoubleFunction<WorkerSession> shareFinder = worker -> waitShares.getOrDefault(worker, 0.0);
    List<WorkerSession> moved = new ArrayList<>();
    for (WorkerSession worker :
        factorSumsBySuspect.keySet().stream()
            .sorted(Comparator.comparingDouble(shareFinder).reversed())
            .toList()) {
      moved.add(worker);
      if (computeMeanFactor(worker) < SLOW_FACTOR || !canSpareWorkers(request, moved))
        moved.removeLast();
    }
    if (moved.stream().mapToDouble(shareFinder).sum() < MIN_MOVED_WAIT_SHARE) return;
    for (WorkerSession worker : moved) {
      worker.setSlowTickCount(MARK_TICKS);
      LOG.warn(
          "Worker {} is slow: it needs {} times as long as its peers to get the same processor time, and causes {}% of the job's waits",
          worker.getName(),
          String.format(Locale.ROOT, "%.1f", computeMeanFactor(worker)),
          Math.round(100 * shareFinder.applyAsDouble(worker)));
    }
  }

  private double computeMeanFactor(WorkerSession suspect) {
    return factorSumsBySuspect.getOrDefault(suspect, 0.0) / ROUND_COUNT;
  }

  private long countRemainingMarks() {
    List<WorkerSession> responsive = workers.listResponsive();
    return Math.max(1, responsive.size() / WORKERS_PER_MARK)
        - responsive.stream().filter(WorkerSession::isSlow).count();
  }

  /** Returns whether the job gains if the last of {@code moved} loses its tasks too. */
  private boolean canSpareWorkers(Request request, List<WorkerSession> moved) {
    List<WorkerSession> others =
        workers.listResponsive().stream()
            .filter(other -> other.isPreferred() && !moved.contains(other))
            .toList();
    if (moved.size() > countRemainingMarks() || !request.capacityCheck().test(others)) return false;
    double taskCount = (double) request.parallelism() / request.attemptWorkers().size();
    return computeMeanFactor(moved.getLast()) * taskCount
        >= MIN_GAIN_FACTOR * Math.ceilDiv(request.parallelism(), others.size());
  }

  private void endCheck() {
    factorSumsBySuspect.clear();
    returningWorkers.clear();
    controls.clear();
    completedRoundCount = 0;
    idleTickCount = 0;
  }
}
