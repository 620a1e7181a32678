package dev.weir.runtime.coordinator.job;

import dev.weir.api.internal.ParameterLimit;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.TaskPlacer;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.LastDeployment;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which workers one job uses, and when it should move to others. A job that has run waits
 * for no cold worker: one that joins gets tasks once it has opened its links and loaded the job.
 * Runs in the leader's event loop.
 */
final class PlacementPolicy {
  /** How long a cold start waits for the next worker, if at least half have arrived. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(2);

  /** With fewer, most tasks would start without their caches, on overloaded workers. */
  private static final Duration MINORITY_ARRIVAL_TIMEOUT = Duration.ofSeconds(10);

  /** Workers with at most {@code heapBytes} cannot load the parameters of the definition. */
  private record HeapExcess(String definitionObject, long heapBytes, String message) {}

  /** {@code workers} are those of {@code placement}, in its order. */
  record Assignment(Placement placement, List<WorkerSession> workers) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final ToIntFunction<WorkerSession> taskCounter;
  private final JobController controller;
  private final HeapReservations reservations;

  /** The job's epoch when this term claimed it, or -1 after a submission. */
  private long inheritedEpoch;

  private final int inheritedWorkerCount;

  private Set<WorkerAddress> lastWorkers = Set.of();

  /** The job whose savepoint this one starts from, and whose cached tables it therefore reads. */
  private Optional<String> originJobId = Optional.empty();

  /** Whether no attempt has begun since the term, a submission or a shortage of workers did. */
  private boolean isColdStart = true;

  /** The most workers of this cold start. One that keeps restarting raises it only once. */
  private int peakWorkerCount = -1;

  private long peakNanos;

  private @Nullable HeapExcess heapExcess;
  private @Nullable WorkerSession lastPrimary;

  /** Creates a policy. {@code taskCounter} gives a worker's task count over all jobs. */
  PlacementPolicy(
      JobController controller,
      ToIntFunction<WorkerSession> taskCounter,
      HeapReservations reservations) {
    this.controller = controller;
    this.reservations = reservations;
    job = controller.getContext();
    this.taskCounter = taskCounter;
    workers = job.leader().workers();
    inheritedEpoch = job.getRecord().epoch();
    inheritedWorkerCount = job.getRecord().workerCount();
  }

  void recordSubmission(Optional<String> newOriginJobId) {
    originJobId = newOriginJobId;
    inheritedEpoch = -1;
    isColdStart = true;
    peakWorkerCount = -1;
  }

  /** Call it whenever a worker may have become available. */
  void recordArrivals() {
    if (!isColdStart) return;
    int count = workers.listResponsive().size();
    if (count <= peakWorkerCount) return;
    peakWorkerCount = count;
    peakNanos = job.leader().getNanos();
  }

  /** Excludes a worker whose preload has exceeded its heap, before a restart gives it tasks. */
  void recordFailedLoads() {
    Command.LoadJob load = createLoad();
    for (WorkerSession worker : workers.listResponsive())
      worker
          .findLoadFailure(load)
          .filter(ParameterLimit::isExcessMessage)
          .ifPresent(message -> recordHeapExcess(worker, message));
  }

  void recordWorkerLoss() {
    isColdStart |= job.getRecord().configuration() != null && findShortage().isPresent();
  }

  int getLastWorkerCount() {
    return lastWorkers.size();
  }

  boolean wasUsed(WorkerSession worker) {
    return lastWorkers.contains(worker.getAddress());
  }

  /** Returns why no attempt can start. */
  Optional<String> findShortage() {
    List<WorkerSession> usable = listUsable();
    int count = usable.size();
    int neededCount = getMinWorkerCount();
    int previousCount = job.getRecord().workerCount();
    // A drained worker is the last resort only when no other one arrives.
    int undrainedCount = (int) usable.stream().filter(worker -> !worker.isDraining()).count();
    Duration timeout =
        2 * undrainedCount < previousCount ? MINORITY_ARRIVAL_TIMEOUT : ARRIVAL_TIMEOUT;
    if (isColdStart
        && job.leader().settings().resumesJobs()
        && workers.hasGrownWithin(timeout)
        && job.leader().getMillisSince(peakNanos) < timeout.toMillis()) {
      count = undrainedCount;
      neededCount = Math.max(neededCount, previousCount);
    }
    int inheritedCount = selectInheritedWorkers(usable).size();
    // A spare that connects first must not replace a worker that is only a moment later.
    if (inheritedCount > 0 && job.leader().getMillisSince(peakNanos) < Timeouts.TICK.toMillis()) {
      count = Math.min(count, inheritedCount);
      neededCount = Math.max(neededCount, previousCount);
    }
    if (count >= neededCount) return Optional.empty();
    Optional<String> heapShortage =
        listUsable(getSettings(), _ -> true).size() > usable.size()
                && usable.size() < getMinWorkerCount()
            ? reservations
                .findRefusal(controller, getSettings())
                .or(() -> findHeapExcess().map(HeapExcess::message))
            : Optional.empty();
    return Optional.of(
        heapShortage.isPresent()
            ? "The job waits for heap. " + heapShortage.get()
            : "The job waits for workers: %d are available, and it needs %d."
                .formatted(count, neededCount));
  }

