package dev.weir.runtime.coordinator;

import dev.weir.runtime.backup.BackupSet;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.StartPoint;
import dev.weir.runtime.collection.ShareMarkers;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.job.JobSavepoints;
import dev.weir.runtime.coordinator.job.RecordLimit;
import dev.weir.runtime.coordinator.job.StoredCheckpoints;
import dev.weir.state.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the checkpoint from which a <em>fork</em>, a job with an origin, starts, and keeps a shared
 * savepoint for as long as the fork reads its objects. Runs in the leader's event loop.
 *
 * <p>Invariant: the share is durable in the parent's record before the fork's spec is written. It
 * is removed only when the fork's collector has found no shared name, or when the fork has no state
 * and no submission. Each write is fenced by the term, and a leader claims both records before it
 * adds a share, so an earlier leader can neither remove it nor accept the fork.
 */
final class StartPoints {
  private final LeaderContext context;
  private final JobRegistry jobs;

  /** The parents whose records are being written for a removal. */
  private final Set<String> releasingNames = new HashSet<>();

  StartPoints(LeaderContext context, JobRegistry jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  /** The result is empty if the submission has no origin, or if its job has started from it. */
  CompletableFuture<Optional<StartPoint>> resolveOrigin(JobSubmission submission) {
    SavepointOrigin requested = submission.origin();
    if (requested == null || hasStartedFrom(submission.name(), requested))
      return CompletableFuture.completedFuture(Optional.empty());
    return jobs.findJob(requested.jobName())
        .map(parent -> shareSavepoint(parent, submission.name(), requested))
        .orElseGet(() -> findStoredCheckpoint(requested))
        .thenApply(startPoint -> Optional.of(addLineage(startPoint)));
  }

  /** An erasure finds the job by these, also after the jobs between them are deleted. */
  private StartPoint addLineage(StartPoint startPoint) {
    List<String> parentIds =
        startPoint.toOrigin().streamLineage().map(JobRecord.Ancestor::jobId).toList();
    return startPoint.addAncestors(
        jobs.listRecords().stream()
            .filter(record -> parentIds.contains(record.id()))
            .flatMap(record -> Stream.ofNullable(record.origin()))
            .flatMap(JobRecord.Origin::streamLineage));
  }

  /** Reads only the job's record, because the savepoint may have been deleted since. */
  private boolean hasStartedFrom(String jobName, SavepointOrigin requested) {
    String parentId =
        jobs.findJob(requested.jobName())
            .map(job -> getRecord(job).id())
            .orElse(requested.jobName());
    // An import without positions replaces the input, whatever was requested.
    boolean isImport = parentId.startsWith(SavepointOrigin.IMPORT_ID_PREFIX);
    return jobs.findRecord(jobName)
        .map(JobRecord::origin)
        .filter(
            origin ->
                origin.jobId().equals(parentId)
                    && origin.checkpoint() == requested.checkpoint()
                    && (origin.isInputReplaced() == requested.isInputReplaced()
                        || (isImport && origin.isInputReplaced())))
        .isPresent();
  }

  private CompletableFuture<StartPoint> findStoredCheckpoint(SavepointOrigin requested) {
    CompletableFuture<StartPoint> stored = new CompletableFuture<>();
    long epochMillis = context.platform().scheduler().getEpochMillis();
    ObjectStore objects =
        new RetryingObjectStore(context.platform().objects(), context.platform().scheduler());
    context
        .loop()
        .runBlocking(
            () ->
                requested.jobName().startsWith(SavepointOrigin.BACKUP_ID_PREFIX)
                    ? BackupSet.forId(objects, requested.jobName()).findStartPoint(requested)
                    : StoredCheckpoints.findOrigin(objects, requested, epochMillis),
            stored::complete,
            stored::completeExceptionally);
    return stored.thenApply(this::checkOutputEnded);
  }

  /**
   * The check of an old output settles its transactions, which would fence a running job. It also
   * publishes a sink's backlog, of which the job's record would not learn.
   */
  private StartPoint checkOutputEnded(StartPoint startPoint) {
    for (JobController job : jobs.listJobs()) {
      JobRecord record = getRecord(job);
      if (!startPoint.continuesOutput() || !record.id().equals(startPoint.jobId())) continue;
      if (job.needsCode()) {
        throw RequestException.createRefusal(
            "The job %s, which has the id %s, is running, so its output has no end to continue. Stop it first, or add --ignore-old-output to get a copy of its state."
                .formatted(record.name(), record.id()));
      }
      if (record.checkpoints().sinks().size() > 1
          && !record.checkpoints().unpublished().isEmpty()) {
        throw RequestException.createRefusal(
            "The job %s, which has the id %s, has unpublished output, so its sinks may end at different checkpoints. Resume and stop it first, or add --ignore-old-output to get a copy of its state."
                .formatted(record.name(), record.id()));
      }
    }
    return startPoint;
  }

  private CompletableFuture<StartPoint> shareSavepoint(
      JobController parent, String forkName, SavepointOrigin requested) {
    // An earlier attempt's share retains a savepoint that has been deleted since.
    CheckpointRef savepoint =
        getRecord(parent).shares().stream()
            .filter(share -> share.jobName().equals(forkName))
            .map(JobRecord.Share::savepoint)
            .filter(shared -> shared.checkpoint() == requested.checkpoint())
            .findFirst()
            .orElseGet(() -> new JobSavepoints(parent).findSavepoint(requested.checkpoint()));
    StartPoint startPoint =
        new StartPoint(
            getRecord(parent).id(),
            List.of(savepoint),
            requested.isInputReplaced(),
            /* continuesOutput= */ false,
            /* isShared= */ true);
    // The savepoint of an upgrade, or of a stop in progress, may be ahead of a sink.
    CompletableFuture<Void> publication =
        requested.isInputReplaced() || requested.isOldOutputIgnored()
            ? CompletableFuture.completedFuture(null)
            : parent.getPublicationWaits().awaitPublication(savepoint.checkpoint());
    return publication
        .thenCompose(
            _ ->
                parent
                    .getUnconfirmedSavepoints()
                    .confirmSavepoint(savepoint, StoreRequests.Priority.FOREGROUND))
        .thenCompose(_ -> jobs.claimJob(forkName))
        .thenCompose(fork -> addShare(parent.getContext(), getRecord(fork), savepoint))
        .thenApply(_ -> startPoint);
  }

  private CompletableFuture<?> addShare(
      JobContext parent, JobRecord fork, CheckpointRef savepoint) {
    // A job with state never starts from a savepoint: the submission is a repetition, or refused.
    if (fork.configuration() != null || fork.isDeleted())
      return CompletableFuture.completedFuture(null);
    JobRecord.Share share = new JobRecord.Share(fork.name(), savepoint);
    ShareMarkers markers = new ShareMarkers(context.platform(), parent.getRecord().id());
    return parent
        .store()
        .updateRecord(
            record -> {
              JobRecord shared = record.withShare(share);
              RecordLimit.checkRequest(shared);
              if (shared.shares().contains(share)) return shared;
              throw new RequestException(
                  RequestException.Reason.NOT_FOUND,
                  "The job %s has no savepoint %d any more"
                      .formatted(record.name(), savepoint.checkpoint()));
            })
        .thenCompose(_ -> parent.callSnapshotStore(() -> markers.storeMarker(fork, savepoint)));
  }

  /** Refuses the deletion of a savepoint from which a pending spec starts. */
  void checkNotCopied(String jobId, Predicate<StartPoint> isAffected) {
    for (JobRecord record : jobs.listRecords()) {
      JobSpec.Target target = record.spec().target();
      StartPoint startPoint = target == null ? null : target.startPoint();
      if (startPoint != null && startPoint.jobId().equals(jobId) && isAffected.test(startPoint))
        throw RequestException.createRefusal(
            "A new job is copying savepoint " + startPoint.getCheckpoint());
    }
  }

  /** {@code isSubmitted} tells whether a submission of the named job may still be accepted. */
  void releaseUnusedShares(Predicate<String> isSubmitted) {
    for (JobController parent : jobs.listJobs()) {
      String name = getRecord(parent).name();
      for (JobRecord.Share share : getRecord(parent).shares()) {
        if (isSubmitted.test(share.jobName()) || !isUnused(share) || !releasingNames.add(name))
          continue;
        parent
            .getContext()
            .store()
            .updateRecord(
                record -> record.withoutShares(share.jobName()), () -> releasingNames.remove(name));
      }
    }
  }

  private boolean isUnused(JobRecord.Share share) {
    return jobs.findClaimedJob(share.jobName())
        // The savepoints that a deleted fork retains may reference this job's objects.
        .filter(fork -> !getRecord(fork).isDeleted())
        .filter(
            fork -> getRecord(fork).configuration() == null || fork.getCollector().isIndependent())
        .isPresent();
  }

  private static JobRecord getRecord(JobController job) {
    return job.getContext().getRecord();
  }
}
