package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the configuration of a running job, which stands still only in the last {@link Step}.
 * Runs in the leader's event loop. See journal/planned-changes.md.
 *
 * <p>Invariant: nothing but a savepoint is durable before the last step has passed. After a refusal
 * or a change of leader, the job therefore continues with its previous configuration.
 */
final class Upgrade {
  private enum Step {
    /** A worker checks all that does not depend on the checkpoint of the switch. */
    CHECKING,
    /** The workers load the new code. One that cannot refuses the upgrade. */
    LOADING,
    /** The job takes and publishes a savepoint, and no later checkpoint. */
    SAVING,
    /** The job is prepared as for a resume. */
    SWITCHING
  }

  private final JobController controller;
  private final JobContext job;
  private final JobRecord.Configuration configuration;
  private final @Nullable String requestId;
  private final Preparation trial;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Step step = Step.CHECKING;
  private int shortageTickCount;
  private List<String> savedParameterNames = List.of();

  Upgrade(
      JobController controller, JobRecord.Configuration configuration, @Nullable String requestId) {
    this.requestId = requestId;
    this.controller = controller;
    this.configuration = configuration;
    job = controller.getContext();
    trial = Preparation.createForUpgrade(configuration, null);
  }

  JobRecord.Configuration getConfiguration() {
    return configuration;
  }

  CompletableFuture<Void> getResult() {
    return result;
  }

  /** Returns what the workers should load, once the new code is checked. */
  Optional<Command.LoadJob> findLoad() {
    return step == Step.CHECKING
        ? Optional.empty()
        : Optional.of(
            new Command.LoadJob(
                job.getRecord().id(), configuration.definitionObject(), savedParameterNames));
  }

  /** Returns for how many consecutive ticks of this upgrade the job has lacked workers. */
  int countShortageTick(boolean needsWorkers) {
    shortageTickCount = needsWorkers ? shortageTickCount + 1 : 0;
    return shortageTickCount;
  }

  void advanceStep(AttemptController attempt) {
    if (step == Step.CHECKING) {
      job.manifests()
          .findManifest(job.getRecord().checkpoints().saved())
          .ifPresent(
              manifest -> {
                savedParameterNames =
                    manifest.shape().parameters().keySet().stream().sorted().toList();
                trial.ensureSent(controller, manifest);
              });
    } else if (step == Step.LOADING && checkLoads(attempt)) {
      step = Step.SAVING;
      var _ =
          controller
              .getVerifier()
              .preverifyTables()
              .thenCompose(_ -> takeSavepoint())
              .thenCompose(_ -> switchConfiguration())
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) result.complete(null);
                    else result.completeExceptionally(failure);
                  });
    }
  }

  /**
   * Returns whether all workers that may get tasks have loaded the new code, and refuses if one
   * cannot.
   */
  private boolean checkLoads(AttemptController attempt) {
    Command.LoadJob load = findLoad().orElseThrow();
    List<WorkerSession> workers =
        controller
            .getPlacements()
            .listUpgradeWorkers(attempt.getWorkers(), configuration.settings());
    for (WorkerSession worker : workers) {
      Optional<String> failure = worker.findLoadFailure(load);
      if (failure.isEmpty()) continue;
      refuseRequest(
          "Worker %s cannot load the new version: %s".formatted(worker.getName(), failure.get()));
      return false;
    }
    return workers.stream().allMatch(worker -> job.leader().workers().isPreloaded(worker, load));
  }

  private CompletableFuture<?> takeSavepoint() {
    return result.isDone() ? result : controller.requestCheckpoint(Kind.UPGRADE, "");
  }

  private CompletableFuture<Void> switchConfiguration() {
    if (result.isDone()) return result;
    step = Step.SWITCHING;
    job.history().recordRestart("The job is upgraded", true);
    return controller.startPreparation(Preparation.createForUpgrade(configuration, requestId));
  }

  void handlePrepared(Report.Prepared report) {
    if (step != Step.CHECKING || !trial.hasRequestId(report.requestId())) return;
    step = Step.LOADING;
  }

  void handlePrepareFailed(Report.PrepareFailed report) {
    if (step == Step.CHECKING && trial.recordFailure(controller, report))
      result.completeExceptionally(
          RequestException.createFailure(report.isOutage(), report.failure().message()));
  }

  void handleWorkerLoss(WorkerSession worker) {
    trial.handleWorkerLoss(worker);
  }

  /** In the last step, the new configuration may be durable, so only its preparation answers. */
  void refuseRequest(String message) {
    if (step == Step.SWITCHING) return;
    result.completeExceptionally(new RequestException(RequestException.Reason.REFUSED, message));
  }
}
