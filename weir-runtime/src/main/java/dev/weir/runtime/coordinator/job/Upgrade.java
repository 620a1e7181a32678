package dev.weir.runtime.coordinator.job;

import dev.weir.api.Durations;
import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Brings a running job to the savepoint from which it is prepared as for a resume. It stands still
 * only then. Runs in the leader's event loop. See journal/planned-changes.md.
 *
 * <p>Invariant: nothing but a savepoint takes effect before that preparation has passed. After a
 * refusal, the job therefore continues unchanged, and a new leader begins with the first step.
 */
final class Upgrade {
  static final String NOT_RUNNING_MESSAGE =
      "The job is not running; pass the changes to weir resume";

  /** How long an upgrade waits for missing workers or a sink. This covers a restart. */
  private static final int MAX_SHORTAGE_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  private enum Step {
    /** A worker checks all that does not depend on the checkpoint of the switch. */
    CHECKING,
    /** The workers load the new code and warm up. One that cannot load it refuses the upgrade. */
    LOADING,
    /** The changed sinks publish a new checkpoint, while the others continue. */
    FLUSHING,
    /** The job takes and publishes a savepoint, and no later checkpoint. */
    SAVING
  }

  private final JobController controller;
  private final JobContext job;
  private final JobRecord.Configuration configuration;
  private final Preparation trial;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private Step step = Step.CHECKING;
  private int shortageTickCount;
  private int outageTickCount;
  private int flushTickCount;
  private int pauseTickCount;
  private long flushedCheckpoint = Long.MAX_VALUE;
  private List<String> savedParameterNames = List.of();

