package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.collection.ShareMarkers;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.JobContext;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Creates and deletes a job's savepoints. They leave the spec as it is, so they need no generation.
 * Runs in the leader's event loop. A refusal is a {@link RequestException}.
 */
public final class JobSavepoints {
  private static final int MAX_SAVEPOINT_COUNT = 100;

  /** Allows one checkpoint to store lost roots again, one to store tables, and false reports. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final JobController controller;
  private final JobContext job;
  private final String jobId;
  private final SavepointOwner owner;

  public JobSavepoints(JobController controller) {
    this(controller, new SavepointOwner.Operator());
  }

  public JobSavepoints(JobController controller, SavepointOwner owner) {
    this.owner = owner;
    this.controller = controller;
    job = controller.getContext();
    jobId = job.getRecord().id();
  }

  /** A job that is not running keeps its latest saved checkpoint. */
  public CompletableFuture<Long> createSavepoint() {
    checkLimits(job.getRecord());
    return controller.isActive()
        ? takeSavepoint(1)
        : keepLatestCheckpoint((record, _) -> checkLimits(record));
  }

  /** Keeps a new checkpoint once it is verified. After a loss, the next one has the repairs. */
  private CompletableFuture<Long> takeSavepoint(int attemptCount) {
    return controller
        .getPublicationWaits()
        .awaitNewCheckpoint()
        .thenCompose(
            _ -> {
              CheckpointRef savepoint = job.getRecord().checkpoints().getSavepointCandidate();
              return controller
                  .getVerifier()
                  .verifyCheckpoint(
                      savepoint,
                      losses ->
                          !losses.isEmpty()
                                  && controller.isActive()
                                  && attemptCount < MAX_ATTEMPT_COUNT
                              ? takeSavepoint(attemptCount + 1)
                              : addSavepoint(
                                  savepoint, losses, (record, _) -> checkLimits(record)));
            });
  }

  /**
   * Verifies and keeps the checkpoint of a job that is not running. {@code transition} gets the
   * record and the savepoint's number, and is applied in the same write.
   */
  CompletableFuture<Long> keepLatestCheckpoint(BiFunction<JobRecord, Long, JobRecord> transition) {
    checkEndedJob(job.getRecord());
    CheckpointRef savepoint = job.getRecord().checkpoints().getSavepointCandidate();
    return controller
        .getVerifier()
        .verifyCheckpoint(savepoint, losses -> addSavepoint(savepoint, losses, transition));
  }

  static void checkEndedJob(JobRecord record) {
    if (record.spec().isPending(JobSpec.Action.SUBMIT)
        || !record.checkpoints().unpublished().isEmpty())
      throw createRefusal(
          "The job has unpublished output or is starting; let it run before taking a savepoint");
  }

  private CompletableFuture<Long> addSavepoint(
      CheckpointRef savepoint,
      SortedMap<String, String> losses,
      BiFunction<JobRecord, Long, JobRecord> transition) {
    if (!losses.isEmpty())
      throw createRefusal("Cannot use the snapshot store: " + losses.firstEntry().getValue());
    return controller
        .getPublicationWaits()
        .awaitPublication(savepoint.checkpoint())
        .thenCompose(
            _ ->
                job.store()
                    .updateRecord(
                        record ->
                            owner.addSavepoint(
                                transition
                                    .apply(
                                        JobCommands.checkNotDeleted(record, jobId),
                                        savepoint.checkpoint())
                                    .withSavepointLog(
                                        record
                                            .savepointLog()
                                            .withoutUnconfirmed(savepoint.checkpoint())),
                                savepoint)))
        .thenApply(_ -> savepoint.checkpoint());
  }

  private static JobRecord checkLimits(JobRecord record) {
    if (record.checkpoints().savepoints().size() >= MAX_SAVEPOINT_COUNT) {
      throw createRefusal(
          "The job has %d savepoints, which is the limit; delete one first"
              .formatted(MAX_SAVEPOINT_COUNT));
    }
    RecordLimit.checkRequest(record);
    return record;
  }

  /** Deletes the savepoint, unless the owner is not an operator and another owner remains. */
  public CompletableFuture<Void> releaseSavepoint(long checkpoint) {
    return markUnknownForks(List.of(findSavepoint(checkpoint)))
        .thenCompose(
            _ ->
                job.store()
                    .updateRecord(
                        record ->
                            owner.releaseSavepoint(
                                JobCommands.checkNotDeleted(record, jobId), checkpoint)));
  }

  /** Precedes the removal of {@code savepoints} from the record. */
  CompletableFuture<Boolean> markUnknownForks(List<CheckpointRef> savepoints) {
    ShareMarkers markers = new ShareMarkers(job.leader().platform(), job.getRecord().id());
    return job.callSnapshotStore(
        () -> {
          for (CheckpointRef savepoint : savepoints) markers.markUnknownForks(savepoint);
          return true;
        });
  }

  public CheckpointRef findSavepoint(long checkpoint) {
    JobRecord record = job.getRecord();
    return record
        .checkpoints()
        .findSavepoint(checkpoint)
        .orElseThrow(
            () ->
                new RequestException(
                    RequestException.Reason.NOT_FOUND,
                    "The job %s has no savepoint %d".formatted(record.name(), checkpoint)));
  }
}
