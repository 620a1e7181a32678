package dev.weir.runtime.control;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a coordinator. Thread-safe. A future fails with {@link RequestException}.
 *
 * <p>A request whose {@code requestId} the job has already accepted succeeds, and changes nothing.
 * A stop or cancel durably records the ids of the submissions and upgrades that it withdraws, and
 * their repetitions are refused. Its {@code queuedRequestIds} are those of the earlier requests
 * that the caller has received, but not passed on yet.
 */
public interface ClusterControl {
  /** Returns the cluster's status on the leader; on a standby, only the coordinators. */
  CompletableFuture<ClusterStatus> getStatus();

  /**
   * Completes when a worker has checked the job against its state, input and output, and the job is
   * durably recorded. A refusal changes nothing.
   */
  CompletableFuture<Void> submitJob(JobSubmission submission, @Nullable String requestId);

  default CompletableFuture<Void> submitJob(JobSubmission submission) {
    return submitJob(submission, null);
  }

  /**
   * Continues a running job from a new savepoint with another definition or other settings, after
   * the checks of a resume. After a refusal, the job continues unchanged.
   */
  CompletableFuture<Void> upgradeJob(JobSubmission submission, @Nullable String requestId);

  default CompletableFuture<Void> upgradeJob(JobSubmission submission) {
    return upgradeJob(submission, null);
  }

  /**
   * Returns whether the job exists and has accepted {@code requestId}; for a stop, whether its
   * savepoint is published.
   */
  CompletableFuture<Boolean> hasAcceptedRequest(String jobName, @Nullable String requestId);

  /** Returns the job's current definition and settings, from which a resume request is made. */
  CompletableFuture<JobSubmission> getSubmission(String jobName);

  /** Takes a checkpoint, keeps it until it is deleted, and returns its number. */
  CompletableFuture<Long> createSavepoint(String jobName);

  CompletableFuture<Void> deleteSavepoint(String jobName, long checkpoint);

  /** Takes a savepoint, publishes it, stops the job and returns the savepoint's number. */
  CompletableFuture<Long> stopJob(
      String jobName, List<String> queuedRequestIds, @Nullable String requestId);

  default CompletableFuture<Long> stopJob(String jobName) {
    return stopJob(jobName, List.of(), null);
  }

  /** Stops the job at once. It can be resumed from its latest saved checkpoint. */
  CompletableFuture<Void> cancelJob(
      String jobName, List<String> queuedRequestIds, @Nullable String requestId);

  default CompletableFuture<Void> cancelJob(String jobName) {
    return cancelJob(jobName, List.of(), null);
  }

  /** Takes a checkpoint and restarts from it with another parallelism. */
  CompletableFuture<Void> rescaleJob(String jobName, int parallelism, @Nullable String requestId);

  default CompletableFuture<Void> rescaleJob(String jobName, int parallelism) {
    return rescaleJob(jobName, parallelism, null);
  }

  /** Moves all tasks off a worker at the next checkpoint, and completes when it has none. */
  CompletableFuture<Void> drainWorker(String workerName);

  /** Returns the latest saved checkpoint, for inspection. */
  CompletableFuture<CheckpointLocation> locateLatestCheckpoint(String jobName);
}