  Upgrade(JobController controller, JobSpec.Target target) {
    this.controller = controller;
    job = controller.getContext();
    configuration = target.configuration();
    trial = new Preparation(controller, target, true);
    var _ =
        trial
            .getResult()
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) step = Step.LOADING;
                  else result.completeExceptionally(failure);
                });
  }

  Preparation getTrial() {
    return trial;
  }

  /** Completes when the savepoint is published. */
  CompletableFuture<Void> getResult() {
    return result;
  }

  /** Returns whether the verification or the savepoint has begun. */
  boolean isSaving() {
    return step == Step.SAVING;
  }

  /** Returns what the workers should load, once the new code is checked. */
  Optional<Command.LoadJob> findLoad() {
    return step == Step.CHECKING
        ? Optional.empty()
        : Optional.of(
            new Command.LoadJob(
                job.getRecord().id(), configuration.definitionObject(), savedParameterNames));
  }

  /** Returns the parallelism for which the workers should warm up, once the new code is checked. */
  Optional<Integer> findParallelism() {
    return findLoad().map(_ -> configuration.settings().parallelism());
  }

  /** An upgrade needs workers for its savepoint, and for the new configuration. */
  void checkShortage() {
    shortageTickCount =
        controller.needsWorkers() || findShortage().isPresent() ? shortageTickCount + 1 : 0;
    if (shortageTickCount < MAX_SHORTAGE_TICKS) return;
    if (!controller.needsWorkers()) {
      refuseUpgrade(findShortage().orElseThrow());
      return;
    }
    String message =
        controller.getPlacements().findShortage().orElseThrow()
            + " An upgrade needs a running job. Add workers and repeat it"
            + (job.getConfiguration().settings().minWorkerCount() > 1
                ? ", or run weir cancel and then weir resume with a lower --min-workers."
                : ".");
    // The preparation after the savepoint needs only one worker.
    if (!result.isDone() || job.leader().workers().listResponsive().isEmpty())
      controller.getReconciler().abortRun(RequestException.createRefusal(message));
  }

  private Optional<String> findShortage() {
    return controller.getPlacements().findUpgradeShortage(configuration.settings());
  }

  private void refuseUpgrade(String message) {
    result.completeExceptionally(RequestException.createRefusal(message));
  }

  void advanceStep(AttemptController attempt) {
    if (result.isDone() || !checkSinks(attempt)) return;
    if (step == Step.CHECKING) {
      job.manifests()
          .findManifest(job.getRecord().checkpoints().saved())
          .ifPresent(
              manifest -> {
                savedParameterNames =
                    manifest.shape().parameters().keySet().stream().sorted().toList();
                trial.preferPrimary(attempt);
                trial.ensureSent(manifest);
              });
    } else if (step == Step.SAVING) {
      checkPause();
    } else if (findShortage().isEmpty() && checkLoads(attempt)) {
      if (step == Step.LOADING) flushChangedSinks();
      if (isFlushed(attempt)
          && controller.getSwitchPlanner().isWarm(configuration.settings().parallelism()))
        startSavepoint();
      else flushTickCount++;
    }
  }

  /** Returns the changed sinks for which other sinks would stand still after the savepoint. */
  private List<String> listBlockingSinks() {
    return job.getRecord().checkpoints().sinks().size() > 1 ? trial.listChangedSinks() : List.of();
  }

  /** Only a publication shows that a sink responds, and its backlog would prolong the pause. */
  private void flushChangedSinks() {
    step = Step.FLUSHING;
    if (listBlockingSinks().isEmpty()) return;
    var _ =
        controller
            .requestCheckpoint(Kind.SAVEPOINT, "")
            .thenAccept(checkpoint -> flushedCheckpoint = checkpoint);
  }

  /**
   * While another sink's backlog is full, only the savepoint is triggered, and no output pauses.
   */
  private boolean isFlushed(AttemptController attempt) {
    List<String> blockingSinks = listBlockingSinks();
    if (blockingSinks.isEmpty()) return true;
    CheckpointLog log = job.getRecord().checkpoints();
    boolean isIntakeStopped =
        attempt.isDeployed()
            && log.sinks().keySet().stream()
                .anyMatch(
                    sink ->
                        !blockingSinks.contains(sink)
                            && log.countBacklog(sink) >= attempt.getOutput().maxBacklog());
    if (isIntakeStopped)
      return blockingSinks.stream().allMatch(sink -> log.countBacklog(sink) == 0);
    return flushedCheckpoint != Long.MAX_VALUE
        && Collections.disjoint(blockingSinks, log.listSinksBefore(flushedCheckpoint));
  }

  private void startSavepoint() {
    step = Step.SAVING;
    var _ =
        controller
            .getVerifier()
            .preverifyTables()
            .thenCompose(_ -> result.isDone() ? result : takeSavepoint())
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) result.completeExceptionally(failure);
                });
  }

  /** A sink that is always slow has shown that in its flush, and gets more time. */
  private void checkPause() {
    if (listBlockingSinks().isEmpty() || !controller.isLastCheckpointSaved()) return;
    if (++pauseTickCount < MAX_SHORTAGE_TICKS + 2 * flushTickCount) return;
    refuseUpgrade(
        "The changed sinks %s have not published the upgrade's savepoint within %s, and the other sinks wait for it. Repeat the command when they keep up."
            .formatted(
                listBlockingSinks(),
                Durations.formatDuration(Timeouts.TICK.multipliedBy(pauseTickCount))));
  }

  /**
   * Returns whether the sinks that must publish the savepoint are available, and refuses if one
   * stays down.
   */
  private boolean checkSinks(AttemptController attempt) {
    if (!attempt.isDeployed()) return true;
    OutputShape output = attempt.getOutput();
    for (String sink :
        output.combinesCheckpoints() ? trial.listChangedSinks() : output.listSinkNames()) {
      Optional<String> outage = attempt.findSinkOutage(sink);
      if (outage.isEmpty()) continue;
      if (++outageTickCount >= MAX_SHORTAGE_TICKS)
        refuseUpgrade(
            "The sink %s must publish its rows before the upgrade. Repeat the command when it is available%s. It fails with: %s"
                .formatted(
                    sink,
                    output.sinks().size() == 1
                        ? ""
                        : ", or, if the upgrade removes it, add --drop-saved sink:%s to discard them"
                            .formatted(sink),
                    outage.get()));
      return false;
    }
    outageTickCount = 0;
    return true;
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
      refuseUpgrade(
          "Worker %s cannot load the new version: %s".formatted(worker.getName(), failure.get()));
      return false;
    }
    return workers.stream().allMatch(worker -> job.leader().workers().isPreloaded(worker, load));
  }

  private CompletableFuture<Void> takeSavepoint() {
    return controller
        .requestCheckpoint(Kind.UPGRADE, "")
        .thenRun(
            () -> {
              // Even for an upgrade that has been withdrawn, the sources have stopped at the
              // barrier.
              if (!result.complete(null) && controller.getAttempt().isPresent())
                controller.restartJob("An upgrade is withdrawn", true, Duration.ZERO);
            });
  }
}
