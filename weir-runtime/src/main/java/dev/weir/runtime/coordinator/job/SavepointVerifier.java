package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.coordinator.attempt.GarbageCollector;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Reads the state of a saved checkpoint from the snapshot store while the job continues, and
 * reports lost objects to the workers, whose next snapshots replace them or halt the job. Runs in
 * the leader's event loop.
 */
final class SavepointVerifier {
  /** After a pass of this duration, the tables that were written meanwhile get another pass. */
  private static final long LONG_PASS_MILLIS = 1000;

  private final JobContext job;
  private final GarbageCollector collector;
  private CompletableFuture<?> latestPass = CompletableFuture.completedFuture(null);
  private Set<String> preverifiedTables = ConcurrentHashMap.newKeySet();

  SavepointVerifier(JobContext job, GarbageCollector collector) {
    this.job = job;
    this.collector = collector;
  }

  /** Returns the thread-safe set of tables that the latest {@link #preverifyTables} has read. */
  Set<String> getPreverifiedTables() {
    return preverifiedTables;
  }

  /**
   * Precedes a savepoint after which the job pauses, so that the check during the pause reads only
   * the newest tables. It never fails, because that check reads each table that is left.
   */
  CompletableFuture<Void> preverifyTables() {
    Set<String> verifiedTables = ConcurrentHashMap.newKeySet();
    return repeatPass(verifiedTables, Long.MAX_VALUE)
        .exceptionally(_ -> null)
        .thenRun(() -> preverifiedTables = verifiedTables);
  }

  private CompletableFuture<Void> repeatPass(Set<String> verifiedTables, long previousMillis) {
    long startNanos = job.leader().getNanos();
    return verifyCheckpoint(
        job.getRecord().checkpoints().getSavepointCandidate(),
        verifiedTables,
        _ -> {
          long millis = job.leader().getMillisSince(startNanos);
          return millis > LONG_PASS_MILLIS && millis < previousMillis / 4 * 3
              ? repeatPass(verifiedTables, millis)
              : CompletableFuture.completedFuture(null);
        });
  }

  /**
   * Passes the cause for each lost object of {@code checkpoint}, which must be the latest saved one
   * or a savepoint, to {@code lossHandler}. The collector retains the checkpoint until the
   * handler's future completes. One pass of a job runs at a time.
   *
   * @param verifiedTables a thread-safe set of the tables to skip; each intact table is added
   */
  <T> CompletableFuture<T> verifyCheckpoint(
      CheckpointRef checkpoint,
      Set<String> verifiedTables,
      Function<SortedMap<String, IOException>, CompletableFuture<T>> lossHandler) {
    collector.retainCheckpoint(checkpoint);
    CompletableFuture<SortedMap<String, IOException>> pass =
        latestPass
            .exceptionally(_ -> null)
            .thenCompose(_ -> job.callSnapshotStore(() -> findLosses(checkpoint, verifiedTables)))
            .thenApply(
                losses -> {
                  job.reportSuspects(losses.keySet());
                  return losses;
                });
    latestPass = pass;
    return pass.thenCompose(lossHandler)
        .whenComplete((_, _) -> collector.releaseCheckpoint(checkpoint));
  }

  private SortedMap<String, IOException> findLosses(
      CheckpointRef checkpoint, Set<String> verifiedTables) throws IOException {
    Scheduler scheduler = job.leader().platform().scheduler();
    ObjectStore objects = job.createRetryingObjects();
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, checkpoint.manifestObject());
    return new ObjectAudit(objects)
        .findLossesAndDamage(
            manifest.streamHandles().toList(),
            List.of(),
            verifiedTables,
            job.leader().readBudget().createAccount(() -> {}),
            scheduler.getReadAheadExecutor());
  }
}