  /**
   * Returns those of {@code usable} that ran the previous leader's last attempt, until this one has
   * placed the job. That leader may have had a reason to leave out the others, and they are cold.
   */
  private List<WorkerSession> selectInheritedWorkers(List<WorkerSession> usable) {
    return usable.stream().filter(worker -> findInheritedDeployment(worker).isPresent()).toList();
  }

  private Optional<LastDeployment> findInheritedDeployment(WorkerSession worker) {
    return worker
        .findEarlierDeployment(job.getRecord().id())
        .filter(deployment -> lastWorkers.isEmpty() && deployment.epoch() == inheritedEpoch);
  }

  /** Returns the workers that may get tasks after an upgrade, if {@code current} have them now. */
  List<WorkerSession> listUpgradeWorkers(List<WorkerSession> current, JobSettings settings) {
    Predicate<WorkerSession> filter = reservations.createWorkerFilter(controller, settings);
    return settings.parallelism() <= current.size() && current.stream().allMatch(filter)
        ? current
        : listUsable(settings, filter);
  }

  /** Returns why the job could not run after an upgrade to {@code settings}. */
  Optional<String> findUpgradeShortage(JobSettings settings) {
    int count = listUsable(settings, reservations.createWorkerFilter(controller, settings)).size();
    return count >= settings.minWorkerCount()
        ? Optional.empty()
        : Optional.of(
            "The new version has --min-workers=%d, and %d workers are available. Add workers, or lower --min-workers."
                .formatted(settings.minWorkerCount(), count));
  }

  private List<WorkerSession> listUsable() {
    return listUsable(getSettings(), createHeapFilter());
  }

  private List<WorkerSession> listUsable(JobSettings settings, Predicate<WorkerSession> filter) {
    return workers.listUsable(
        settings.minWorkerCount(), filter, controller.getServerSupervisor()::isExcluded);
  }

  /** Returns whether at least {@code --min-workers} of {@code candidates} have the job's heap. */
  boolean canRunOn(List<WorkerSession> candidates) {
    return candidates.stream().filter(createHeapFilter()).count() >= getMinWorkerCount();
  }

  private Predicate<WorkerSession> createHeapFilter() {
    long insufficientBytes = findHeapExcess().map(HeapExcess::heapBytes).orElse(0L);
    return reservations
        .createWorkerFilter(controller, getSettings())
        .and(worker -> worker.getHeapBytes() > insufficientBytes);
  }

  /** Records that the job's parameters exceed a {@link ParameterLimit} of {@code worker}. */
  void recordHeapExcess(WorkerSession worker, String message) {
    if (findHeapExcess().filter(known -> known.heapBytes() >= worker.getHeapBytes()).isEmpty())
      heapExcess =
          new HeapExcess(job.getConfiguration().definitionObject(), worker.getHeapBytes(), message);
  }

  private Optional<HeapExcess> findHeapExcess() {
    return Optional.ofNullable(heapExcess)
        .filter(
            excess -> excess.definitionObject().equals(job.getConfiguration().definitionObject()));
  }

  /**
   * Returns why the job should restart from a new checkpoint with other workers. While {@code
   * isCatchingUp}, it does not for balance alone.
   */
  Optional<String> findReasonToMove(List<WorkerSession> current, boolean isCatchingUp) {
    List<WorkerSession> leaving = current.stream().filter(WorkerSession::isLeaving).toList();
    if (!leaving.isEmpty())
      return Optional.of("Worker %s shuts down".formatted(leaving.getFirst().getName()));
    List<WorkerSession> selected = selectWorkers();
    if (current.stream().anyMatch(worker -> worker.isDraining() && !selected.contains(worker)))
      return Optional.of("A worker is drained");
    for (WorkerSession worker : current) {
      if (worker.isSlow() && !selected.contains(worker))
        return Optional.of("Worker %s gets too little processor time".formatted(worker.getName()));
    }
    if (!current.stream().allMatch(createHeapFilter())) return Optional.of("A worker lacks heap");
    if (isCatchingUp
        || selected.size() < getMinWorkerCount()
        || Set.copyOf(current).containsAll(selected)
        || !selected.stream().allMatch(WorkerSession::isSettled)) return Optional.empty();
    return lastWorkers.containsAll(planTasks(selected, getParallelism()).placement().workers())
        ? Optional.empty()
        : Optional.of("Tasks move to workers that have joined");
  }

  /** Returns how many workers a later leader should wait for. */
  int countWorkers() {
    return Math.min(getParallelism(), selectWorkers().size());
  }

