package dev.weir.runtime.control;

import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.checkpoint.ScheduledSavepoints;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a coordinator. Thread-safe. A future fails with {@link RequestException}.
 *
 * <p>A submission, upgrade, rescale, stop, cancel, deletion or erasure is a <em>command</em>: it
 * replaces the job's spec, and raises its generation. A repetition with the same {@link
 * RequestTag#id} has the outcome of the first attempt, and a command with an outdated generation is
 * refused.
 */
public interface ClusterControl {
  /** Returns the cluster's status on the leader; on a standby, only the coordinators. */
  CompletableFuture<ClusterStatus> getStatus();

  /**
   * Completes when a worker has checked the job against its state, input and output, and the job is
   * durably recorded. A refusal changes nothing.
   */
  CompletableFuture<Void> submitJob(JobSubmission submission, RequestTag tag);

  default CompletableFuture<Void> submitJob(JobSubmission submission) {
    return submitJob(submission, RequestTag.NONE);
  }

  /**
   * Continues a running job from a new savepoint with another definition or other settings, after
   * the checks of a resume. After a refusal, the job continues unchanged.
   */
  CompletableFuture<Void> upgradeJob(JobSubmission submission, RequestTag tag);

  default CompletableFuture<Void> upgradeJob(JobSubmission submission) {
    return upgradeJob(submission, RequestTag.NONE);
  }

  /** Returns the generation of each job's spec by name. That of any other name is 0. */
  CompletableFuture<Map<String, Long>> getGenerations();

  /** Returns the job's current definition and settings, from which a resume request is made. */
  CompletableFuture<JobSubmission> getSubmission(String jobName);

  /** Takes a checkpoint, keeps it until it is deleted, and returns its number. */
  default CompletableFuture<Long> createSavepoint(String jobName) {
    return createSavepoint(jobName, null);
  }

  /**
   * With an {@code ownerId}, the caller needs the savepoint only until {@link #releaseSavepoints}.
   */
  CompletableFuture<Long> createSavepoint(String jobName, @Nullable String ownerId);

  /** Deletes the savepoints of {@code ownerId}, except those that another request was given too. */
  CompletableFuture<Void> releaseSavepoints(String jobName, String ownerId);

  CompletableFuture<Void> deleteSavepoint(String jobName, long checkpoint);

  /** Replaces the job's schedule, or ends it if {@code schedule} is null. */
  CompletableFuture<Void> setSchedule(String jobName, @Nullable SavepointSchedule schedule);

  CompletableFuture<ScheduledSavepoints> getSchedule(String jobName);

  /** Completes when another store has all that a new cluster needs to continue the job. */
  CompletableFuture<BackupResult> createBackup(String jobName, BackupRequest request);

  /** Takes a savepoint, publishes it, stops the job and returns the savepoint's number. */
  CompletableFuture<Long> stopJob(String jobName, RequestTag tag);

  default CompletableFuture<Long> stopJob(String jobName) {
    return stopJob(jobName, RequestTag.NONE);
  }

  /** Stops the job at once. It can be resumed from its latest saved checkpoint. */
  CompletableFuture<Void> cancelJob(String jobName, RequestTag tag);

  default CompletableFuture<Void> cancelJob(String jobName) {
    return cancelJob(jobName, RequestTag.NONE);
  }

  /** Deletes a job that has ended, and those of its objects that no other job references. */
  CompletableFuture<Void> deleteJob(String jobName, RequestTag tag);

  /** Completes when a checkpoint is saved whose barrier has erased the key. */
  CompletableFuture<ErasureResult> eraseKey(String jobName, ErasureRequest request, RequestTag tag);

  /** Takes a checkpoint and restarts from it with another parallelism. */
  CompletableFuture<Void> rescaleJob(String jobName, int parallelism, RequestTag tag);

  default CompletableFuture<Void> rescaleJob(String jobName, int parallelism) {
    return rescaleJob(jobName, parallelism, RequestTag.NONE);
  }

  /** Moves all tasks off a worker at the next checkpoint, and completes when it has none. */
  CompletableFuture<Void> drainWorker(String workerName);

  /** Returns the latest saved checkpoint, for inspection. */
  CompletableFuture<CheckpointLocation> locateLatestCheckpoint(String jobName);

  /** Returns the workers that answer the job's reads. They redirect a read that is misrouted. */
  CompletableFuture<ReadRoutes> getReadRoutes(String jobName);
}
