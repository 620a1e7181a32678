package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.TaskHeap;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.TaskPlacer;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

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

  static final String HEAP_RELEASE_REASON = "Another job needs the heap";

  /** How long an attempt may block another job while it takes its last checkpoint. */
  private static final int HEAP_RELEASE_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  /** {@code workers} are those of {@code placement}, in its order. */
  record Assignment(Placement placement, List<WorkerSession> workers) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final ToIntFunction<WorkerSession> taskCounter;
  private final HeapPlanner heapPlanner;

  private Set<WorkerAddress> lastWorkers = Set.of();

  /** The job whose savepoint this one starts from, and whose cached tables it therefore reads. */
  private Optional<String> originJobId = Optional.empty();

  /** Whether no attempt has begun since the term, a submission or a shortage of workers did. */
  private boolean isColdStart = true;

  /** The most workers of this cold start. One that keeps restarting raises it only once. */
  private int peakWorkerCount = -1;

  private long peakNanos;

  /** The estimate of the latest preparation, which applies until its manifest is read. */
  private Map<Integer, Long> preparedBytesByParallelism = Map.of();

  private Map<WorkerSession, Long> deployedBytesByWorker = Map.of();
  private int heapReleaseTickCount;

  /** Creates a policy. {@code taskCounter} gives a worker's task count over all jobs. */
  PlacementPolicy(
      JobContext job, ToIntFunction<WorkerSession> taskCounter, HeapPlanner heapPlanner) {
    this.heapPlanner = heapPlanner;
    this.job = job;
    this.taskCounter = taskCounter;
    workers = job.leader().workers();
  }

  void recordSubmission(Optional<String> newOriginJobId) {
    originJobId = newOriginJobId;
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
    return count >= neededCount
        ? getDemand()
            .findShortage(workers, this::computeAvailableBytes)
            .map(shortage -> "The job waits for heap: " + shortage)
        : Optional.of(
            "The job waits for workers: %d are available, and it needs %d."
                .formatted(count, neededCount));
  }

  /** Returns why the upgraded job, or another one, would lack heap. */
  Optional<String> findUpgradeRefusal(JobSettings settings, long taskBytes) {
    HeapDemand demand = new HeapDemand(settings, taskBytes);
    return findDisplacement(demand)
        .or(
            () ->
                demand
                    .findShortage(workers, this::computeAvailableBytes)
                    .map(shortage -> "The upgraded job would lack heap: " + shortage));
  }

  /** Returns {@code current}, or all candidates if the upgraded job has tasks for more workers. */
  List<WorkerSession> listUpgradeWorkers(
      List<WorkerSession> current, JobSettings settings, long taskBytes) {
    if (settings.parallelism() <= current.size()) return current;
    HeapDemand demand = new HeapDemand(settings, taskBytes);
    return demand.filterWorkers(
        demand.listUsable(workers, this::computeAvailableBytes), this::computeAvailableBytes);
  }

  /** A rescale may make its own job wait, and a lower parallelism may always undo that. */
  Optional<String> findRescaleRefusal(JobSettings settings) {
    return settings.parallelism() > getParallelism()
        ? findDisplacement(estimateDemand(settings))
        : Optional.empty();
  }

  /** A job that must wait at a higher parallelism goes last, or it could displace another later. */
  long computeRescaledSubmissionNumber(JobSettings settings) {
    return settings.parallelism() > getParallelism()
            && !heapPlanner.hasSharesAfterChange(this, estimateDemand(settings))
        ? heapPlanner.computeNextSubmissionNumber()
        : job.getRecord().submissionNumber();
  }

  private Optional<String> findDisplacement(HeapDemand demand) {
    return heapPlanner.listDisplacedByChange(this, demand).stream()
        .filter(other -> !other.getPlacements().equals(this))
        .findFirst()
        .map(
            other ->
                "After this change, the workers' heap could not hold the tasks of the job %s. Add workers, raise their heap, or lower --parallelism."
                    .formatted(other.getContext().getRecord().name()));
  }

  private List<WorkerSession> listUsable() {
    return getDemand().listUsable(workers, this::computeAvailableBytes);
  }

  /** Returns whether {@code candidates} satisfy {@code --min-workers} and can hold the tasks. */
  boolean canRunOn(List<WorkerSession> candidates) {
    return getDemand().canRunOn(candidates, this::computeAvailableBytes);
  }

  private List<WorkerSession> filterByHeap(List<WorkerSession> candidates) {
    return getDemand().filterWorkers(candidates, this::computeAvailableBytes);
  }

  HeapDemand getDemand() {
    return estimateDemand(getSettings());
  }

  /**
   * An unknown size is 0, so an attempt starts, reads the manifest and calls {@link #reserveHeap}.
   */
  private HeapDemand estimateDemand(JobSettings settings) {
    return new HeapDemand(
        settings,
        job.manifests()
            .findManifest(job.getRecord().checkpoints().saved())
            .map(manifest -> TaskHeap.estimateTaskBytes(manifest, settings.parallelism()))
            .orElse(preparedBytesByParallelism.getOrDefault(settings.parallelism(), 0L)));
  }

  void recordPreparation(JobSettings settings, long taskBytes) {
    preparedBytesByParallelism = Map.of(settings.parallelism(), taskBytes);
  }

  private long computeAvailableBytes(WorkerSession worker) {
    return heapPlanner.computeAvailableBytes(this, worker);
  }

  /** Reserves the tasks' heap until {@link #releaseHeap}, or returns false if a worker lacks it. */
  boolean reserveHeap(Assignment assignment, CheckpointManifest manifest) {
    heapPlanner.updatePlan();
    long taskBytes = TaskHeap.estimateTaskBytes(manifest, assignment.placement().getParallelism());
    Map<WorkerSession, Long> bytesByWorker = new LinkedHashMap<>();
    for (int index : assignment.placement().taskOwners()) {
      WorkerSession worker = assignment.workers().get(index);
      if (bytesByWorker.merge(worker, taskBytes, Long::sum) > computeAvailableBytes(worker))
        return false;
    }
    deployedBytesByWorker = bytesByWorker;
    return true;
  }

  void releaseHeap() {
    deployedBytesByWorker = Map.of();
    heapReleaseTickCount = 0;
  }

  Map<WorkerSession, Long> getDeployedBytesByWorker() {
    return deployedBytesByWorker;
  }

  /** Returns whether the attempt must release its heap now, without a last checkpoint. */
  boolean countHeapReleaseTick(boolean isRunning) {
    heapReleaseTickCount = heapPlanner.blocksOtherJob(this) ? heapReleaseTickCount + 1 : 0;
    return heapReleaseTickCount > (isRunning ? HEAP_RELEASE_TICKS : 0);
  }

  /**
   * Returns why the job should restart from a new checkpoint with other workers. While {@code
   * isLagHigh}, a worker's shutdown waits, so that a rolling restart goes no faster than the job
   * catches up.
   */
  Optional<String> findReasonToMove(List<WorkerSession> current, boolean isLagHigh) {
    List<WorkerSession> leaving = current.stream().filter(WorkerSession::isLeaving).toList();
    if (!leaving.isEmpty())
      return isLagHigh && leaving.stream().noneMatch(WorkerSession::isLeavingSoon)
          ? Optional.empty()
          : Optional.of("Worker %s shuts down".formatted(leaving.getFirst().getName()));
    List<WorkerSession> selected = selectWorkers();
    if (current.stream().anyMatch(worker -> worker.isDraining() && !selected.contains(worker)))
      return Optional.of("A worker is drained");
    if (heapPlanner.blocksOtherJob(this)) return Optional.of(HEAP_RELEASE_REASON);
    if (selected.size() < getMinWorkerCount()
        || Set.copyOf(current).containsAll(selected)
        || !selected.stream().allMatch(WorkerSession::isSettled)) return Optional.empty();
    return lastWorkers.containsAll(placeTasks(selected).placement().workers())
        ? Optional.empty()
        : Optional.of("Tasks move to workers that have joined");
  }

  /** Returns how many workers a later leader should wait for. */
  int countWorkers() {
    return Math.min(getParallelism(), selectWorkers().size());
  }

  /** Places the tasks of a new attempt. There must be no shortage. */
  Assignment assignTasks() {
    Assignment assignment = placeTasks(selectWorkers());
    JobRecord record = job.getRecord();
    for (int index = 0; index < assignment.workers().size(); index++) {
      WorkerSession worker = assignment.workers().get(index);
      worker.setCachedRanges(
          record.id(),
          CachedRange.updateRanges(
              worker.listCachedRanges(record.id()), assignment.placement(), index, record.epoch()));
    }
    lastWorkers = Set.copyOf(assignment.placement().workers());
    originJobId = Optional.empty();
    isColdStart = false;
    peakWorkerCount = -1;
    return assignment;
  }

  private Assignment placeTasks(List<WorkerSession> selected) {
    Map<WorkerAddress, WorkerSession> sessions = new LinkedHashMap<>();
    Map<WorkerSession, Integer> taskCounts =
        selected.stream().collect(Collectors.toMap(worker -> worker, taskCounter::applyAsInt));
    selected.stream()
        .sorted(Comparator.comparingInt(worker -> taskCounts.getOrDefault(worker, 0)))
        .forEach(worker -> sessions.put(worker.getAddress(), worker));
    String jobId = originJobId.orElse(job.getRecord().id());
    Placement placement =
        TaskPlacer.placeTasks(
            getParallelism(),
            List.copyOf(sessions.keySet()),
            address -> Objects.requireNonNull(sessions.get(address)).listCachedRanges(jobId));
    return new Assignment(
        placement,
        placement.workers().stream()
            .map(address -> Objects.requireNonNull(sessions.get(address)))
            .toList());
  }

  /**
   * Leaves out the workers without enough heap, and the cold ones unless they are needed or are the
   * majority.
   */
  private List<WorkerSession> selectWorkers() {
    List<WorkerSession> usable = filterByHeap(listUsable());
    if (isColdStart) return usable;
    Command.LoadJob load =
        new Command.LoadJob(job.getRecord().id(), job.getConfiguration().definitionObject());
    List<WorkerSession> warm =
        usable.stream()
            .filter(
                worker ->
                    (wasUsed(worker) && !worker.isUnstable()) || workers.isReady(worker, load))
            .toList();
    int neededCount =
        Math.max(getMinWorkerCount(), Math.ceilDiv(Math.min(getParallelism(), usable.size()), 2));
    return warm.size() >= neededCount && filterByHeap(warm).equals(warm) ? warm : usable;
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
