package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.runtime.backup.BackupTarget;
import dev.weir.runtime.backup.BackupWriter;
import dev.weir.runtime.backup.TableCopy;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.RetainedCheckpoints.PendingCopy;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.state.StateHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a job's backups, one at a time. Nothing of one is in the job's record, so it ends with the
 * term, and a repetition uses what it has copied. Runs in the leader's event loop.
 */
public final class JobBackups {
  private static final Logger LOG = LoggerFactory.getLogger(JobBackups.class);

  private final JobController controller;
  private final JobContext job;
  private CompletableFuture<?> latestBackup = CompletableFuture.completedFuture(null);

  JobBackups(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  public CompletableFuture<BackupResult> createBackup(BackupRequest request) {
    CompletableFuture<BackupResult> result =
        latestBackup.exceptionally(_ -> null).thenCompose(_ -> startBackup(request));
    latestBackup = result;
    return result;
  }

  private CompletableFuture<BackupResult> startBackup(BackupRequest request) {
    JobRecord record = job.getRecord();
    CheckpointRef checkpoint =
        request.savepoint() != null
            ? new JobSavepoints(controller).findSavepoint(request.savepoint())
            : record
                .checkpoints()
                .findLastCheckpoint()
                .orElseThrow(() -> createRefusal("The job has not taken a checkpoint yet"));
    BackupTarget target = new BackupTarget(request.location(), request.name());
    return job.retained()
        .retainForCopy(
            new PendingCopy(checkpoint, target),
            () -> writeBackup(request, target, record, checkpoint));
  }

  private CompletableFuture<BackupResult> writeBackup(
      BackupRequest request, BackupTarget target, JobRecord record, CheckpointRef checkpoint) {
    return callStores(
            () ->
                new BackupWriter(
                    target,
                    record,
                    checkpoint,
                    job.createRetryingObjects(),
                    job.leader().platform().scheduler()))
        .thenCompose(
            writer ->
                callStores(writer::planCopies)
                    .thenCompose(copies -> runCopies(request, record, writer, copies))
                    .whenComplete((_, _) -> closeWriter(writer)));
  }

  /** The fingerprints come first, because the input's retention may end during a long copy. */
  private CompletableFuture<BackupResult> runCopies(
      BackupRequest request, JobRecord record, BackupWriter writer, List<TableCopy> copies) {
    StoreRequests.Group requests =
        job.leader().storeRequests().createGroup(StoreRequests.Priority.BULK);
    CheckpointManifest manifest = writer.getManifest();
    LOG.info(
        "Job {} copies checkpoint {} to {}",
        record.name(),
        manifest.checkpoint(),
        request.location());
    return requests
        .sendRequest(
            id ->
                new Command.PrepareBackup(
                    id,
                    record.id(),
                    Objects.requireNonNull(record.configuration()).definitionObject(),
                    manifest.sources(),
                    new BackupTarget(request.location(), request.name())),
            Report.BackupPrepared.class)
        .thenCompose(
            prepared -> {
              List<CompletableFuture<TableCopy.Result>> results =
                  copies.stream().map(copy -> copyTables(requests, copy)).toList();
              return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                  .thenCompose(
                      _ -> controller.getPublicationWaits().awaitPublication(manifest.checkpoint()))
                  .thenApply(_ -> results.stream().map(CompletableFuture::resultNow).toList())
                  .thenCompose(
                      copied ->
                          callStores(() -> completeBackup(request, writer, copied, prepared)));
            });
  }

  private CompletableFuture<TableCopy.Result> copyTables(
      StoreRequests.Group requests, TableCopy copy) {
    return requests
        .sendRequest(id -> new Command.CopyTables(id, copy), Report.TablesCopied.class)
        .thenApply(
            report -> {
              Map<String, String> losses = report.result().losses();
              if (losses.isEmpty()) return report.result();
              job.reportSuspects(losses.keySet());
              losses.keySet().forEach(controller.getVerifier()::recordDamage);
              RequestException refusal =
                  createRefusal("Cannot take the backup: " + losses.values().iterator().next());
              requests.failRequests(refusal);
              throw refusal;
            });
  }

  /** Blocks. */
  private static BackupResult completeBackup(
      BackupRequest request,
      BackupWriter writer,
      List<TableCopy.Result> copied,
      Report.BackupPrepared prepared)
      throws IOException {
    writer.completeBackup(copied, prepared.fingerprintsBySource());
    List<String> warnings = new ArrayList<>();
    prepared
        .fingerprintsBySource()
        .forEach(
            (source, fingerprints) -> {
              if (fingerprints.contains(""))
                warnings.add(
                    "The position of partition=%d of source %s has no fingerprint, so this backup cannot continue on a mirror of that input."
                        .formatted(fingerprints.indexOf(""), source));
            });
    try {
      writer.deleteOldBackups(request.keptCount());
    } catch (IOException failure) {
      warnings.add("Cannot delete old backups: " + failure.getMessage());
    }
    return new BackupResult(
        request.name(),
        writer.getManifest().checkpoint(),
        writer.getManifest().streamHandles().mapToLong(StateHandle::stateByteCount).sum(),
        copied.stream().mapToLong(TableCopy.Result::copiedByteCount).sum(),
        warnings);
  }

  private void closeWriter(BackupWriter writer) {
    job.leader().platform().scheduler().getBlockingExecutor().execute(writer::close);
  }

  private <T> CompletableFuture<T> callStores(Callable<T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    job.leader()
        .loop()
        .runBlocking(
            action,
            result::complete,
            failure ->
                result.completeExceptionally(
                    failure instanceof RequestException
                        ? failure
                        : RequestException.createFailure(
                            OutageException.isOutage(failure),
                            "Cannot take the backup: " + failure.getMessage())));
    return result;
  }
}
