package dev.weir.runtime.coordinator.job;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.api.Durations;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a job's backups, one at a time for each target. The job's record has only the targets, so a
 * backup ends with the term, and a repetition uses what it has copied. Runs in the leader's event
 * loop.
 */
public final class JobBackups {
  private static final Logger LOG = LoggerFactory.getLogger(JobBackups.class);

  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  /** Above the delay after which another worker repeats a part. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofMinutes(5);

  /** A request that has no answer yet, whether it runs or is queued. */
  private record PendingRequest(BackupTarget target, CompletableFuture<BackupResult> answer) {}

  /** One backup in progress. */
  private final class Run {
    final BackupRequest request;
    final boolean needsInput;
    int partCount;
    int donePartCount;
    boolean awaitsSinks;
    long progressNanos = job.leader().getNanos();

    Run(BackupRequest request, boolean needsInput) {
      this.request = request;
      this.needsInput = needsInput;
    }

    <T> CompletableFuture<T> countProgress(CompletableFuture<T> step) {
      return step.whenComplete((_, _) -> progressNanos = job.leader().getNanos());
    }
  }

  private final JobController controller;
  private final JobContext job;
  private final Map<String, CompletableFuture<?>> latestBackupsByTargetId = new HashMap<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<PendingRequest> pendingRequests = new ArrayList<>();

  JobBackups(JobController controller) {
    this.controller = controller;
    job = controller.getContext();
  }

  public CompletableFuture<BackupResult> createBackup(BackupRequest request) {
    return queueBackup(request, /* needsInput= */ false);
  }

  /** Fails while the input cannot be read, because nobody would see the warning. */
  CompletableFuture<BackupResult> createScheduledBackup(BackupRequest request) {
    return queueBackup(request, /* needsInput= */ true);
  }

  private CompletableFuture<BackupResult> queueBackup(BackupRequest request, boolean needsInput) {
    BackupTarget target = new BackupTarget(request.location(), request.name());
    String targetId = target.computeId();
    CompletableFuture<BackupResult> answer = new CompletableFuture<>();
    pendingRequests.add(new PendingRequest(target, answer));
    CompletableFuture<BackupResult> result =
        latestBackupsByTargetId
            .getOrDefault(targetId, CompletableFuture.allOf())
            .exceptionally(_ -> null)
            .thenCompose(_ -> answer.isDone() ? answer : startBackup(request, needsInput));
    latestBackupsByTargetId.put(targetId, result);
    var _ =
        result.whenComplete(
            (backup, failure) -> {
              latestBackupsByTargetId.remove(targetId, result);
              if (failure == null) answer.complete(backup);
              else answer.completeExceptionally(failure);
            });
    return answer;
  }

  /**
   * A call that hangs cannot be aborted, so its backup continues, and keeps later ones from its
   * target.
   */
  void handleTick() {
    pendingRequests.removeIf(request -> request.answer().isDone());
    for (Run run : List.copyOf(runs)) {
      if (run.awaitsSinks
          || job.leader().getMillisSince(run.progressNanos) < REFUSAL_TIMEOUT.toMillis()) continue;
      String targetId = new BackupTarget(run.request.location(), run.request.name()).computeId();
      for (PendingRequest request : List.copyOf(pendingRequests)) {
        if (request.target().computeId().equals(targetId))
          request
              .answer()
              .completeExceptionally(
                  createRefusal(
                      describeStall(run, REFUSAL_TIMEOUT)
                          + " Repeat the command when its target and the job's input respond."));
      }
    }
  }

  private CompletableFuture<BackupResult> startBackup(BackupRequest request, boolean needsInput) {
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
            () -> writeBackup(new Run(request, needsInput), target, record, checkpoint));
  }

  private CompletableFuture<BackupResult> writeBackup(
      Run run, BackupTarget target, JobRecord record, CheckpointRef checkpoint) {
    runs.add(run);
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
                run.countProgress(callStores(writer::planCopies))
                    .thenCompose(copies -> runCopies(run, record, writer, copies))
                    .whenComplete((_, _) -> closeWriter(writer)))
        .whenComplete((_, _) -> runs.remove(run))
        .thenCompose(result -> recordTarget(record.id(), target).thenApply(_ -> result));
  }

  private CompletableFuture<Void> recordTarget(String jobId, BackupTarget target) {
    return job.store()
        .updateRecord(
            record ->
                record.id().equals(jobId)
                    ? record.withSavepointLog(
                        record
                            .savepointLog()
                            .withBackupTarget(target.computeId())
                            .withBackupTarget(target.computeLocationId()))
                    : record);
  }

  Optional<String> findProgress() {
    return runs.stream()
        .filter(run -> run.partCount > 0)
        .findFirst()
        .map(
            run ->
                "A backup has copied or verified %d of its %d parts."
                    .formatted(run.donePartCount, run.partCount));
  }

  /** A call to a hung file system never fails. */
  Optional<String> findStall() {
    return runs.stream()
        .filter(run -> job.leader().getMillisSince(run.progressNanos) > STALL_TIMEOUT.toMillis())
        .findFirst()
        .map(run -> describeStall(run, STALL_TIMEOUT));
  }

  private static String describeStall(Run run, Duration duration) {
    return "The backup to %s has made no progress for over %s."
        .formatted(run.request.location(), Durations.formatDuration(duration));
  }

  /** The fingerprints come first, because the input's retention may end during a long copy. */
  private CompletableFuture<BackupResult> runCopies(
      Run run, JobRecord record, BackupWriter writer, List<TableCopy> copies) {
    BackupRequest request = run.request;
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
              if (run.needsInput && !prepared.failuresBySource().isEmpty())
                throw createRefusal(
                    "Cannot take the backup: "
                        + prepared.failuresBySource().values().iterator().next());
              List<CompletableFuture<TableCopy.Result>> results =
                  copies.stream()
                      .map(
                          copy ->
                              run.countProgress(copyTables(requests, copy))
                                  .whenComplete((_, _) -> run.donePartCount++))
                      .toList();
              run.partCount = copies.size();
              return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                  .thenCompose(_ -> awaitSinks(run, manifest.checkpoint()))
                  .thenApply(_ -> results.stream().map(CompletableFuture::resultNow).toList())
                  .thenCompose(
                      copied ->
                          callStores(() -> completeBackup(request, writer, copied, prepared)));
            });
  }

  private CompletableFuture<Void> awaitSinks(Run run, long checkpoint) {
    run.awaitsSinks = true;
    return run.countProgress(controller.getPublicationWaits().awaitPublication(checkpoint))
        .thenRun(() -> run.awaitsSinks = false);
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
              controller.getVerifier().recordDamage(losses.keySet());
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
    if (writer.hasReplacedCopy())
      warnings.add(
          "The target had damaged a state file. This backup has a new copy; earlier ones that have that file cannot be restored.");
    prepared
        .fingerprintsBySource()
        .forEach(
            (source, fingerprints) -> {
              if (fingerprints.contains(""))
                warnings.add(
                    "The position of partition=%d of source %s has no fingerprint, so this backup cannot continue on a mirror of that input."
                        .formatted(fingerprints.indexOf(""), source));
            });
    prepared
        .failuresBySource()
        .forEach(
            (source, cause) ->
                warnings.add(
                    "All earlier backups were kept, because source %s cannot be read: %s"
                        .formatted(source, cause)));
    try {
      if (prepared.failuresBySource().isEmpty()) writer.deleteOldBackups(request.keptCount());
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
