package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.protocol.Failure;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks that the objects of the savepoint of a stop or upgrade are intact before it is saved, and
 * that those of the first checkpoint after a submission exist. Workers may have read only local
 * copies. Runs in the attempt's event loop.
 *
 * <p>A loss ends the attempt. The first snapshots of the next one upload the lost tables again, or
 * halt the job.
 *
 * @param readCount is the check's progress. It is incremented after each successful read of the
 *     leader, and while the workers read, whose requests have timeouts of their own.
 */
record SaveCheck(
    JobContext job,
    EventLoop loop,
    Retrier retrier,
    AttemptListener listener,
    AtomicLong readCount) {
  private static final String ACTION = "verify the objects of a checkpoint";

  /** Allows one attempt to store the roots again, and one to store the tables. */
  private static final int HALT_COUNT = 3;

  private static final Duration PROGRESS_PERIOD = Duration.ofMinutes(1);

  private interface AuditStep {
    SortedMap<String, IOException> findLosses(ObjectAudit audit) throws IOException;
  }

  /** Runs {@code continuation} if {@code next}, the successor of {@code saved}, may be saved. */
  void checkObjects(CheckpointManifest saved, CheckpointManifest next, Runnable continuation) {
    Runnable savepointCheck =
        listener.isSavepoint(next.checkpoint())
            ? () -> checkSavepoint(next, continuation)
            : continuation;
    if (listener.isSubmissionUnsaved())
      runAudit(audit -> findResumedLosses(audit, saved, next), savepointCheck);
    else savepointCheck.run();
  }

  /** The job is paused, so the workers read the state while the leader checks the output. */
  private void checkSavepoint(CheckpointManifest next, Runnable continuation) {
    CompletableFuture<SortedMap<String, String>> verification = listener.verifySavepoint(next);
    runAudit(
        audit -> audit.findOutputLosses(next.output(), getReadAheadExecutor()),
        () -> awaitVerification(verification, next, continuation));
  }

  private void awaitVerification(
      CompletableFuture<SortedMap<String, String>> verification,
      CheckpointManifest next,
      Runnable continuation) {
    countProgress(verification);
    var _ =
        verification.whenCompleteAsync(
            (losses, thrown) -> {
              if (thrown == null) handleLosses(losses, continuation);
              else if (thrown.getCause() instanceof RequestException failure
                  && failure.getReason() == RequestException.Reason.OUTAGE)
                awaitVerification(listener.verifySavepoint(next), next, continuation);
              else {
                Throwable cause = Objects.requireNonNullElse(thrown.getCause(), thrown);
                listener.handleFailure(
                    new Failure("Cannot %s: %s".formatted(ACTION, cause.getMessage()), 0));
              }
            },
            loop);
  }

  private void countProgress(CompletableFuture<?> verification) {
    readCount.incrementAndGet();
    if (!verification.isDone())
      loop.scheduleEvent(PROGRESS_PERIOD, () -> countProgress(verification));
  }

  private void runAudit(AuditStep step, Runnable continuation) {
    loop.runBlocking(
        () ->
            retrier.callUntilSuccess(
                ACTION,
                () ->
                    step.findLosses(
                        new ObjectAudit(new ReadCountingObjectStore(job.objects(), readCount)))),
        losses -> {
          SortedMap<String, String> causes = new TreeMap<>();
          losses.forEach((name, loss) -> causes.put(name, String.valueOf(loss.getMessage())));
          handleLosses(causes, continuation);
        },
        thrown -> listener.handleFailure(Failure.classifyFailure(ACTION, thrown)));
  }

  private void handleLosses(SortedMap<String, String> losses, Runnable continuation) {
    if (losses.isEmpty()) {
      continuation.run();
      return;
    }
    job.reportSuspects(losses.keySet());
    String cause = losses.firstEntry().getValue();
    listener.handleFailure(new Failure("Cannot save a checkpoint: " + cause, HALT_COUNT));
  }

  private SortedMap<String, IOException> findResumedLosses(
      ObjectAudit audit, CheckpointManifest saved, CheckpointManifest next) throws IOException {
    SortedMap<String, IOException> savedLosses =
        audit.findLosses(saved.streamHandles().toList(), List.of(), getReadAheadExecutor());
    for (IOException loss : savedLosses.values()) {
      if (loss instanceof CorruptObjectException) throw loss;
    }
    return savedLosses.isEmpty()
        ? savedLosses
        : audit.findLosses(next.streamHandles().toList(), next.output(), getReadAheadExecutor());
  }

  private Executor getReadAheadExecutor() {
    return job.leader().platform().scheduler().getReadAheadExecutor();
  }
}
