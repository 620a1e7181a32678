package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.job.JobOperations;
import dev.weir.runtime.coordinator.job.PendingSubmission;
import dev.weir.runtime.coordinator.job.RecordLimit;
import dev.weir.runtime.protocol.Command;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a job's savepoint for as long as a <em>fork</em>, a job that started from it, reads its
 * objects. Runs in the leader's event loop.
 *
 * <p>Invariant: the share is durable in the parent's record before the fork's preparation begins.
 * It is removed only when the fork's collector has found no shared name, or when the fork has no
 * state and no submission in this term. Each write is fenced by the term, and a leader claims both
 * records before it adds a share, so an earlier leader can neither remove it nor accept the fork.
 */
final class SavepointShares {
  private final Map<String, JobController> jobsByName;

  /** Has a fork's name once for each of its submissions that are in progress. */
  private final List<String> submittedForkNames = new ArrayList<>();

  /** The parents whose records are being written for a removal. */
  private final Set<String> releasingNames = new HashSet<>();

  /** {@code jobsByName} is a live view of the claimed jobs. */
  SavepointShares(Map<String, JobController> jobsByName) {
    this.jobsByName = jobsByName;
  }

  CompletableFuture<Void> submitFork(
      JobController parent,
      JobController fork,
      PendingSubmission submission,
      Command.Origin origin) {
    JobOperations operations = new JobOperations(fork);
    // A job with state never starts from a savepoint: the submission is a repetition, or refused.
    if (getRecord(fork).configuration() != null) return operations.submitJob(submission, origin);
    JobRecord.Share share =
        new JobRecord.Share(getRecord(fork).name(), origin.manifests().getFirst());
    RecordLimit.checkRequest(getRecord(parent).withShare(share));
    CompletableFuture<Void> written = new CompletableFuture<>();
    submittedForkNames.add(share.jobName());
    parent
        .getContext()
        .store()
        .updateRecord(record -> record.withShare(share), () -> written.complete(null));
    return written
        .thenCompose(
            _ -> {
              if (getRecord(parent).shares().contains(share))
                return new JobOperations(parent)
                    .storeShareMarker(getRecord(fork), share.savepoint())
                    .thenCompose(_ -> operations.submitJob(submission, origin));
              throw new RequestException(
                  RequestException.Reason.NOT_FOUND,
                  "The job %s has no savepoint %d any more"
                      .formatted(getRecord(parent).name(), share.savepoint().checkpoint()));
            })
        .whenComplete((_, _) -> submittedForkNames.remove(share.jobName()));
  }

  void releaseUnusedShares() {
    jobsByName.forEach(
        (name, parent) -> {
          for (JobRecord.Share share : getRecord(parent).shares()) {
            if (!isUnused(share) || !releasingNames.add(name)) continue;
            parent
                .getContext()
                .store()
                .updateRecord(
                    record -> record.withoutShares(share.jobName()),
                    () -> releasingNames.remove(name));
          }
        });
  }

  private boolean isUnused(JobRecord.Share share) {
    JobController fork = jobsByName.get(share.jobName());
    if (fork == null || submittedForkNames.contains(share.jobName())) return false;
    return getRecord(fork).configuration() == null
        ? fork.getPreparation().isEmpty() && !fork.getContext().store().hasPendingChanges()
        : fork.getCollector().isIndependent();
  }

  private static JobRecord getRecord(JobController job) {
    return job.getContext().getRecord();
  }
}
