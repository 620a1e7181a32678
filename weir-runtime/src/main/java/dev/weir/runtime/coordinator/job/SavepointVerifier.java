package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.collection.TableSelection;
import dev.weir.runtime.collection.VerificationMark;
import dev.weir.runtime.collection.VerificationMarks;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.RetainedCheckpoints.PendingCopy;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.coordinator.job.VerificationPass.Result;
import dev.weir.state.KeyGroups;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectNames;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the workers verify a job's state in the snapshot store. A savepoint or stop reads
 * every table. The {@link VerificationMark} spares an upgrade and the periodic pass of a large
 * state the tables of earlier passes. It reports lost objects to the workers, whose next snapshots
 * replace them or halt the job. Runs in the leader's event loop. See
 * journal/savepoint-verification.md.
 */
final class SavepointVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(SavepointVerifier.class);

  /** After a pass of this duration, the tables that were written meanwhile get another pass. */
  private static final long LONG_PASS_MILLIS = 1000;

  /** After this time, the check during a pause lists the older objects again. */
  private static final Duration PREVERIFICATION_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration REREAD_PERIOD = Duration.ofHours(1);
  private static final Duration POLL_PERIOD = Duration.ofMinutes(1);

  /** A growth of the state that starts a periodic pass early. */
  private static final long MAX_UNVERIFIED_BYTES_PER_WORKER = 1L << 30;

  /** {@code isFullRead} tells whether the command has read each table that {@code mark} covers. */
  private record Preverification(VerificationMark mark, boolean isFullRead, long endNanos) {}

  private final JobContext job;
  private final FullReads fullReads;
  private CompletableFuture<?> latestFullRead = CompletableFuture.completedFuture(null);

  private final VerificationMarks marks;
  private CompletableFuture<?> latestStep = CompletableFuture.completedFuture(null);

  private CompletableFuture<?> latestWrite = CompletableFuture.completedFuture(null);

  /** The latest mark whose objects were all listed, or null until it is loaded. */
  private @Nullable VerificationMark storedMark;

  private @Nullable Preverification preverification;
  private long partlyReadCheckpoint;
  private StoreRequests.@Nullable Group periodicRequests;
  private long pollNanos;

  SavepointVerifier(JobContext job) {
    this.job = job;
    fullReads = new FullReads(job);

    marks = new VerificationMarks(job.createRetryingObjects(), job.leader().platform().scheduler());
    pollNanos = job.leader().getNanos();
  }

  /** Starts the periodic pass of a running job with a large state, if it is due. */
  void handleTick() {
    if (!latestStep.isDone() || job.leader().getMillisSince(pollNanos) < POLL_PERIOD.toMillis())
      return;
    pollNanos = job.leader().getNanos();
    Optional<CheckpointManifest> saved =
        job.manifests().findManifest(job.getRecord().checkpoints().saved()).filter(this::isLarge);
    if (saved.isEmpty()) return;
    VerificationMark mark = storedMark;
    CompletableFuture<?> step;
    if (mark == null) step = queueStep(this::loadMark);
    else if (isRereadDue(mark, saved.get())) step = queueStep(() -> runPeriodicPass(mark));
    else return;
    var _ = logFailure("verify its state", step);
  }

  private boolean isRereadDue(VerificationMark mark, CheckpointManifest saved) {
    return Math.abs(getEpochMillis() - mark.rereadEpochMillis()) >= REREAD_PERIOD.toMillis()
        || countStateBytes(saved) - mark.stateByteCount()
            > MAX_UNVERIFIED_BYTES_PER_WORKER * job.getRecord().workerCount();
  }

  private CompletableFuture<Result> runPeriodicPass(VerificationMark mark) {
    StoreRequests.Group requests = createRequests(StoreRequests.Priority.BACKGROUND);
    periodicRequests = requests;
    int rereadIndex = (int) (mark.rereadCount() % TableSelection.REREAD_PART_COUNT);
    CheckpointRef checkpoint = job.getRecord().checkpoints().getSavepointCandidate();
    return callRetaining(
        checkpoint,
        () ->
            fullReads
                .readManifest(checkpoint)
                .thenCompose(
                    manifest ->
                        new VerificationPass(
                                job, requests, manifest, checkpoint.manifestObject(), mark)
                            .checkAllTables(rereadIndex))
                .thenApply(
                    result -> {
                      storeMark(result.mark().countReread(getEpochMillis()));
                      return reportLosses(result);
                    }));
  }

  /** Has the next pass read {@code names}, which were found missing or damaged. */
  void recordDamage(Collection<String> names) {
    if (names.isEmpty()) return;
    List<VerificationMark.Exclusion> exclusions =
        List.of(VerificationMark.Exclusion.forObjects(KeyGroups.getRange(0, 1), names));
    preverification = null;
    Consumer<VerificationMark> update =
        mark -> {
          if (!mark.equals(VerificationMark.NONE)) storeMark(mark.addExclusions(exclusions));
        };
    var _ = logFailure("record a damaged object", queueStep(() -> loadMark().thenAccept(update)));
  }

  /**
   * Passes the cause for each lost object of {@code checkpoint}, which must be the latest saved one
   * or a savepoint, to {@code lossHandler}. The collector retains the checkpoint until the
   * handler's future completes.
   */
  <T> CompletableFuture<T> verifyCheckpoint(
      CheckpointRef checkpoint,
      Function<SortedMap<String, String>, CompletableFuture<T>> lossHandler) {
    return job.retained()
        .retainForCopy(
            new PendingCopy(checkpoint, /* backupTarget= */ null),
            () ->
                queueFullRead(checkpoint)
                    .thenCompose(result -> lossHandler.apply(result.losses())));
  }

  /** Concurrent requests take turns, so that they do not multiply the load on the store. */
  private CompletableFuture<Result> queueFullRead(CheckpointRef checkpoint) {
    CompletableFuture<?> previous = latestFullRead.exceptionally(_ -> null);
    CompletableFuture<Result> result =
        callRetaining(
            checkpoint,
            () ->
                previous.thenCompose(
                    _ ->
                        readAllTables(
                            checkpoint, createRequests(StoreRequests.Priority.FOREGROUND))));
    latestFullRead = result;
    return result;
  }

  CompletableFuture<Result> readAllTables(CheckpointRef checkpoint, StoreRequests.Group requests) {
    return callRetaining(checkpoint, () -> fullReads.readAllTables(checkpoint, requests))
        .thenApply(
            result -> {
              recordDamage(result.losses().keySet());
              return reportLosses(result);
            });
  }

  /**
   * Returns the causes of the losses in {@code restorePoint}, which the record does not have yet.
   */
  CompletableFuture<Collection<String>> verifyRestorePoint(
      CheckpointRef restorePoint, StoreRequests.Group requests) {
    return fullReads
        .readAllTables(restorePoint, requests)
        .thenApply(result -> result.losses().values());
  }

  Optional<String> findProgress() {
    return fullReads.findProgress();
  }

  /**
   * Precedes a savepoint after which the job pauses, so that {@link #verifyLastCheckpoint} reads
   * only the newest tables and lists nothing. It never fails, because that does all that is left.
   */
  CompletableFuture<Void> preverifyTables() {
    preverification = null;
    long startNanos = job.leader().getNanos();
    CheckpointRef checkpoint = job.getRecord().checkpoints().getSavepointCandidate();
    return (isStopping()
            ? queueFullRead(checkpoint)
            : callRetaining(checkpoint, () -> checkAllTables(checkpoint)))
        .thenCompose(
            result ->
                repeatPass(result.mark(), startNanos, Long.MAX_VALUE)
                    .thenAccept(
                        mark ->
                            preverification =
                                new Preverification(
                                    mark, result.isFullRead(), job.leader().getNanos())))
        .exceptionally(_ -> null);
  }

  private boolean isStopping() {
    return job.getRecord().spec().isPending(JobSpec.Action.STOP);
  }

  /** {@code startNanos} is the start of the pass that has given {@code mark}. */
  private CompletableFuture<VerificationMark> repeatPass(
      VerificationMark mark, long startNanos, long previousMillis) {
    long millis = job.leader().getMillisSince(startNanos);
    if (millis <= LONG_PASS_MILLIS || millis >= previousMillis / 4 * 3)
      return CompletableFuture.completedFuture(mark);
    long nextStartNanos = job.leader().getNanos();
    CheckpointRef checkpoint = job.getRecord().checkpoints().getSavepointCandidate();
    return callRetaining(
            checkpoint,
            () ->
                fullReads
                    .readManifest(checkpoint)
                    .thenCompose(
                        manifest ->
                            createPass(manifest, checkpoint.manifestObject(), mark)
                                .readNewTables()))
        .thenApply(this::reportLosses)
        .thenCompose(result -> repeatPass(result.mark(), nextStartNanos, millis));
  }

  /** Returns the cause for each lost object of {@code manifest}, which is not stored yet. */
  CompletableFuture<SortedMap<String, String>> verifyLastCheckpoint(CheckpointManifest manifest) {
    String name =
        ObjectNames.createName(manifest.checkpoint(), job.getRecord().epoch(), "manifest");
    Preverification previous = preverification;
    preverification = null;
    StoreRequests.Group requests = createRequests(StoreRequests.Priority.URGENT);
    boolean isPreverified =
        previous != null
            && (previous.isFullRead() || !isStopping())
            && job.leader().getMillisSince(previous.endNanos())
                < PREVERIFICATION_TIMEOUT.toMillis();
    CompletableFuture<Result> pass;
    if (previous != null && isPreverified)
      pass = new VerificationPass(job, requests, manifest, name, previous.mark()).readNewTables();
    else if (isStopping())
      pass =
          fullReads.readAllTables(
              manifest, name, createRequests(StoreRequests.Priority.FOREGROUND));
    else pass = queueStep(() -> checkAllTables(manifest, name));
    boolean followsFullRead = previous != null && isPreverified && previous.isFullRead();
    return pass.thenApply(
        result -> {
          if (!followsFullRead && !result.isFullRead())
            partlyReadCheckpoint = manifest.checkpoint();
          return result.losses();
        });
  }

  /** Returns whether {@link #verifyLastCheckpoint} has relied on the reads of earlier commands. */
  boolean isPartlyRead(long checkpoint) {
    return checkpoint == partlyReadCheckpoint;
  }

  private CompletableFuture<Result> checkAllTables(CheckpointRef checkpoint) {
    return queueStep(
        () ->
            fullReads
                .readManifest(checkpoint)
                .thenCompose(
                    manifest ->
                        checkAllTables(manifest, checkpoint.manifestObject())
                            .thenApply(
                                result -> {
                                  if (isLarge(manifest)) storeMark(result.mark());
                                  return reportLosses(result);
                                })));
  }

  /** A small state is read in full, which costs less than a mark and a listing. */
  private CompletableFuture<Result> checkAllTables(CheckpointManifest manifest, String name) {
    return isLarge(manifest)
        ? loadMark().thenCompose(mark -> createPass(manifest, name, mark).checkAllTables(-1))
        : createPass(manifest, name, VerificationMark.NONE).readNewTables();
  }

  private VerificationPass createPass(
      CheckpointManifest manifest, String name, VerificationMark mark) {
    return new VerificationPass(
        job, createRequests(StoreRequests.Priority.FOREGROUND), manifest, name, mark);
  }

  private StoreRequests.Group createRequests(StoreRequests.Priority priority) {
    return job.leader().storeRequests().createGroup(priority);
  }

  /** Runs the steps that use {@link #storedMark} one at a time. */
  private <T> CompletableFuture<T> queueStep(Supplier<CompletableFuture<T>> step) {
    if (periodicRequests != null) periodicRequests.moveToForeground();
    CompletableFuture<T> result = latestStep.exceptionally(_ -> null).thenCompose(_ -> step.get());
    latestStep = result;
    return result;
  }

  private <T> CompletableFuture<T> callRetaining(
      CheckpointRef checkpoint, Supplier<CompletableFuture<T>> action) {
    return job.retained().retainForRead(checkpoint, action);
  }

  private CompletableFuture<VerificationMark> loadMark() {
    return storedMark != null
        ? CompletableFuture.completedFuture(storedMark)
        : job.callSnapshotStore(marks::loadMark).thenApply(mark -> storedMark = mark);
  }

  /** Nothing waits for the write, because a full store must not prevent a savepoint. */
  private void storeMark(VerificationMark mark) {
    storedMark = mark;
    Callable<Boolean> write =
        () -> {
          marks.storeMark(mark);
          return true;
        };
    latestWrite =
        logFailure(
            "record a verification", latestWrite.thenCompose(_ -> job.callSnapshotStore(write)));
  }

  private long getEpochMillis() {
    return job.leader().platform().scheduler().getEpochMillis();
  }

  private Result reportLosses(Result result) {
    job.reportSuspects(result.losses().keySet());
    return result;
  }

  /** Returns a future that completes normally after {@code step}. */
  private CompletableFuture<?> logFailure(String action, CompletableFuture<?> step) {
    return step.handle(
        (_, failure) -> {
          if (failure != null)
            LOG.warn("Job {} cannot {}: {}", job.getRecord().name(), action, failure.getMessage());
          return true;
        });
  }

  private boolean isLarge(CheckpointManifest manifest) {
    return countStateBytes(manifest) > job.leader().settings().maxRereadBytes();
  }

  private static long countStateBytes(CheckpointManifest manifest) {
    return manifest.streamHandles().mapToLong(StateHandle::stateByteCount).sum();
  }
}
