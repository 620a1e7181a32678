package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.TaskPlacer;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.WorkerAddress;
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
  /** {@code workers} are those of {@code placement}, in its order. */
  record Assignment(Placement placement, List<WorkerSession> workers) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final ToIntFunction<WorkerSession> taskCounter;

  /**
   * The tasks of the latest attempt, those that a worker has had for longest first. It keeps those
   * when it must give some up, so the contiguous ranges of the first attempt return.
   */
  private Map<String, List<Integer>> tasksByWorkerName = Map.of();

  private Set<WorkerAddress> lastWorkers = Set.of();
  private int lastParallelism;
  private boolean hasRunSinceSubmission;

  /** Creates a policy. {@code taskCounter} gives a worker's task count over all jobs. */
  PlacementPolicy(JobContext job, ToIntFunction<WorkerSession> taskCounter) {
    this.job = job;
    this.taskCounter = taskCounter;
    workers = job.leader().workers();
  }

  void recordSubmission() {
    hasRunSinceSubmission = false;
  }

  boolean wasUsed(WorkerSession worker) {
    return lastWorkers.contains(worker.getAddress());
  }

  /** Returns why no attempt can start. */
  Optional<String> findShortage() {
    int count = workers.listUsable(getMinWorkerCount()).size();
    int neededCount = getMinWorkerCount();
    // A new leader waits for the workers of the previous attempt, while any are arriving.
    if (job.leader().settings().resumesJobs() && lastWorkers.isEmpty() && workers.isGrowing())
      neededCount = Math.max(neededCount, job.getRecord().workerCount());
    return count >= neededCount
        ? Optional.empty()
        : Optional.of(
            "The job waits for workers: %d are available, and it needs %d."
                .formatted(count, neededCount));
  }

  /** Returns why the job should restart from a new checkpoint with other workers. */
  Optional<String> findReasonToMove(List<WorkerSession> current) {
    List<WorkerSession> selected = selectWorkers();
    if (current.stream().anyMatch(worker -> worker.isDraining() && !selected.contains(worker)))
      return Optional.of("A worker is drained");
    boolean lowersHighestTaskCount =
        !selected.isEmpty()
            && Math.ceilDiv(lastParallelism, selected.size())
                < Math.ceilDiv(lastParallelism, current.size());
    return lowersHighestTaskCount && selected.stream().allMatch(WorkerSession::isSettled)
        ? Optional.of("Tasks move to workers that have joined")
        : Optional.empty();
  }

  /** Returns how many workers a later leader should wait for. */
  int countWorkers() {
    return Math.min(getParallelism(), selectWorkers().size());
  }

  /** Places the tasks of a new attempt. There must be no shortage. */
  Assignment assignTasks() {
    Map<WorkerAddress, WorkerSession> sessions = new LinkedHashMap<>();
    selectWorkers().stream()
        .sorted(Comparator.comparingInt(taskCounter))
        .forEach(worker -> sessions.put(worker.getAddress(), worker));
    Map<String, List<Integer>> previousTasks = findPreviousTasks();
    Placement placement =
        TaskPlacer.placeTasks(getParallelism(), List.copyOf(sessions.keySet()), previousTasks);
    tasksByWorkerName = TaskPlacer.orderBySeniority(placement, previousTasks);
    lastWorkers = Set.copyOf(placement.workers());
    lastParallelism = placement.getParallelism();
    hasRunSinceSubmission = true;
    return new Assignment(
        placement,
        placement.workers().stream()
            .map(address -> Objects.requireNonNull(sessions.get(address)))
            .toList());
  }

  /** Leaves out the cold workers, unless they are needed or are the majority. */
  private List<WorkerSession> selectWorkers() {
    List<WorkerSession> usable = workers.listUsable(getMinWorkerCount());
    if (!hasRunSinceSubmission) return usable;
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
    return warm.size() >= neededCount ? warm : usable;
  }

  /** Returns where tasks last ran, by worker name. A new leader learns it from the workers. */
  private Map<String, List<Integer>> findPreviousTasks() {
    if (!lastWorkers.isEmpty())
      return lastParallelism == getParallelism() ? tasksByWorkerName : Map.of();
    return workers.listResponsive().stream()
        .collect(
            Collectors.toMap(
                WorkerSession::getName, worker -> worker.listEarlierTasks(job.getRecord().id())));
  }

  private int getParallelism() {
    return job.getConfiguration().settings().parallelism();
  }

  private int getMinWorkerCount() {
    return job.getConfiguration().settings().minWorkerCount();
  }
}
