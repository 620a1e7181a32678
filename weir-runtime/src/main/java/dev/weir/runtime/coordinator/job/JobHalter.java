package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobRecord.Goal;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.coordinator.context.JobContext;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Halts a job. One with unpublished output cannot be stopped, so its parameters could not be
 * corrected. A last attempt therefore publishes that output. Runs in the leader's event loop.
 */
final class JobHalter {
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);

  private record PendingHalt(
      String message, JobRecord.Configuration configuration, long deadlineNanos) {}

  private final JobController controller;
  private final JobContext job;
  private @Nullable PendingHalt pendingHalt;

  JobHalter(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  boolean isHaltPending() {
    return pendingHalt != null;
  }

  void discardPendingHalt() {
    pendingHalt = null;
  }

  /** After a failure that {@code mayConcernOutput}, saved checkpoints wait for a resume. */
  void haltJob(String message, boolean mayConcernOutput) {
    if (isHaltPending()
        || mayConcernOutput
        || controller.getAttempt().isEmpty()
        || !mayHaveUnpublishedOutput()) {
      recordHalt(message);
      return;
    }
    pendingHalt =
        new PendingHalt(
            message, job.getConfiguration(), job.leader().getNanos() + MAX_DELAY.toNanos());
    controller.endAttempt(false);
  }

  private boolean mayHaveUnpublishedOutput() {
    return job.store().hasPendingChanges()
        || !job.getRecord().checkpoints().unpublished().isEmpty();
  }

  void handleTick() {
    PendingHalt halt = pendingHalt;
    if (halt == null) return;
    if (!halt.configuration().equals(job.getConfiguration())) {
      pendingHalt = null;
      if (controller.getAttempt().isPresent())
        controller.restartJob(
            "The previous version failed: " + halt.message(), false, Duration.ZERO);
    } else if (!job.store().hasPendingChanges()
        && (!mayHaveUnpublishedOutput() || job.leader().getNanos() - halt.deadlineNanos() >= 0)) {
      recordHalt(halt.message());
    }
  }

  private void recordHalt(String message) {
    Goal goal = new Goal(JobState.HALTED, message, false);
    controller.abortWork(goal);
    job.store()
        .updateRecord(
            record -> record.goal().state() == JobState.CANCELLED ? record : record.withGoal(goal),
            controller::finishJob);
  }
}
