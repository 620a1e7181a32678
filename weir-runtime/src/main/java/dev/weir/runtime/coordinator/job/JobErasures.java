package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.RetainedCheckpoints.PendingCopy;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Lists what an erasure has left of a key. */
public final class JobErasures {
  static final String NOT_RUNNING_MESSAGE =
      "The job is not running, so the key was not erased. Resume the job, and repeat the command.";

  static final String CANCELLED_MESSAGE =
      "The job was cancelled, and its last checkpoint may or may not have erased the key. Resume the job, and repeat the command.";

  private JobErasures() {}

  /** Describes the erasure that {@code checkpoint} has saved. Runs in the leader's event loop. */
  public static CompletableFuture<ErasureResult> describeErasure(
      JobContext job,
      List<JobRecord> allJobs,
      long checkpoint,
      List<BackupRequest> requestedBackups) {
    JobRecord record = job.getRecord();
    // A copy that completes from now on is in this list, and any earlier one in its target.
    List<PendingCopy> pendingCopies = job.retained().listPendingCopies();
    CompletableFuture<ErasureResult> result = new CompletableFuture<>();
    job.leader()
        .loop()
        .runBlocking(
            () -> listCopies(record, allJobs, pendingCopies, checkpoint, requestedBackups),
            result::complete,
            result::completeExceptionally);
    return result;
  }

  /** Blocks. */
  private static ErasureResult listCopies(
      JobRecord record,
      List<JobRecord> allJobs,
      List<PendingCopy> pendingCopies,
      long checkpoint,
      List<BackupRequest> requestedBackups) {
    SavepointSchedule schedule = record.scheduled().schedule();
    List<BackupRequest> requests = new ArrayList<>(requestedBackups);
    if (schedule != null && schedule.backup() != null) requests.add(schedule.backup());
    List<String> warnings = new ArrayList<>();
    Set<BackupTarget> targets = findTargets(record, requests, warnings);
    Set<ErasureResult.Backup> backups = new LinkedHashSet<>();
    for (BackupTarget target : targets) {
      try {
        for (long backup : target.listCheckpointsExcept(record.id(), checkpoint))
          backups.add(new ErasureResult.Backup(target.location(), target.name(), backup));
      } catch (IOException | RuntimeException failure) {
        warnings.add(
            "Cannot list the backups in %s: %s".formatted(target.location(), failure.getMessage()));
      }
    }
    SortedSet<Long> savepoints = new TreeSet<>();
    record.checkpoints().savepoints().forEach(savepoint -> savepoints.add(savepoint.checkpoint()));
    for (PendingCopy copy : pendingCopies) {
      BackupTarget target = copy.backupTarget();
      long number = copy.checkpoint().checkpoint();
      if (target == null) savepoints.add(number);
      else if (number < checkpoint)
        backups.add(new ErasureResult.Backup(target.location(), target.name(), number));
    }
    return new ErasureResult(
        checkpoint,
        List.copyOf(savepoints.headSet(checkpoint)),
        List.copyOf(listDescendants(record, checkpoint, allJobs)),
        List.copyOf(backups),
        warnings);
  }

  /**
   * Adds the job's other names in the requested stores, and warns of any further target. Blocks.
   */
  private static Set<BackupTarget> findTargets(
      JobRecord record, List<BackupRequest> requests, List<String> warnings) {
    Set<BackupTarget> targets = new LinkedHashSet<>();
    requests.forEach(request -> targets.add(new BackupTarget(request.location(), request.name())));
    Set<String> unlistedIds = new HashSet<>(record.savepointLog().backupTargetIds());
    for (BackupTarget target : targets) {
      unlistedIds.remove(target.computeId());
      unlistedIds.remove(target.computeLocationId());
    }
    for (BackupTarget target : List.copyOf(targets)) {
      if (unlistedIds.isEmpty() && !lacksOrigin(record, targets)) break;
      try {
        for (BackupTarget sibling : target.listTargetsOfStore()) {
          if (unlistedIds.remove(sibling.computeId()) || isOrigin(record, sibling))
            targets.add(sibling);
        }
      } catch (IOException | RuntimeException _) {
        // The ids remain, for the warning below.
      }
    }
    if (lacksOrigin(record, targets))
      warnings.add(
          "The job was restored from a backup that is not listed here. Unless it is deleted, it has the key; pass the snapshot store as --backups.");
    if (!unlistedIds.isEmpty())
      warnings.add(
          "The job has had backups that are not listed here. Unless they are deleted, they have the key; --backups lists those of a store.");
    return targets;
  }

  private static boolean lacksOrigin(JobRecord record, Set<BackupTarget> targets) {
    return record.origin() != null
        && record.origin().jobId().startsWith(SavepointOrigin.BACKUP_ID_PREFIX)
        && targets.stream().noneMatch(target -> isOrigin(record, target));
  }

  private static boolean isOrigin(JobRecord record, BackupTarget target) {
    return record.origin() != null
        && record.origin().jobId().equals(SavepointOrigin.BACKUP_ID_PREFIX + target.name());
  }

  /** Returns the jobs whose state derives from that of {@code root} before {@code checkpoint}. */
  private static SortedSet<String> listDescendants(
      JobRecord root, long checkpoint, List<JobRecord> allJobs) {
    SortedSet<String> names = new TreeSet<>();
    Set<String> visitedIds = new HashSet<>(Set.of(root.id()));
    Deque<JobRecord> parents = new ArrayDeque<>(List.of(root));
    while (!parents.isEmpty()) {
      JobRecord parent = parents.remove();
      long endCheckpoint = parent.id().equals(root.id()) ? checkpoint : Long.MAX_VALUE;
      for (JobRecord.Share share : parent.shares()) {
        if (share.savepoint().checkpoint() < endCheckpoint
            && allJobs.stream()
                .noneMatch(job -> job.name().equals(share.jobName()) && job.isDeleted()))
          names.add(share.jobName());
      }
      for (JobRecord job : allJobs) {
        if (!descendsFrom(job, parent.id(), endCheckpoint) || !visitedIds.add(job.id())) continue;
        names.add(job.name());
        parents.add(job);
      }
    }
    return names;
  }

  private static boolean descendsFrom(JobRecord job, String ancestorId, long endCheckpoint) {
    return job.origin() != null
        && job.origin()
            .streamLineage()
            .anyMatch(
                ancestor ->
                    ancestor.jobId().equals(ancestorId) && ancestor.checkpoint() < endCheckpoint);
  }
}
