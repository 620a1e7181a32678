package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.job.JobCommands;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.job.JobErasures;
import dev.weir.runtime.coordinator.job.JobSavepoints;
import dev.weir.runtime.coordinator.job.SavepointOwner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes each command to its job, and gives all attempts of a request one outcome. Runs in the
 * leader's event loop.
 *
 * <p>Invariant: one attempt of a request runs at a time, and its acceptance or refusal is in the
 * job's record before it is reported.
 */
final class CommandRouter {
  private record RequestKey(String jobName, String requestId) {}

  private final JobRegistry jobs;
  private final StartPoints startPoints;
  private final Map<RequestKey, CompletableFuture<Long>> runningAttempts = new HashMap<>();

  /** Has a job's name once for each of its submissions that has no answer. */
  private final List<String> submittedNames = new ArrayList<>();

  CommandRouter(LeaderContext context, JobRegistry jobs) {
    this.jobs = jobs;
    startPoints = new StartPoints(context, jobs);
  }

  void handleTick() {
    startPoints.releaseUnusedShares(this::isSubmitted);
    for (JobController job : jobs.listJobs()) {
      String name = job.getContext().getRecord().name();
      job.getSavepointScheduler()
          .handleTick(
              checkpoint -> releaseSavepoint(name, checkpoint, new SavepointOwner.Schedule()));
    }
  }

  private boolean isSubmitted(String name) {
    return submittedNames.contains(name)
        || jobs.findRecord(name).filter(record -> record.spec().target() != null).isPresent();
  }

  /** Returns the generation of each job's spec. That of any other name is 0. */
  Map<String, Long> getGenerations() {
    Map<String, Long> generations = new TreeMap<>();
    for (JobRecord record : jobs.listRecords())
      generations.put(record.name(), record.spec().generation());
    return generations;
  }

  CompletableFuture<Long> submitJob(JobSubmission submission, RequestTag requestedTag) {
    String name = submission.name();
    RequestTag tag = addGeneration(name, requestedTag);
    submittedNames.add(name);
    return runRequest(
            name,
            tag,
            () ->
                startPoints
                    .resolveOrigin(submission)
                    .thenCompose(
                        startPoint ->
                            claimAndRun(
                                name,
                                tag,
                                job -> job.submitJob(submission, startPoint.orElse(null)))))
        .whenComplete((_, _) -> submittedNames.remove(name));
  }

  CompletableFuture<Long> upgradeJob(JobSubmission submission, RequestTag tag) {
    String name = submission.name();
    return runCommand(name, addGeneration(name, tag), commands -> commands.upgradeJob(submission));
  }

  /** Others may overtake a command that uses the snapshot store before it is written. */
  private RequestTag addGeneration(String name, RequestTag tag) {
    return tag.withDefaultGeneration(
        jobs.findRecord(name).map(record -> record.spec().generation()).orElse(0L));
  }

  /** A first submission can be cancelled before its job exists. */
  CompletableFuture<Long> cancelJob(String name, RequestTag tag) {
    return isSubmitted(name)
        ? runRequest(name, tag, () -> claimAndRun(name, tag, JobCommands::cancelJob))
        : runCommand(name, tag, JobCommands::cancelJob);
  }

  CompletableFuture<Long> deleteJob(String name, RequestTag tag) {
    return runCommand(
        name,
        addGeneration(name, tag),
        commands -> {
          startPoints.checkNotCopied(jobs.getJob(name).getContext().getRecord().id(), _ -> true);
          return commands.deleteJob();
        });
  }

  CompletableFuture<ErasureResult> eraseKey(String name, ErasureRequest request, RequestTag tag) {
    List<BackupRequest> backups = request.listBackups(name);
    return runCommand(name, tag, commands -> commands.eraseKey(request))
        .thenCompose(
            checkpoint ->
                JobErasures.describeErasure(
                    jobs.getJob(name).getContext(), jobs.listRecords(), checkpoint, backups));
  }

  /** Runs {@code command} on a job that exists. */
  CompletableFuture<Long> runCommand(
      String name, RequestTag tag, Function<JobCommands, CompletableFuture<Long>> command) {
    return runRequest(name, tag, () -> command.apply(new JobCommands(jobs.getJob(name), tag)));
  }

  /** A record that this leader has just claimed may have the outcome of an earlier attempt. */
  private CompletableFuture<Long> claimAndRun(
      String name, RequestTag tag, Function<JobCommands, CompletableFuture<Long>> command) {
    return jobs.claimJob(name)
        .thenApply(job -> new JobCommands(job, tag))
        .thenCompose(job -> job.findEarlierResult().orElseGet(() -> command.apply(job)));
  }

  private CompletableFuture<Long> runRequest(
      String name, RequestTag tag, Supplier<CompletableFuture<Long>> operation) {
    String requestId = tag.id();
    var start = CompletableFuture.completedFuture(operation);
    if (requestId == null) return start.thenCompose(Supplier::get);
    RequestKey key = new RequestKey(name, requestId);
    Optional<CompletableFuture<Long>> earlierResult =
        Optional.ofNullable(runningAttempts.get(key))
            .or(() -> findCommands(name, tag).flatMap(JobCommands::findEarlierResult));
    if (earlierResult.isPresent()) return earlierResult.get();
    CompletableFuture<Long> result =
        start
            .thenCompose(Supplier::get)
            .exceptionallyCompose(
                failure ->
                    findCommands(name, tag)
                        .filter(_ -> RequestException.isRefusal(failure.getCause()))
                        .map(JobCommands::recordRefusal)
                        .orElseGet(() -> CompletableFuture.completedFuture(null))
                        .thenCompose(_ -> CompletableFuture.<Long>failedFuture(failure)));
    runningAttempts.put(key, result);
    return result.whenComplete((_, _) -> runningAttempts.remove(key));
  }

  private Optional<JobCommands> findCommands(String name, RequestTag tag) {
    return jobs.findClaimedJob(name).map(job -> new JobCommands(job, tag));
  }

  CompletableFuture<Void> releaseSavepoints(String name, String ownerId) {
    JobRecord record = jobs.getJob(name).getContext().getRecord();
    return CompletableFuture.allOf(
        record.savepointLog().listLeasedSavepoints(ownerId).stream()
            .map(
                checkpoint ->
                    releaseSavepoint(name, checkpoint, new SavepointOwner.Client(ownerId)))
            .toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<Void> releaseSavepoint(String name, long checkpoint, SavepointOwner owner) {
    JobController job = jobs.getJob(name);
    startPoints.checkNotCopied(
        job.getContext().getRecord().id(), startPoint -> startPoint.getCheckpoint() == checkpoint);
    return new JobSavepoints(job, owner).releaseSavepoint(checkpoint);
  }
}
