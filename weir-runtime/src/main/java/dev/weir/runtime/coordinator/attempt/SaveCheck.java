package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.collection.ReadBudget;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.protocol.Failure;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.CorruptObjectException;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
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
 * @param readCount is the check's progress. It is incremented after each successful read, and while
 *     the check waits for other checks in the {@link ReadBudget}.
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

  /** Runs {@code continuation} if {@code next}, the successor of {@code saved}, may be saved. */
  void checkObjects(CheckpointManifest saved, CheckpointManifest next, Runnable continuation) {
    boolean isSavepoint = listener.isSavepoint(next.checkpoint());
    boolean isResumed = listener.isSubmissionUnsaved();
    if (!isSavepoint && !isResumed) {
      continuation.run();
      return;
    }
    Set<String> verifiedTables = listener.getVerifiedTables();
    ReadBudget.Account account =
        job.leader().readBudget().createAccount(readCount::incrementAndGet);
    loop.runBlocking(
        () ->
            retrier.callUntilSuccess(
                ACTION,
                () -> findLosses(saved, next, isResumed, isSavepoint, verifiedTables, account)),
        losses -> {
          if (losses.isEmpty()) {
            continuation.run();
            return;
          }
          job.reportSuspects(losses.keySet());
          String cause = losses.firstEntry().getValue().getMessage();
          listener.handleFailure(new Failure("Cannot save a checkpoint: " + cause, HALT_COUNT));
        },
        thrown -> listener.handleFailure(Failure.classifyFailure(ACTION, thrown)));
  }

  private SortedMap<String, IOException> findLosses(
      CheckpointManifest saved,
      CheckpointManifest next,
      boolean isResumed,
      boolean isSavepoint,
      Set<String> verifiedTables,
      ReadBudget.Account account)
      throws IOException {
    Executor executor = job.leader().platform().scheduler().getReadAheadExecutor();
    ObjectAudit audit = new ObjectAudit(new ReadCountingObjectStore(job.objects(), readCount));
    SortedMap<String, IOException> savedLosses =
        isResumed
            ? audit.findLosses(saved.streamHandles().toList(), List.of(), executor)
            : Collections.emptySortedMap();
    for (IOException loss : savedLosses.values()) {
      if (loss instanceof CorruptObjectException) throw loss;
    }
    List<StateHandle> handles = next.streamHandles().toList();
    if (isSavepoint)
      return audit.findLossesAndDamage(handles, next.output(), verifiedTables, account, executor);
    return savedLosses.isEmpty() ? savedLosses : audit.findLosses(handles, next.output(), executor);
  }
}
