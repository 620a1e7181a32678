package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.JobSpec.Outcome;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.restore.DroppedNames;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a job's pending spec, whichever leader has written it. Runs in the leader's event
 * loop.
 *
 * <p>Invariant: an effect is written only while its spec is pending, and together with the outcome.
 * A request is answered only from the durable record.
 */
final class SpecReconciler {
  /** The work on one generation. */
  private static final class Run {
    final JobSpec spec;
    final CompletableFuture<Long> result = new CompletableFuture<>();
    boolean isStarted;
    @Nullable Upgrade upgrade;
    @Nullable Preparation preparation;

    Run(JobSpec spec) {
      this.spec = spec;
    }

    JobSpec.Target getTarget() {
      return Objects.requireNonNull(spec.target());
    }

    void abortSteps(RequestException refusal) {
      if (upgrade != null) upgrade.getResult().completeExceptionally(refusal);
      if (preparation != null) preparation.getResult().completeExceptionally(refusal);
    }
  }

  private final JobController controller;
  private final JobContext job;
  private @Nullable Run currentRun;

  SpecReconciler(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  /** Requires a pending spec. */
  CompletableFuture<Long> awaitOutcome() {
    return Objects.requireNonNull(currentRun).result;
  }

  Optional<Upgrade> getUpgrade() {
    return Optional.ofNullable(currentRun).map(run -> run.upgrade);
  }

  /** Refuses a submission or upgrade, unless its acceptance is being written. */
  void abortRun(RequestException refusal) {
    if (currentRun != null) currentRun.abortSteps(refusal);
  }

  /** Must be called after each change of the record. */
  void reconcileSpec() {
    JobSpec spec = job.getRecord().spec();
    Run previous = currentRun;
    if (previous == null || !spec.isStillPending(previous.spec)) {
      currentRun = spec.isPending() ? new Run(spec) : null;
      if (previous != null) finishRun(previous, spec);
    }
    if (spec.isPending(JobSpec.Action.ERASE) && !job.getRecord().goal().state().isActive()) {
      var _ = recordFailure(spec, createRefusal(JobErasures.NOT_RUNNING_MESSAGE));
      return;
    }
    Run run = currentRun;
    // An attempt that has just ended may still add a checkpoint to the record.
    if (run == null || run.isStarted || (!controller.isActive() && job.store().hasPendingChanges()))
      return;
    run.isStarted = true;
    var _ =
        CompletableFuture.completedFuture(run)
            .thenCompose(started -> startRun(started).thenAccept(_ -> {}))
            .exceptionallyCompose(
                failure -> recordFailure(run.spec, Objects.requireNonNull(failure.getCause())));
  }

  private void finishRun(Run run, JobSpec spec) {
    if (spec.generation() != run.spec.generation()) {
      RequestException withdrawal =
          run.spec.action() == JobSpec.Action.ERASE
              ? createRefusal(JobErasures.CANCELLED_MESSAGE)
              : createWithdrawal(spec);
      run.abortSteps(withdrawal);
      run.result.completeExceptionally(withdrawal);
      return;
    }
    Outcome outcome = Objects.requireNonNull(spec.outcome());
    if (outcome.failureReason() == null) run.result.complete(outcome.savepoint());
    else
      run.result.completeExceptionally(
          new RequestException(outcome.failureReason(), outcome.message()));
  }

  /** Creates the refusal of a request that {@code laterSpec} has invalidated. */
  static RequestException createWithdrawal(JobSpec laterSpec) {
    String cause =
        switch (laterSpec.action()) {
          case CANCEL -> "Cancelled by an operator";
          case STOP -> "Stopped by an operator";
          case DELETE -> "Deleted by an operator";
          case SUBMIT, UPGRADE, RESCALE, ERASE -> "Other commands have changed the job";
        };
    return createRefusal(
        cause + ", so this request is withdrawn. Run the command again to apply it.");
  }

  CompletableFuture<Void> recordFailure(JobSpec spec, Throwable failure) {
    if (!job.getRecord().spec().isStillPending(spec))
      return CompletableFuture.completedFuture(null);
    Outcome outcome =
        Outcome.createFailure(
            failure instanceof RequestException exception
                ? exception.getReason()
                : RequestException.Reason.REFUSED,
            RecordLimit.abbreviateMessage(String.valueOf(failure.getMessage())));
    return job.store()
        .updateRecord(
            record -> record.spec().isStillPending(spec) ? record.withOutcome(outcome) : record);
  }

  private CompletableFuture<?> startRun(Run run) {
    return switch (run.spec.action()) {
      case SUBMIT -> checkStoreNotAhead(job).thenCompose(_ -> prepareJob(run));
      case UPGRADE -> {
        if (!controller.isActive()) throw createRefusal(Upgrade.NOT_RUNNING_MESSAGE);
        run.upgrade = new Upgrade(controller, run.getTarget());
        yield run.upgrade
            .getResult()
            .thenRun(() -> job.history().recordRestart("The job is upgraded", true))
            .thenCompose(_ -> prepareJob(run));
      }
      case STOP ->
          controller.isActive()
              ? controller.getVerifier().preverifyTables().thenCompose(_ -> stopJob(run.spec))
              : stopJob(run.spec);
      // JobPurger writes the outcome.
      case DELETE -> run.result;
      // The save of a checkpoint writes the outcome.
      case ERASE -> {
        controller.reconcileJob();
        yield run.result;
      }
      case RESCALE, CANCEL ->
          throw new IllegalStateException(
              "action=%s is never pending".formatted(run.spec.action()));
    };
  }

  /**
   * A copy of the metadata that continued in another output would delete the original's objects.
   */
  static CompletableFuture<Void> checkStoreNotAhead(JobContext job) {
    if (job.getRecord().configuration() == null) return CompletableFuture.completedFuture(null);
    return job.callSnapshotStore(() -> new ObjectAudit(job.createRetryingObjects()).listNames())
        .thenAccept(
            names -> {
              Optional<String> problem = ObjectAudit.findLaterManifest(names, job.getRecord());
              if (problem.isPresent()) throw createRefusal(problem.get());
            });
  }

  private CompletableFuture<Void> prepareJob(Run run) {
    checkStillPending(job.getRecord(), run.spec);
    run.preparation = new Preparation(controller, run.getTarget(), true);
    return controller.runPreparation(
        run.preparation, (record, restorePoint) -> applyTarget(run, record, restorePoint));
  }

  private JobRecord applyTarget(Run run, JobRecord record, CheckpointRef restorePoint) {
    checkStillPending(record, run.spec);
    JobRecord.Configuration configuration = run.getTarget().configuration();
    Optional<StartPoint> startPoint = Optional.ofNullable(run.getTarget().startPoint());
    JobRecord next =
        controller.getReservations().reserveHeap(controller, record, configuration.settings());
    if (run.getTarget().droppedNames().contains(DroppedNames.OTHER_COPIES))
      next = next.withColdStarts(next.coldStarts().declareOnlyCopy(job.leader().term()));
    controller.getDefinitions().recordReplacement(record);
    if (run.spec.action() == JobSpec.Action.SUBMIT)
      controller.recordSubmission(startPoint.map(StartPoint::jobId));
    // A new job's lag counts from this time, so it must be from the leader's clock.
    CheckpointRef saved =
        record.checkpoints().saved() == null
            ? restorePoint.withTriggerTime(job.leader().platform().scheduler().getEpochMillis())
            : restorePoint;
    return startPoint
        .map(StartPoint::toOrigin)
        .map(next::withOrigin)
        .orElse(next)
        .withCheckpoints(record.checkpoints().withRestorePoint(saved))
        .withConfiguration(configuration)
        .withGoal(record.goal().state() == JobState.FINISHED ? record.goal() : JobRecord.Goal.RUN)
        .withOutcome(Outcome.APPLIED);
  }

  /** For an active job, {@link JobRecord#withPublished} writes the outcome. */
  private CompletableFuture<?> stopJob(JobSpec spec) {
    checkStillPending(job.getRecord(), spec);
    if (controller.isActive())
      return controller.requestCheckpoint(CheckpointRequests.Kind.STOP, "");
    return new JobSavepoints(controller)
        .keepLatestCheckpoint(
            (record, savepoint) -> {
              checkStillPending(record, spec);
              return record
                  .withGoal(
                      record.goal().state() == JobState.FINISHED
                          ? record.goal()
                          : JobRecord.Goal.createStopped(savepoint))
                  .withOutcome(Outcome.createApplied(savepoint));
            });
  }

  private static void checkStillPending(JobRecord record, JobSpec spec) {
    if (!record.spec().isStillPending(spec)) throw createWithdrawal(record.spec());
  }
}
