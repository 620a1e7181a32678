package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.attempt.DeploymentBuilder;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.coordinator.job.PlacementPolicy.Assignment;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the placement that follows a running attempt, has the workers that get new tasks warm up,
 * and then requests the attempt's last checkpoint. Runs in the leader's event loop. See
 * journal/planned-changes.md.
 *
 * <p>Invariant: a warm-up only fills caches. It delays the switch by at most {@link
 * #WARM_UP_TIMEOUT}, and no recovery waits for it.
 */
final class SwitchPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchPlanner.class);

  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(15);

  /**
   * The placement for {@code candidates}.
   *
   * @param coldWorkers those of {@code newTasksByWorker} that have not reported their warm-up
   */
  private record Plan(
      long number,
      List<WorkerSession> candidates,
      Placement placement,
      Map<WorkerSession, List<Integer>> newTasksByWorker,
      Set<WorkerSession> coldWorkers) {}

  private final JobController controller;
  private final JobContext job;
  private final PlacementPolicy placements;
  private final LagTrend lagTrend = new LagTrend();
  private final List<CompletableFuture<Void>> restartRequests = new ArrayList<>();
  private @Nullable String requestedReason;
  private @Nullable Plan plan;
  private long planCount;
  private int warmUpTickCount;

  SwitchPlanner(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
    placements = controller.getPlacements();
  }

  /** The future completes when the current attempt has ended, for whatever cause. */
  CompletableFuture<Void> requestRestart(String reason) {
    if (controller.getAttempt().isEmpty()) return CompletableFuture.completedFuture(null);
    requestedReason = reason;
    restartRequests.add(new CompletableFuture<>());
    return restartRequests.getLast();
  }

  /** Must follow the end of each attempt. */
  void recordAttemptEnd() {
    requestedReason = null;
    restartRequests.forEach(request -> job.leader().loop().execute(() -> request.complete(null)));
    restartRequests.clear();
  }

  /** Returns the workers that are going to get new tasks. */
  Set<WorkerSession> getTargets() {
    return plan == null ? Set.of() : plan.newTasksByWorker().keySet();
  }

  /** Returns the placement for which workers may have warmed up, and forgets it. */
  Optional<Placement> takePlacement() {
    Optional<Placement> placement = Optional.ofNullable(plan).map(Plan::placement);
    plan = null;
    warmUpTickCount = 0;
    return placement;
  }

  /** Call it in each tick in which {@code attempt} runs and has no request for a restart. */
  void handleTick(AttemptController attempt, long lagMillis) {
    boolean isLagHigh = controller.getSupervisor().isLagHigh();
    lagTrend.recordLag(
        isLagHigh, lagMillis, job.getConfiguration().settings().checkpointIntervalMillis());
    // The trend of a steady lag is noise, which must not restart a warm-up.
    boolean isCatchingUp = plan == null && lagTrend.isCatchingUp();
    Optional<String> reason =
        Optional.ofNullable(requestedReason)
            .or(() -> placements.findReasonToMove(attempt.getWorkers(), isCatchingUp));
    Optional<Integer> parallelism =
        reason
            .map(_ -> job.getConfiguration().settings().parallelism())
            .or(() -> controller.getReconciler().getUpgrade().flatMap(Upgrade::findParallelism));
    if (parallelism.isEmpty()) {
      var _ = takePlacement();
      return;
    }
    updatePlan(attempt, parallelism.get());
    if (reason.isEmpty() || !isSwitchDue(attempt, parallelism.get(), isLagHigh)) return;
    logWarmUp();
    job.leader().observeStep(ProtocolStep.SWITCH_DECIDED);
    var _ = controller.requestCheckpoint(Kind.RESTART, reason.get());
  }

  /**
   * While {@code isLagHigh}, a worker's shutdown waits, so that a rolling restart goes no faster
   * than the job catches up.
   */
  private boolean isSwitchDue(AttemptController attempt, int parallelism, boolean isLagHigh) {
    List<WorkerSession> workers = attempt.getWorkers();
    if (workers.stream().anyMatch(WorkerSession::isLeavingSoon)) return true;
    return isWarm(parallelism)
        && !(isLagHigh && workers.stream().anyMatch(WorkerSession::isLeaving));
  }

  /** Returns whether the warm-up for {@code parallelism} tasks is complete, or has timed out. */
  boolean isWarm(int parallelism) {
    return warmUpTickCount > Timeouts.countTicks(WARM_UP_TIMEOUT)
        || (plan != null
            && plan.placement().getParallelism() == parallelism
            && plan.coldWorkers().isEmpty());
  }

  private void logWarmUp() {
    if (plan == null || plan.newTasksByWorker().isEmpty()) return;
    LOG.info(
        "Job {}: {} tasks move to {} workers, after a warm-up of {} ms that {} have not finished",
        job.getRecord().name(),
        plan.newTasksByWorker().values().stream().mapToInt(List::size).sum(),
        plan.newTasksByWorker().size(),
        (warmUpTickCount - 1) * Timeouts.TICK.toMillis(),
        plan.coldWorkers().size());
  }

  private void updatePlan(AttemptController attempt, int parallelism) {
    warmUpTickCount++;
    List<WorkerSession> candidates = placements.selectWorkers();
    if (plan != null
        && plan.candidates().equals(candidates)
        && plan.placement().getParallelism() == parallelism) return;
    Assignment next =
        candidates.isEmpty()
            ? new Assignment(attempt.getPlacement(), attempt.getWorkers())
            : placements.planTasks(candidates, parallelism);
    Map<WorkerSession, List<Integer>> newTasksByWorker = listNewTasks(attempt, next);
    plan =
        new Plan(
            ++planCount,
            candidates,
            next.placement(),
            newTasksByWorker,
            new HashSet<>(newTasksByWorker.keySet()));
    job.manifests()
        .findManifest(job.getRecord().checkpoints().saved())
        .ifPresent(manifest -> sendWarmUps(attempt, manifest));
  }

  /** A task is new to a worker unless it has a task of the same key groups in {@code attempt}. */
  private static Map<WorkerSession, List<Integer>> listNewTasks(
      AttemptController attempt, Assignment next) {
    Placement current = attempt.getPlacement();
    Map<WorkerSession, List<Integer>> tasksByWorker = new LinkedHashMap<>();
    for (int task = 0; task < next.placement().getParallelism(); task++) {
      WorkerSession owner = next.workers().get(next.placement().taskOwners().get(task));
      if (current.getParallelism() != next.placement().getParallelism()
          || !owner.equals(attempt.getWorkers().get(current.taskOwners().get(task))))
        tasksByWorker.computeIfAbsent(owner, _ -> new ArrayList<>()).add(task);
    }
    return tasksByWorker;
  }

  /** Has the workers of the plan, if there is one, load the saved checkpoint {@code manifest}. */
  void sendWarmUps(AttemptController attempt, CheckpointManifest manifest) {
    Plan current = plan;
    if (current == null) return;
    current
        .newTasksByWorker()
        .forEach(
            (worker, tasks) ->
                worker.sendCommand(
                    new Command.WarmUp(
                        attempt.getId(),
                        current.number(),
                        manifest.checkpoint(),
                        current.placement().getParallelism(),
                        tasks,
                        DeploymentBuilder.selectOperators(manifest, current.placement(), tasks),
                        manifest.shape().operators(),
                        current.coldWorkers().contains(worker)
                                && !attempt.getWorkers().contains(worker)
                            ? controller.getServerSupervisor().createWarmUpProbe(attempt)
                            : null)));
  }

  void recordWarmUp(WorkerSession worker, Report.WarmedUp report) {
    if (plan != null && plan.number() == report.planNumber()) plan.coldWorkers().remove(worker);
  }
}
