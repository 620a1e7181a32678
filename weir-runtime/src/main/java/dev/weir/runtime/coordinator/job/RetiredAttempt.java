package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The attempt before a planned switch, if it is still publishing. Its workers hold the rows of its
 * last checkpoint and an open sink session, so it publishes that checkpoint while the next attempt
 * already runs. Runs in the leader's event loop.
 *
 * <p>Invariant: it publishes no checkpoint of a later epoch, and the next attempt publishes nothing
 * until it has ended. It ends at any failure; the next attempt then continues as after a recovery.
 */
final class RetiredAttempt {
  /** No supervisor observes its workers, so a publication that hangs needs a timeout. */
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(30);

  private @Nullable AttemptController attempt;
  private long lastCheckpoint;
  private int tickCount;

  /** Takes an attempt whose tasks are stopped, and whose last checkpoint is saved. */
  void setAttempt(AttemptController newAttempt, long newLastCheckpoint) {
    attempt = newAttempt;
    lastCheckpoint = newLastCheckpoint;
    tickCount = 0;
    newAttempt.advanceProtocol();
  }

  boolean isPublishing() {
    return attempt != null;
  }

  boolean hasId(AttemptId id) {
    return attempt != null && attempt.getId().equals(id);
  }

  void handleReport(WorkerSession worker, Report.AttemptReport report) {
    switch (report) {
      case Report.PublicationFailed _, Report.Failed _, Report.LinkFailed _ -> endAttempt();
      case Report.PublicationReport _ when attempt != null -> attempt.handleReport(worker, report);
      default -> {}
    }
  }

  void handlePublished(long checkpoint) {
    if (checkpoint >= lastCheckpoint) endAttempt();
    else if (attempt != null) attempt.advanceProtocol();
  }

  void handleWorkerLoss(WorkerSession worker) {
    if (attempt != null && attempt.getWorkers().contains(worker)) endAttempt();
  }

  void handleTick() {
    if (attempt == null) return;
    if (++tickCount > Timeouts.countTicks(PUBLICATION_TIMEOUT)
        || attempt.getWorkers().stream().anyMatch(WorkerSession::isStarved)) endAttempt();
  }

  void endAttempt() {
    if (attempt == null) return;
    attempt.broadcastCommand(new Command.Cancel(attempt.getId(), false));
    attempt.close();
    attempt = null;
  }
}
