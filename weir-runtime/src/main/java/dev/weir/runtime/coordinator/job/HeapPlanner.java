package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.TaskHeap;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Divides the workers' heap among the active jobs. In the order of their submissions, each job gets
 * its shares from what the earlier ones leave, or nothing if it cannot run on that. The plan does
 * not depend on the attempts, so the same jobs and workers always give the same plan. Runs in the
 * leader's event loop.
 *
 * <p>An attempt may exceed its shares, as it does while a worker is cold, unless that blocks
 * another job. The plan therefore has no effect while the heap is ample.
 */
public final class HeapPlanner {
  /** The bytes of each job on each worker. */
  private static final class Allocation {
    private final Map<PlacementPolicy, Map<WorkerSession, Long>> sharesByJob = new HashMap<>();
    private final Map<WorkerSession, Long> totalBytesByWorker = new HashMap<>();

    void addJob(PlacementPolicy job, Map<WorkerSession, Long> shares) {
      sharesByJob.put(job, shares);
      shares.forEach((worker, byteCount) -> totalBytesByWorker.merge(worker, byteCount, Long::sum));
    }

    Map<WorkerSession, Long> getShares(PlacementPolicy job) {
      return sharesByJob.getOrDefault(job, Map.of());
    }

    long computeAvailableBytes(PlacementPolicy job, WorkerSession worker) {
      return TaskHeap.computeAvailableBytes(
          worker.getHeapBytes(),
          totalBytesByWorker.getOrDefault(worker, 0L) - getShares(job).getOrDefault(worker, 0L));
    }
  }

  private final WorkerRegistry workers;
  private final Collection<JobController> jobs;
  private Allocation plan = new Allocation();

  /** The maximum of the planned and the deployed bytes. */
  private Allocation reservations = new Allocation();

  /** {@code jobs} is a view of all jobs, sorted by name. */
  public HeapPlanner(WorkerRegistry workers, Collection<JobController> jobs) {
    this.workers = workers;
    this.jobs = jobs;
  }

  /** Call it at each tick, and before each deployment. */
  public void updatePlan() {
    plan = computePlan(PlacementPolicy::getDemand, _ -> true);
    reservations = new Allocation();
    for (JobController controller : jobs) {
      PlacementPolicy job = controller.getPlacements();
      Map<WorkerSession, Long> shares = new HashMap<>(plan.getShares(job));
      job.getDeployedBytesByWorker()
          .forEach((worker, byteCount) -> shares.merge(worker, byteCount, Math::max));
      reservations.addJob(job, shares);
    }
  }

  /**
   * If a job gets no shares, tries all workers that are not drained, and then the omission of each
   * single worker. Such a plan is used only if it adds a job and loses none.
   */
  private Allocation computePlan(
      Function<PlacementPolicy, HeapDemand> demandFinder, Predicate<WorkerSession> workerFilter) {
    Allocation result = allocateShares(demandFinder, workerFilter, false);
    if (result.sharesByJob.size() == listActiveJobs().size()) return result;
    result = selectPlan(result, allocateShares(demandFinder, workerFilter, true));
    for (WorkerSession omitted : workers.listResponsive())
      result =
          selectPlan(
              result,
              allocateShares(
                  demandFinder, workerFilter.and(worker -> !worker.equals(omitted)), false));
    return result;
  }

  private static Allocation selectPlan(Allocation current, Allocation alternative) {
    return alternative.sharesByJob.size() > current.sharesByJob.size()
            && alternative.sharesByJob.keySet().containsAll(current.sharesByJob.keySet())
        ? alternative
        : current;
  }

  private Allocation allocateShares(
      Function<PlacementPolicy, HeapDemand> demandFinder,
      Predicate<WorkerSession> workerFilter,
      boolean usesAllWorkers) {
    Allocation result = new Allocation();
    for (JobController controller : listActiveJobs()) {
      PlacementPolicy job = controller.getPlacements();
      HeapDemand demand = demandFinder.apply(job);
      ToLongFunction<WorkerSession> availableBytes =
          worker -> result.computeAvailableBytes(job, worker);
      // With no available bytes, listUsable adds every quarantined or impaired worker.
      List<WorkerSession> usable =
          demand.listUsable(workers, usesAllWorkers ? _ -> 0 : availableBytes);
      List<WorkerSession> selected =
          demand.filterWorkers(usable.stream().filter(workerFilter).toList(), availableBytes);
      if (selected.size() < demand.settings().minWorkerCount()) continue;
      long shareBytes = demand.computeShareBytes(selected.size());
      result.addJob(
          job, selected.stream().collect(Collectors.toMap(worker -> worker, _ -> shareBytes)));
    }
    return result;
  }

  private List<JobController> listActiveJobs() {
    return jobs.stream()
        .filter(JobController::isActive)
        .sorted(Comparator.comparingLong(HeapPlanner::getSubmissionNumber))
        .toList();
  }

  private static long getSubmissionNumber(JobController job) {
    return job.getContext().getRecord().submissionNumber();
  }

  long computeNextSubmissionNumber() {
    return jobs.stream().mapToLong(HeapPlanner::getSubmissionNumber).max().orElse(0) + 1;
  }

  /** Returns the heap of {@code worker} that is neither planned for nor used by another job. */
  long computeAvailableBytes(PlacementPolicy job, WorkerSession worker) {
    return reservations.computeAvailableBytes(job, worker);
  }

  /** Returns whether the tasks of {@code job} use heap that is planned for another job. */
  boolean blocksOtherJob(PlacementPolicy job) {
    return job.getDeployedBytesByWorker().entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue() > plan.getShares(job).getOrDefault(entry.getKey(), 0L)
                    && entry.getValue() > computeAvailableBytes(job, entry.getKey()));
  }

  /** Returns the jobs that would lose their shares if only {@code remaining} had tasks. */
  public List<JobController> listDisplacedByDrain(List<WorkerSession> remaining) {
    return listDisplacedJobs(computePlan(PlacementPolicy::getDemand, remaining::contains));
  }

  /** Returns the jobs that would lose their shares if {@code changedJob} had {@code demand}. */
  List<JobController> listDisplacedByChange(PlacementPolicy changedJob, HeapDemand demand) {
    return listDisplacedJobs(computeChangedPlan(changedJob, demand));
  }

  boolean hasSharesAfterChange(PlacementPolicy changedJob, HeapDemand demand) {
    return !computeChangedPlan(changedJob, demand).getShares(changedJob).isEmpty();
  }

  private Allocation computeChangedPlan(PlacementPolicy changedJob, HeapDemand demand) {
    return computePlan(job -> job.equals(changedJob) ? demand : job.getDemand(), _ -> true);
  }

  private List<JobController> listDisplacedJobs(Allocation nextPlan) {
    updatePlan();
    return jobs.stream()
        .filter(job -> !plan.getShares(job.getPlacements()).isEmpty())
        .filter(job -> nextPlan.getShares(job.getPlacements()).isEmpty())
        .toList();
  }
}
