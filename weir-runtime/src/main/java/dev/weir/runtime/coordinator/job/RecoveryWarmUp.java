package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.attempt.DeploymentBuilder;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.PlacementPolicy.Assignment;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Placement;
import dev.weir.state.StateUsage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Has the other workers load the saved checkpoint while a silent worker uses the rest of its
 * timeout. No checkpoint can complete in that time, so they are idle. Runs in the leader's event
 * loop. See journal/recovery-warm-up.md.
 *
 * <p>Invariant: it only fills caches, and a worker that answers in time costs no rollback.
 */
final class RecoveryWarmUp {
  private final JobContext job;
  private final PlacementPolicy placements;
  private List<WorkerSession> suspects = List.of();
  private @Nullable Assignment plan;

  RecoveryWarmUp(JobContext job, PlacementPolicy placements) {
    this.job = job;
    this.placements = placements;
  }

  /** Call it in each tick in which {@code attempt} runs and no worker warms up for a switch. */
  void handleTick(AttemptController attempt) {
    List<WorkerSession> current =
        attempt.getWorkers().stream().filter(job.leader().workers()::isNearlyLost).toList();
    if (current.equals(suspects)) return;
    Optional<CheckpointManifest> saved =
        job.manifests().findManifest(job.getRecord().checkpoints().saved());
    if (saved.isEmpty()) return;
    suspects = current;
    List<WorkerSession> candidates =
        placements.selectWorkers().stream().filter(worker -> !current.contains(worker)).toList();
    if (!current.isEmpty() && !candidates.isEmpty()) {
      plan = placements.planTasks(candidates, job.getConfiguration().settings().parallelism());
      sendWarmUps(attempt, plan, saved.get(), /* isReleased= */ false);
    } else if (plan != null) {
      sendWarmUps(attempt, plan, saved.get(), /* isReleased= */ true);
      plan = null;
    }
  }

  private static void sendWarmUps(
      AttemptController attempt, Assignment next, CheckpointManifest saved, boolean isReleased) {
    Placement placement = next.placement();
    for (int index = 0; index < next.workers().size(); index++) {
      WorkerSession worker = next.workers().get(index);
      List<Integer> tasks =
          isReleased || !hasFreeMemory(worker) ? List.of() : placement.listTasks(index);
      worker.sendCommand(
          new Command.WarmUp(
              attempt.getId(),
              Command.WarmUp.RECOVERY_PLAN_NUMBER,
              saved.checkpoint(),
              placement.getParallelism(),
              tasks,
              DeploymentBuilder.selectOperators(saved, placement, tasks),
              saved.shape().operators(),
              null));
    }
  }

  /** A second copy of the rows, and those of further tasks, must evict none of the running ones. */
  private static boolean hasFreeMemory(WorkerSession worker) {
    StateUsage usage = worker.getHeartbeat().usage().state();
    return usage.memoryBytes() <= usage.memoryLimitBytes() / 4;
  }

  /** Returns the placement for which workers may have warmed up, and forgets it. */
  Optional<Placement> takePlacement() {
    Optional<Placement> placement = Optional.ofNullable(plan).map(Assignment::placement);
    plan = null;
    suspects = List.of();
    return placement;
  }
}
