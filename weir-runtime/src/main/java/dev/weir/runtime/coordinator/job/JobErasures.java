package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.coordinator.context.JobContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
      JobContext job, long checkpoint, List<BackupRequest> requestedBackups) {
    JobRecord record = job.getRecord();
    CompletableFuture<ErasureResult> result = new CompletableFuture<>();
    job.leader()
        .loop()
        .runBlocking(
            () -> listCopies(record, checkpoint, requestedBackups),
            result::complete,
            result::completeExceptionally);
    return result;
  }

  /** Blocks. */
  private static ErasureResult listCopies(
      JobRecord record, long checkpoint, List<BackupRequest> requestedBackups) {
    SavepointSchedule schedule = record.scheduled().schedule();
    List<BackupRequest> requests = new ArrayList<>(requestedBackups);
    if (schedule != null && schedule.backup() != null) requests.add(schedule.backup());
    List<BackupTarget> targets =
        requests.stream()
            .map(request -> new BackupTarget(request.location(), request.name()))
            .distinct()
            .toList();
    List<ErasureResult.Backup> backups = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (BackupTarget target : targets) {
      try {
        for (long backup : target.listCheckpoints().headSet(checkpoint, false))
          backups.add(new ErasureResult.Backup(target.location(), target.name(), backup));
      } catch (IOException | RuntimeException failure) {
        warnings.add(
            "Cannot list the backups in %s: %s".formatted(target.location(), failure.getMessage()));
      }
    }
    return new ErasureResult(
        checkpoint,
        record.checkpoints().savepoints().stream()
            .map(CheckpointRef::checkpoint)
            .filter(savepoint -> savepoint < checkpoint)
            .toList(),
        record.shares().stream()
            .filter(share -> share.savepoint().checkpoint() < checkpoint)
            .map(JobRecord.Share::jobName)
            .distinct()
            .toList(),
        backups,
        warnings);
  }
}
