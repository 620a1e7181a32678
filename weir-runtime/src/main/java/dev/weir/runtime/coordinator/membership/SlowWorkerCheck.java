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
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the workers that get less than half as much processor time as their peers, while workers
 * limit a job. Such a worker still makes progress, so its tasks move by a planned switch. A {@link
 * PeerComparison} restarts the job for one that is slower still. Runs in the leader's event loop.
 * See journal/slow-workers.md.
 *
 * <p>Invariant: a worker is marked only if it was slow in {@link #ROUND_COUNT} consecutive rounds,
 * and if the others would process its tasks sooner than it does.
 */
public final class SlowWorkerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SlowWorkerCheck.class);

  private static final int ROUND_COUNT = 5;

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

  private static final int MAX_SUSPECT_COUNT = 4;
  private static final int MAX_CONTROL_COUNT = 3;
  private static final int WORKERS_PER_MARK = 8;

  private static final int MARK_TICKS = Timeouts.countTicks(Duration.ofMinutes(5));

  /** A mark is checked for renewal in this last part, and for removal only after this first. */
  private static final int MARK_MARGIN_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  private static final int MIN_PAUSE_TICKS = Timeouts.countTicks(Duration.ofSeconds(2));
  private static final int MAX_PAUSE_TICKS = Timeouts.countTicks(Duration.ofSeconds(16));
  private static final int PAUSE_AFTER_MOVE_TICKS = Timeouts.countTicks(Duration.ofMinutes(1));

  /**
   * A job at one tick.
   *
   * @param isLimited whether the job lags, and its workers rather than a server are the limit
   * @param needsWorkers whether most of its workers are busy too
   */
  public record Request(
      List<WorkerSession> attemptWorkers,
      int parallelism,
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
  private int limitedTickCount;
  private int checkTickCount;
  private int pauseTickCount = MIN_PAUSE_TICKS;
  private int remainingPauseTickCount;
  private int remainingMoveTickCount;

  public SlowWorkerCheck(WorkerRegistry workers, Scheduler scheduler) {
    this.workers = workers;
    this.scheduler = scheduler;
  }

  public void recordPass(WorkerSession worker, long passedRoundNumber) {
    probingWorkers.remove(worker);
    if (passedRoundNumber == roundNumber)
      durationNanosByWorker.put(worker, scheduler.getNanos() - roundStartNanos);
  }

  /** Abandons the current rounds, because a restore delays the probes of some workers. */
  public void recordAttempt() {
    endCheck();
  }

  /** Call it in each tick in which the job's tasks run. */
  public void handleTick(Request request) {
    remainingMoveTickCount = Math.max(0, remainingMoveTickCount - 1);
    if (controls.isEmpty()) {
      if (!request.isLimited()) pauseTickCount = Math.max(MIN_PAUSE_TICKS, pauseTickCount - 1);
      remainingPauseTickCount = Math.max(0, remainingPauseTickCount - 1);
      if (remainingPauseTickCount == 0) startCheck(request);
      return;
    }
    checkTickCount++;
    if (request.isLimited()) limitedTickCount++;
    long elapsedNanos = scheduler.getNanos() - roundStartNanos;
    long referenceNanos = computeReferenceNanos(elapsedNanos);
    if (referenceNanos > MAX_REFERENCE.toNanos()) {
      endCheck();
    } else if (elapsedNanos
        >= Math.max(MIN_ROUND_DURATION.toNanos(), MAX_FACTOR * referenceNanos)) {
      completeRound(request, elapsedNanos, referenceNanos);
    }
  }

  /** A host delays a worker's answers to pings too, so those with the latest are the suspects. */
  private void startCheck(Request request) {
    workers.listResponsive().stream()
        .filter(worker -> isReturnDue(worker, request))
        .forEach(returningWorkers::add);
    List<WorkerSession> candidates =
        request.attemptWorkers().stream()
            .filter(WorkerSession::isPreferred)
            .sorted(Comparator.comparingDouble(WorkerSession::getRoundTripNanos).reversed())
            .toList();
    int halfCount = candidates.size() / 2;
    if (request.isLimited() && remainingMoveTickCount == 0) {
      candidates.stream()
          .limit(Math.min(halfCount, MAX_SUSPECT_COUNT))
          .forEach(worker -> factorSumsBySuspect.put(worker, 0.0));
    }
    if (!factorSumsBySuspect.isEmpty() || !returningWorkers.isEmpty())
      candidates.stream().skip(halfCount).limit(MAX_CONTROL_COUNT).forEach(controls::add);
    if (controls.isEmpty()) returningWorkers.clear();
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
    if (2 * limitedTickCount >= checkTickCount) markSuspects(request);
    endCheck();
    pauseTickCount = Math.min(MAX_PAUSE_TICKS, 2 * pauseTickCount);
  }

  private void markSuspects(Request request) {
    List<Map.Entry<WorkerSession, Double>> entries =
        new ArrayList<>(factorSumsBySuspect.entrySet());
    entries.sort(Map.Entry.<WorkerSession, Double>comparingByValue().reversed());
    for (Map.Entry<WorkerSession, Double> entry : entries) {
      double factor = entry.getValue() / ROUND_COUNT;
      if (factor < SLOW_FACTOR || !canSpareWorker(request, entry.getKey(), factor)) continue;
      entry.getKey().setSlowTickCount(MARK_TICKS);
      remainingMoveTickCount = PAUSE_AFTER_MOVE_TICKS;
      LOG.warn(
          "Worker {} is slow: it needs {} times as long as its peers to get the same processor time",
          entry.getKey().getName(),
          String.format(Locale.ROOT, "%.1f", factor));
    }
  }

  private boolean canSpareWorker(Request request, WorkerSession worker, double factor) {
    List<WorkerSession> responsive = workers.listResponsive();
    List<WorkerSession> others =
        responsive.stream().filter(other -> other.isPreferred() && !other.equals(worker)).toList();
    long markCount = responsive.stream().filter(WorkerSession::isSlow).count();
    if (markCount >= Math.max(1, responsive.size() / WORKERS_PER_MARK)
        || !request.capacityCheck().test(others)) return false;
    double taskCount = (double) request.parallelism() / request.attemptWorkers().size();
    return factor * taskCount
        >= MIN_GAIN_FACTOR * Math.ceilDiv(request.parallelism(), others.size());
  }

  private void endCheck() {
    factorSumsBySuspect.clear();
    returningWorkers.clear();
    controls.clear();
    completedRoundCount = 0;
    limitedTickCount = 0;
    checkTickCount = 0;
    remainingPauseTickCount = pauseTickCount;
  }
}
