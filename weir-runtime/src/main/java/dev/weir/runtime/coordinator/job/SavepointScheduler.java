package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.ScheduledSavepoints;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes, deletes and backs up the savepoints of a job's schedule. What is due follows from the
 * job's record alone, so a new leader continues it. Runs in the leader's event loop.
 */
public final class SavepointScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SavepointScheduler.class);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

  /** One kind of work, which runs once at a time and pauses after a failure. */
  private final class Step {
    private final String description;
    private boolean isBlocked;
    private @Nullable String failureMessage;

    Step(String description) {
      this.description = description;
    }

    void runIfDue(boolean isDue, Supplier<CompletableFuture<?>> action) {
      if (!isDue) failureMessage = null;
      if (!isDue || isBlocked) return;
      isBlocked = true;
      var _ =
          CompletableFuture.completedFuture(action)
              .thenCompose(supplier -> supplier.get().thenAccept(_ -> {}))
              .whenComplete((_, failure) -> recordOutcome(failure));
    }

    private void recordOutcome(@Nullable Throwable failure) {
      if (failure == null) {
        failureMessage = null;
        isBlocked = false;
        return;
      }
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      failureMessage = "The scheduled %s has failed: %s".formatted(description, cause.getMessage());
      LOG.warn("Job {}: {}", job.getRecord().name(), failureMessage);
      job.leader().loop().scheduleEvent(RETRY_DELAY, () -> isBlocked = false);
    }

    Optional<String> findFailure() {
      return Optional.ofNullable(failureMessage);
    }
  }

  private final JobController controller;
  private final JobContext job;
  private final Step creation = new Step("savepoint");
  private final Step deletion = new Step("deletion of a savepoint");
  private final Step backup = new Step("backup");

  SavepointScheduler(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  /** A null {@code schedule} ends it, and keeps its savepoints. */
  public CompletableFuture<Void> setSchedule(@Nullable SavepointSchedule schedule) {
    String jobId = job.getRecord().id();
    return job.store()
        .updateRecord(
            record -> {
              JobRecord scheduled =
                  JobCommands.checkNotDeleted(record, jobId)
                      .withScheduled(record.scheduled().withSchedule(schedule));
              RecordLimit.checkRequest(scheduled);
              return scheduled;
            });
  }

  /** Returns why the latest try of a step that is still due has failed, or that a backup hangs. */
  Optional<String> findFailure() {
    return creation
        .findFailure()
        .or(backup::findFailure)
        .or(deletion::findFailure)
        .or(controller.getBackups()::findStall);
  }

  /** {@code savepointDeleter} makes the checks of an operator's deletion. */
  public void handleTick(LongFunction<CompletableFuture<Void>> savepointDeleter) {
    if (controller.getAttempt().filter(AttemptController::isRunning).isEmpty()) return;
    ScheduledSavepoints scheduled = job.getRecord().scheduled();
    SavepointSchedule schedule = scheduled.schedule();
    List<Long> savepoints = scheduled.savepoints();
    creation.runIfDue(
        schedule != null && (savepoints.isEmpty() || isOverdue(savepoints.getLast(), schedule)),
        () -> new JobSavepoints(controller, new SavepointOwner.Schedule()).createSavepoint());
    deletion.runIfDue(
        schedule != null && savepoints.size() > schedule.keptCount(),
        () -> savepointDeleter.apply(savepoints.getFirst()));
    BackupRequest request = schedule == null ? null : schedule.backup();
    backup.runIfDue(
        request != null
            && !savepoints.isEmpty()
            && scheduled.backupCheckpoint() < savepoints.getLast(),
        () -> runBackup(Objects.requireNonNull(request), schedule));
  }

  /** A savepoint from the future counts too, so that a clock that was ahead suspends nothing. */
  private boolean isOverdue(long latestSavepoint, SavepointSchedule schedule) {
    CheckpointRef latest =
        job.getRecord().checkpoints().findSavepoint(latestSavepoint).orElseThrow();
    long epochMillis = job.leader().platform().scheduler().getEpochMillis();
    return Math.abs(epochMillis - latest.triggerEpochMillis()) >= schedule.intervalMillis();
  }

  private CompletableFuture<Void> runBackup(
      BackupRequest request, @Nullable SavepointSchedule schedule) {
    return controller
        .getBackups()
        .createScheduledBackup(request)
        .thenCompose(
            result -> {
              result
                  .warnings()
                  .forEach(text -> LOG.warn("Job {}: {}", job.getRecord().name(), text));
              return job.store()
                  .updateRecord(
                      record ->
                          Objects.equals(record.scheduled().schedule(), schedule)
                              ? record.withScheduled(
                                  record.scheduled().withBackup(result.checkpoint()))
                              : record);
            });
  }
}
