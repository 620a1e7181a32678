package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.control.JobStatus.StageStatus;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptMetrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells for which workers the tasks of one attempt have waited in the last seconds. The unit is one
 * waiting task. Runs in the leader's event loop. See journal/slow-workers.md.
 */
final class WaitAttribution {
  /** The factor by which a wait fades in each tick: it halves in 1.3 s. */
  private static final double DECAY = 0.875;

  /** A worker whose task or threads are this busy makes its own sources wait. */
  private static final double SATURATED_FRACTION = 0.8;

  /** So small that it decides only if checkpoints are slow and no task waits. */
  private static final double LAST_ACKNOWLEDGEMENT_WEIGHT = 0.2;

  private final Map<WorkerSession, Double> waitsByWorker = new LinkedHashMap<>();
  private @Nullable WorkerSession lastAcknowledger;
  private int acknowledgementCount;

  void recordAcknowledgement(WorkerSession worker, int workerCount) {
    if (++acknowledgementCount % workerCount == 0) lastAcknowledger = worker;
  }

  /** Call it in each tick in which the tasks run. */
  void handleTick(AttemptController attempt) {
    waitsByWorker.replaceAll((_, wait) -> DECAY * wait);
    if (lastAcknowledger != null) addWait(lastAcknowledger, LAST_ACKNOWLEDGEMENT_WEIGHT);
    List<WorkerSession> workers = attempt.getWorkers();
    List<Integer> taskOwners = attempt.getPlacement().taskOwners();
    for (WorkerSession worker : workers) {
      AttemptMetrics metrics = findMetrics(worker, attempt).orElse(null);
      if (metrics == null) continue;
      if (isSaturated(worker, metrics.stages())) addWait(worker, 1);
      for (AttemptMetrics.CreditWait wait : metrics.creditWaits()) {
        WorkerSession receiver = workers.get(taskOwners.get(wait.receiverTask()));
        findMetrics(receiver, attempt)
            .ifPresent(
                other ->
                    addWait(
                        receiver, wait.fraction() * computeOwnShare(other, wait.receiverStage())));
      }
    }
  }

  /** A receiver that itself waits for credit or for a checkpoint only passes the wait on. */
  private static double computeOwnShare(AttemptMetrics receiver, int stage) {
    return receiver.awaitsCheckpoint() || receiver.stages().isEmpty()
        ? 0
        : 1 - receiver.stages().get(stage).backPressuredFraction();
  }

  private static boolean isSaturated(WorkerSession worker, List<StageStatus> stages) {
    return stages.stream().anyMatch(stage -> stage.busyFraction() >= SATURATED_FRACTION)
        || stages.stream().mapToDouble(StageStatus::busyThreadCount).sum()
            >= SATURATED_FRACTION * worker.getCoreCount();
  }

  private static Optional<AttemptMetrics> findMetrics(
      WorkerSession worker, AttemptController attempt) {
    return worker.getHeartbeat().attempts().stream()
        .filter(metrics -> metrics.attempt().equals(attempt.getId()))
        .findFirst();
  }

  private void addWait(WorkerSession worker, double wait) {
    if (wait > 0) waitsByWorker.merge(worker, wait, Double::sum);
  }

  /** Returns each worker's share of all waits. */
  Map<WorkerSession, Double> computeShares() {
    double total = waitsByWorker.values().stream().mapToDouble(Double::doubleValue).sum();
    Map<WorkerSession, Double> shares = new LinkedHashMap<>(waitsByWorker);
    shares.replaceAll((_, wait) -> wait / total);
    return shares;
  }
}
