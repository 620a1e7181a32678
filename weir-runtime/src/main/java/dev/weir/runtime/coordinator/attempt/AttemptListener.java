package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.protocol.Failure;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** The job's side of an attempt. */
public interface AttemptListener {
  /**
   * Returns the record that saves a checkpoint, given one that already lists it. It may add a
   * savepoint or end the job.
   */
  JobRecord completeSave(
      JobRecord saved, CheckpointManifest manifest, Optional<String> haltMessage);

  /** Returns whether the attempt only publishes saved checkpoints, and starts no task. */
  boolean isHaltPending();

  /** Returns whether {@code checkpoint}, which is triggered, becomes a savepoint by its save. */
  boolean isSavepoint(long checkpoint);

  /** Gives the cause for each missing or damaged object of that savepoint's state. */
  CompletableFuture<SortedMap<String, String>> verifySavepoint(CheckpointManifest manifest);

  /**
   * Returns whether no checkpoint has been saved since an operator submitted or resumed the job.
   */
  boolean isSubmissionUnsaved();

  /** Returns whether a planned change will follow {@code checkpoint}, which is being triggered. */
  boolean isLastCheckpoint(long checkpoint);

  /** Returns whether a planned change follows the publication of the latest checkpoint. */
  boolean isLastCheckpointSaved();

  /** The checkpoint is durably saved. The attempt may have ended meanwhile. */
  void handleSaved(SavedChanges saved, CheckpointManifest manifest);

  /** A sink's publication is durably recorded. The attempt may have ended meanwhile. */
  void handlePublished();

  /**
   * Returns the sinks that must publish the saved checkpoint before a pending upgrade changes them.
   */
  List<String> listAwaitedSinks();

  /** Returns whether a savepoint, backup or fork waits for rows that {@code sink} lacks. */
  boolean awaitsPublication(String sink);

  void handleFailure(Failure failure);

  /** The heap of {@code worker} is too small for the job's parameters. */
  void handleHeapExcess(WorkerSession worker, String message);

  /** A worker has reported a failure after the restore, and it names no damaged object. */
  void handleTaskFailure(Failure failure);

  /**
   * The output keeps refusing the job's current epoch, and is not ahead of the job. The metadata
   * store has then lost a later epoch that had opened the output, as in a restore from a backup.
   */
  void handleRefusedEpoch(Failure failure);

  void handleBrokenLink(WorkerSession reporter, WorkerSession peer, String cause);

  void handleNewPartition();
}