  /**
   * Places the tasks of a new attempt. There must be no shortage. A worker of {@code planned}
   * counts as having cached its tasks there.
   */
  Assignment assignTasks(Optional<Placement> planned) {
    Assignment assignment =
        choosePrimary(
            placeTasks(
                selectWorkers(),
                getParallelism(),
                worker ->
                    planned
                        .filter(
                            placement ->
                                placement.getParallelism() == getParallelism()
                                    && placement.workers().contains(worker.getAddress()))
                        .map(
                            placement ->
                                CachedRange.updateRanges(
                                    listCachedRanges(worker),
                                    placement,
                                    placement.workers().indexOf(worker.getAddress()),
                                    job.getRecord().epoch()))
                        .orElseGet(() -> listCachedRanges(worker))));
    JobRecord record = job.getRecord();
    for (int index = 0; index < assignment.workers().size(); index++) {
      WorkerSession worker = assignment.workers().get(index);
      worker.setCachedRanges(
          record.id(),
          CachedRange.updateRanges(
              worker.listCachedRanges(record.id()), assignment.placement(), index, record.epoch()));
    }
    lastWorkers = Set.copyOf(assignment.placement().workers());
    lastPrimary = assignment.workers().getFirst();
    originJobId = Optional.empty();
    isColdStart = false;
    peakWorkerCount = -1;
    return assignment;
  }

  /** Returns where the tasks would run on {@code selected}, which must not be empty. */
  Assignment planTasks(List<WorkerSession> selected, int parallelism) {
    return placeTasks(selected, parallelism, this::listCachedRanges);
  }

  private List<CachedRange> listCachedRanges(WorkerSession worker) {
    return worker.listCachedRanges(originJobId.orElse(job.getRecord().id()));
  }

  /**
   * The primary stays, so that it can keep its sink session. Its successor is the worker that has
   * joined last among those that have run the job, which a rolling restart has already passed.
   */
  private Assignment choosePrimary(Assignment assignment) {
    List<WorkerSession> placed = new ArrayList<>(assignment.workers());
    int index =
        placed.indexOf(
            placed.stream()
                .filter(
                    worker ->
                        findInheritedDeployment(worker)
                            .filter(LastDeployment::isPrimary)
                            .isPresent())
                .findFirst()
                .orElse(lastPrimary));
    if (index < 0)
      index =
          placed.stream()
              .filter(this::wasUsed)
              .min(Comparator.comparingInt(WorkerSession::getResponsiveTickCount))
              .map(placed::indexOf)
              .orElse(0);
    Collections.swap(placed, 0, index);
    return new Assignment(assignment.placement().withPrimary(index), List.copyOf(placed));
  }

  private Assignment placeTasks(
      List<WorkerSession> selected,
      int parallelism,
      Function<WorkerSession, List<CachedRange>> rangeFinder) {
    Map<WorkerAddress, WorkerSession> sessions = new LinkedHashMap<>();
    Map<WorkerSession, Integer> taskCounts =
        selected.stream().collect(Collectors.toMap(worker -> worker, taskCounter::applyAsInt));
    selected.stream()
        .sorted(Comparator.comparingInt(worker -> taskCounts.getOrDefault(worker, 0)))
        .forEach(worker -> sessions.put(worker.getAddress(), worker));

    Placement placement =
        TaskPlacer.placeTasks(
            parallelism,
            List.copyOf(sessions.keySet()),
            address -> rangeFinder.apply(Objects.requireNonNull(sessions.get(address))));
    return new Assignment(
        placement,
        placement.workers().stream()
            .map(address -> Objects.requireNonNull(sessions.get(address)))
            .toList());
  }

  /** Leaves out the cold workers, unless they are needed or are the majority. */
  List<WorkerSession> selectWorkers() {
    List<WorkerSession> usable = listUsable();
    if (isColdStart) {
      List<WorkerSession> inherited = selectInheritedWorkers(usable);
      boolean isComplete = inherited.size() >= Math.max(getMinWorkerCount(), inheritedWorkerCount);
      return isComplete ? inherited : usable;
    }
    Command.LoadJob load = createLoad();
    List<WorkerSession> warm =
        usable.stream()
            .filter(
                worker ->
                    (wasUsed(worker) && !worker.isUnstable()) || workers.isReady(worker, load))
            .toList();
    int neededCount =
        Math.max(getMinWorkerCount(), Math.ceilDiv(Math.min(getParallelism(), usable.size()), 2));
    return warm.size() >= neededCount ? warm : usable;
  }

  private Command.LoadJob createLoad() {
    return new Command.LoadJob(job.getRecord().id(), job.getConfiguration().definitionObject());
  }

  private JobSettings getSettings() {
    return job.getConfiguration().settings();
  }

  private int getParallelism() {
    return getSettings().parallelism();
  }

  private int getMinWorkerCount() {
    return getSettings().minWorkerCount();
  }
}
