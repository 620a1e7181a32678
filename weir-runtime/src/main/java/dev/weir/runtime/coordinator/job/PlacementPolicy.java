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
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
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

  /** {@code workers} are those of {@code placement}, in its order. */
  record Assignment(Placement placement, List<WorkerSession> workers) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final ToIntFunction<WorkerSession> taskCounter;
  private final Supplier<OptionalLong> recoveryBytes;

  private Set<WorkerAddress> lastWorkers = Set.of();

  /** The job whose savepoint this one starts from, and whose cached tables it therefore reads. */
  private Optional<String> originJobId = Optional.empty();

  /** Whether no attempt has begun since the term, a submission or a shortage of workers did. */
  private boolean isColdStart = true;

  /** The most workers of this cold start. One that keeps restarting raises it only once. */
  private int peakWorkerCount = -1;

  private long peakNanos;

  /** Whether the job has had heap, which other jobs must then leave to it between its attempts. */
  private boolean hasHeapPriority;

  /** Creates a policy. {@link JobController} describes the parameters. */
  PlacementPolicy(
      JobContext job,
      ToIntFunction<WorkerSession> taskCounter,
      Supplier<OptionalLong> recoveryBytes) {
    this.recoveryBytes = recoveryBytes;
    hasHeapPriority = job.getRecord().workerCount() > 0;
    this.job = job;
    this.taskCounter = taskCounter;
    workers = job.leader().workers();
  }

  void recordSubmission(Optional<String> newOriginJobId) {
    originJobId = newOriginJobId;
    hasHeapPriority = false;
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
        ? findHeapShortage(getSettings(), estimateTaskBytes())
            .map(shortage -> "The job waits for heap: " + shortage)
        : Optional.of(
            "The job waits for workers: %d are available, and it needs %d."
                .formatted(count, neededCount));
  }

  /** Returns why not even the excluded workers give enough heap to tasks of {@code taskBytes}. */
  Optional<String> findHeapShortage(JobSettings settings, long taskBytes) {
    List<WorkerSession> usable = listUsable(settings, taskBytes);
    if (usable.size() < settings.minWorkerCount() || canRunOn(usable, settings, taskBytes))
      return Optional.empty();
    WorkerSession smallest =
        Collections.min(usable, Comparator.comparingLong(this::computeAvailableBytes));
    return Optional.of(
        "at parallelism %d, its tasks need at least %d MiB on each of %d workers, and worker %s has %d MiB for them. Add workers, raise their heap, or lower --parallelism."
            .formatted(
                settings.parallelism(),
                Math.ceilDiv(estimateWorkerBytes(usable.size(), settings, taskBytes), 1 << 20),
                usable.size(),
                smallest.getName(),
                computeAvailableBytes(smallest) >> 20));
  }

  private List<WorkerSession> listUsable() {
    return listUsable(getSettings(), estimateTaskBytes());
  }

  /** Includes as many excluded workers as {@code --min-workers} and the tasks' heap require. */
  private List<WorkerSession> listUsable(JobSettings settings, long taskBytes) {
    List<WorkerSession> usable = workers.listUsable(settings.minWorkerCount());
    while (!canRunOn(usable, settings, taskBytes)) {
      List<WorkerSession> extended = workers.listUsable(usable.size() + 1);
      if (extended.size() == usable.size()) break;
      usable = extended;
    }
    return usable;
  }

  /** Returns whether {@code candidates} satisfy {@code --min-workers} and can hold the tasks. */
  boolean canRunOn(List<WorkerSession> candidates) {
    return canRunOn(candidates, getSettings(), estimateTaskBytes());
  }

  private boolean canRunOn(List<WorkerSession> candidates, JobSettings settings, long taskBytes) {
    return filterByHeap(candidates, settings, taskBytes, Map.of()).size()
        >= settings.minWorkerCount();
  }

  /**
   * Returns whether the job can move to {@code candidates} after other jobs have taken {@code
   * addedBytesByWorker} more of their heap, and adds its own increase to that map.
   */
  boolean planMove(List<WorkerSession> candidates, Map<WorkerSession, Long> addedBytesByWorker) {
    // A job that lacks heap already loses nothing.
    if (!canRunOn(listUsable())) return candidates.size() >= getMinWorkerCount();
    long taskBytes = estimateTaskBytes();
    List<WorkerSession> selected =
        filterByHeap(candidates, getSettings(), taskBytes, addedBytesByWorker);
    if (selected.size() < getMinWorkerCount()) return false;
    long byteCount = estimateWorkerBytes(selected.size(), getSettings(), taskBytes);
    for (WorkerSession worker : selected)
      addedBytesByWorker.merge(
          worker, byteCount - worker.getTaskBytes(job.getRecord().id()), Long::sum);
    return true;
  }

  private List<WorkerSession> filterByHeap(List<WorkerSession> candidates) {
    return filterByHeap(candidates, getSettings(), estimateTaskBytes(), Map.of());
  }

  /** Returns the largest subset of {@code candidates} in which each can hold an equal share. */
  private List<WorkerSession> filterByHeap(
      List<WorkerSession> candidates,
      JobSettings settings,
      long taskBytes,
      Map<WorkerSession, Long> addedBytesByWorker) {
    if (candidates.isEmpty()) return candidates;
    long byteCount = estimateWorkerBytes(candidates.size(), settings, taskBytes);
    List<WorkerSession> sufficient =
        candidates.stream()
            .filter(
                worker ->
                    computeAvailableBytes(worker)
                        >= byteCount + addedBytesByWorker.getOrDefault(worker, 0L))
            .toList();
    return sufficient.size() == candidates.size()
        ? candidates
        : filterByHeap(sufficient, settings, taskBytes, addedBytesByWorker);
  }

  private static long estimateWorkerBytes(int workerCount, JobSettings settings, long taskBytes) {
    return Math.ceilDiv(settings.parallelism(), workerCount) * taskBytes;
  }

  /** Returns 0 until an attempt has read the manifest; {@link #reserveHeap} checks that attempt. */
  private long estimateTaskBytes() {
    return job.manifests()
        .findManifest(job.getRecord().checkpoints().saved())
        .map(manifest -> TaskHeap.estimateTaskBytes(manifest, getParallelism()))
        .orElse(0L);
  }

  private long computeAvailableBytes(WorkerSession worker) {
    long reservedBytes = worker.sumOtherTaskBytes(job.getRecord().id());
    if (!hasHeapPriority) reservedBytes += recoveryBytes.get().orElse(0);
    return TaskHeap.computeAvailableBytes(worker.getHeapBytes(), reservedBytes);
  }

  /**
   * Returns the heap on each worker that the job, which has no tasks now, needs for its recovery.
   * It is empty while an attempt is about to read the manifest.
   */
  OptionalLong estimateRecoveryBytes() {
    int workerCount = job.getRecord().workerCount();
    if (!hasHeapPriority || workerCount == 0) return OptionalLong.of(0);
    long taskBytes = estimateTaskBytes();
    if (taskBytes == 0
        && (canRunOn(listUsable()) || workers.hasGrownWithin(MINORITY_ARRIVAL_TIMEOUT)))
      return OptionalLong.empty();
    long byteCount = estimateWorkerBytes(workerCount, getSettings(), taskBytes);
    boolean canFit =
        workers.listResponsive().stream()
            .anyMatch(worker -> computeAvailableBytes(worker) >= byteCount);
    return OptionalLong.of(canFit ? byteCount : 0);
  }

  /** Returns whether the job was denied heap, and the need of jobs with priority is unknown yet. */
  boolean awaitsRecoveryEstimates() {
    return wasDeniedHeap() && recoveryBytes.get().isEmpty();
  }

  private boolean wasDeniedHeap() {
    return job.getRecord().epoch() > 0 && job.getRecord().workerCount() == 0;
  }

  /**
   * Ends the priority of a job that lacks heap, unless a missing worker explains that. A {@code
   * workerCount} of 0 in the record tells later leaders.
   */
  void recordHeapShortage() {
    int workerCount = job.getRecord().workerCount();
    if (workerCount == 0
        || (hasHeapPriority && listUsable().size() < workerCount)
        || findHeapShortage(getSettings(), estimateTaskBytes()).isEmpty()) return;
    hasHeapPriority = false;
    job.store().updateRecord(record -> record.withWorkerCount(0), () -> {});
  }

  /** Returns whether all workers can hold their tasks. Either result needs {@link #releaseHeap}. */
  boolean reserveHeap(Assignment assignment, CheckpointManifest manifest) {
    long taskBytes = TaskHeap.estimateTaskBytes(manifest, assignment.placement().getParallelism());
    for (int index = 0; index < assignment.workers().size(); index++) {
      WorkerSession worker = assignment.workers().get(index);
      long byteCount = taskBytes * assignment.placement().listTasks(index).size();
      if (byteCount > computeAvailableBytes(worker)) return false;
      worker.setTaskBytes(job.getRecord().id(), byteCount);
    }
    hasHeapPriority = true;
    return true;
  }

  void releaseHeap(List<WorkerSession> assignedWorkers) {
    assignedWorkers.forEach(worker -> worker.setTaskBytes(job.getRecord().id(), 0));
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
    if (selected.size() < getMinWorkerCount()) return Optional.empty();
    if (current.stream().anyMatch(worker -> worker.isDraining() && !selected.contains(worker)))
      return Optional.of("A worker is drained");
    if (Set.copyOf(current).containsAll(selected)
        || !selected.stream().allMatch(WorkerSession::isSettled)) return Optional.empty();
    return lastWorkers.containsAll(placeTasks(selected).placement().workers())
        ? Optional.empty()
        : Optional.of("Tasks move to workers that have joined");
  }

  /** Returns how many workers a later leader should wait for. */
  int countWorkers() {
    if (wasDeniedHeap() && estimateTaskBytes() == 0) return 0;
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
