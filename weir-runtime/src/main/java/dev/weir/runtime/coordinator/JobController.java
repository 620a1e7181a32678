package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobRecord.Goal;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.CheckpointRequests.Kind;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one job toward the goal in its record, through one attempt after another. Runs in the
 * leader's event loop.
 *
 * <p>Invariant: a job has at most one of a preparation and an attempt, and either starts only from
 * a record with no pending change. An attempt's epoch is durable before any worker learns it.
 */
final class JobController implements AttemptListener {
  private static final Logger LOG = LoggerFactory.getLogger(JobController.class);

  private final JobContext job;
  private final ToIntFunction<WorkerSession> taskCounter;
  private final RestartPolicy restarts = new RestartPolicy();
  private final CheckpointRequests requests = new CheckpointRequests();
  private final GarbageCollector collector;
  private final CutOffDetector cutOffDetector;
  private final JobMonitor monitor;
  private @Nullable Preparation preparation;
  private @Nullable AttemptController attempt;
  private @Nullable Placement lastPlacement;
  private boolean isSuspended;
  private boolean isBackingOff;

  /** Whether this term has compared the record with the output. One comparison is enough. */
  private boolean isOutputChecked;

  /** Creates a controller. {@code taskCounter} gives a worker's task count over all jobs. */
  JobController(
      LeaderContext leader, JobRecordStore store, ToIntFunction<WorkerSession> taskCounter) {
    ObjectTracker objects =
        new ObjectTracker(
            leader.platform().objects().withPrefix(JobRecord.getPrefix(store.getRecord().id())));
    job =
        new JobContext(
            leader,
            store,
            objects,
            new ManifestCache(objects),
            new JobHistory(store.getRecord().name(), leader));
    this.taskCounter = taskCounter;
    collector = new GarbageCollector(job);
    cutOffDetector = new CutOffDetector(job);
    monitor = new JobMonitor(job);
    isSuspended = !leader.settings().resumesJobs();
    if (isActive())
      job.history()
          .recordRestart(
              "Coordinator %s became the leader".formatted(leader.settings().name()), false);
  }

  JobContext getContext() {
    return job;
  }

  Optional<AttemptController> getAttempt() {
    return Optional.ofNullable(attempt);
  }

  Optional<Preparation> getPreparation() {
    return Optional.ofNullable(preparation);
  }

  CutOffDetector getCutOffDetector() {
    return cutOffDetector;
  }

  /** Returns whether the job would run if more workers were connected. */
  boolean needsWorkers() {
    return attempt == null && isActive() && findWorkerShortage().isPresent();
  }

  boolean isActive() {
    return !isSuspended && job.getRecord().needsAttempt();
  }

  /** Starts whatever the job's record and the cluster allow. It may be called at any time. */
  void reconcileJob() {
    if (attempt != null) {
      attempt.advanceProtocol();
    } else if (!job.store().hasPendingChanges() && !isBackingOff) {
      if (preparation != null) {
        preparation.ensureSent(job);
      } else if (isActive() && findWorkerShortage().isEmpty()) {
        raiseEpoch();
      }
    }
  }

  void handleTick() {
    reconcileJob();
    collector.collectIfDue();
    monitor.handleTick(attempt);
    if (attempt == null) return;
    List<WorkerSession> usableWorkers = listUsableWorkers();
    if (attempt.isRunning() && !requests.hasRequest(Kind.RESTART)) {
      if (attempt.getWorkers().stream()
          .anyMatch(worker -> worker.isDraining() && !usableWorkers.contains(worker))) {
        var _ = requestCheckpoint(Kind.RESTART, "A worker is drained");
      } else if (TaskPlacer.needsRebalance(attempt.getPlacement(), usableWorkers)) {
        var _ = requestCheckpoint(Kind.RESTART, "Tasks move to workers that have joined");
      }
    }
    attempt.handleTick();
    if (attempt != null)
      cutOffDetector
          .handleTick(attempt)
          .ifPresent(cause -> restartJob(cause, false, Duration.ZERO));
  }

  private List<WorkerSession> listUsableWorkers() {
    return job.leader().workers().listUsable(job.getConfiguration().settings().minWorkerCount());
  }

  private Optional<String> findWorkerShortage() {
    int count = listUsableWorkers().size();
    int neededCount = job.getConfiguration().settings().minWorkerCount();
    // A new leader waits for the workers of the previous attempt, while any are arriving.
    if (job.leader().settings().resumesJobs()
        && lastPlacement == null
        && job.leader().workers().isGrowing())
      neededCount = Math.max(neededCount, job.getRecord().workerCount());
    return count >= neededCount
        ? Optional.empty()
        : Optional.of(
            "The job waits for workers: %d are available, and it needs %d."
                .formatted(count, neededCount));
  }

  private void raiseEpoch() {
    int parallelism = job.getConfiguration().settings().parallelism();
    int workerCount = Math.min(parallelism, listUsableWorkers().size());
    job.store()
        .updateRecord(
            record -> record.withNextEpoch(workerCount),
            () -> {
              job.leader().observeStep(ProtocolStep.EPOCH_RAISED);
              if (job.store().hasPendingChanges()
                  || preparation != null
                  || findWorkerShortage().isPresent()) return;
              Map<WorkerAddress, WorkerSession> sessions = new LinkedHashMap<>();
              listUsableWorkers().stream()
                  .sorted(Comparator.comparingInt(taskCounter))
                  .forEach(worker -> sessions.put(worker.getAddress(), worker));
              lastPlacement =
                  TaskPlacer.placeTasks(
                      parallelism, List.copyOf(sessions.keySet()), findPreviousTasks(parallelism));
              attempt =
                  new AttemptController(
                      job,
                      lastPlacement,
                      lastPlacement.workers().stream()
                          .map(address -> Objects.requireNonNull(sessions.get(address)))
                          .toList(),
                      isOutputChecked,
                      this);
              restarts.recordAttempt(attempt.getWorkers());
              attempt.deployTasks();
              if (requests.awaitsCheckpoint()) attempt.requestCheckpoint();
            });
  }

  /** Returns where tasks last ran, by worker name. A new leader learns it from the workers. */
  private Map<String, List<Integer>> findPreviousTasks(int parallelism) {
    if (lastPlacement != null)
      return lastPlacement.getParallelism() == parallelism
          ? lastPlacement.mapTasksByWorkerName()
          : Map.of();
    return listUsableWorkers().stream()
        .collect(
            Collectors.toMap(
                WorkerSession::getName, worker -> worker.listEarlierTasks(job.getRecord().id())));
  }

  /** Stops the attempt, if any, and has a worker check {@code next}. */
  CompletableFuture<Void> startPreparation(Preparation next) {
    endAttempt(false);
    preparation = next;
    reconcileJob();
    return next.getResult();
  }

  void handlePrepared(Report.Prepared report) {
    Preparation accepted = preparation;
    if (accepted == null || !accepted.hasRequestId(report.requestId())) return;
    preparation = null;

    job.store()
        .updateRecord(
            record -> accepted.applyTo(record, report.restorePoint()),
            () -> {
              isSuspended = false;
              isOutputChecked = true;
              restarts.recordProgress();
              accepted.getResult().complete(null);
              reconcileJob();
            });
  }

  void handlePrepareFailed(Report.PrepareFailed report) {
    if (preparation == null || !preparation.hasRequestId(report.requestId())) return;
    failPreparation(report.failure().message());
    if (isActive()) handleFailure(report.failure());
  }

  private void failPreparation(String message) {
    if (preparation != null)
      preparation
          .getResult()
          .completeExceptionally(new RequestException(RequestException.Reason.REFUSED, message));
    preparation = null;
  }

  /**
   * Triggers a checkpoint of an active job. The future gives its number once the request is served.
   */
  CompletableFuture<Long> requestCheckpoint(Kind kind, String reason) {
    CompletableFuture<Long> result =
        requests.addRequest(
            kind,
            reason,
            attempt == null
                ? job.getRecord().checkpoints().nextCheckpoint() + 1
                : attempt.getNextCheckpoint());
    if (attempt != null) attempt.requestCheckpoint();
    return result;
  }

  /** Ends the job at once. Saved checkpoints that are not published yet wait for a resume. */
  void endJob(JobState state, String message, Runnable completionHandler) {
    endAttempt(state == JobState.CANCELLED);
    failPreparation(message);
    job.store()
        .updateRecord(
            record -> record.withGoal(new Goal(state, message, false)),
            () -> {
              finishJob();
              completionHandler.run();
            });
  }

  void handleWorkerLoss(WorkerSession worker, String cause) {
    restarts.forgetWorker(worker);
    if (preparation != null) preparation.handleWorkerLoss(worker);

    if (attempt != null && attempt.getWorkers().contains(worker))
      restartJob(cause, false, Duration.ZERO);
    if (lastPlacement != null && lastPlacement.workers().contains(worker.getAddress()))
      job.history().recordWorkerLoss(worker.getName(), cause);
  }

  @Override
  public void handleBrokenLink(WorkerSession reporter, WorkerSession peer, String cause) {
    restartJob(
        "The link from worker %s to worker %s failed: %s"
            .formatted(reporter.getName(), peer.getName(), cause),
        false,
        restarts.recordBrokenLink(reporter, peer));
  }

  @Override
  public void recordFailedWorker(WorkerSession worker) {
    cutOffDetector.recordFailure(worker);
  }

  @Override
  public void handleFailure(Failure failure) {
    restarts
        .recordFailure(failure)
        .ifPresentOrElse(
            message -> endJob(JobState.HALTED, message, () -> {}),
            () -> restartJob(failure.message(), false, restarts.countRestart()));
  }

  @Override
  public void handleNewPartition() {
    job.history().recordRestart("The input has a new partition", true);
    var _ = startPreparation(Preparation.createForNewPartition(job.getConfiguration()));
  }

  private void restartJob(String cause, boolean isPlanned, Duration delay) {
    endAttempt(false);
    job.history().recordRestart(cause, isPlanned);
    isBackingOff = true;
    job.leader()
        .loop()
        .scheduleEvent(
            delay,
            () -> {
              isBackingOff = false;
              reconcileJob();
            });
  }

  private void endAttempt(boolean deletesLocalFiles) {
    if (attempt == null) return;
    attempt.broadcastCommand(new Command.Cancel(attempt.getId(), deletesLocalFiles));
    attempt.close();
    attempt = null;
  }

  @Override
  public JobRecord completeSave(
      JobRecord saved, CheckpointManifest manifest, Optional<String> haltMessage) {
    Set<Kind> kinds = requests.assignCheckpoint(manifest.checkpoint());
    JobRecord record =
        kinds.contains(Kind.SAVEPOINT) || kinds.contains(Kind.STOP)
            ? saved.withCheckpoints(saved.checkpoints().withSavepoint())
            : saved;
    if (manifest.isInputFinished())
      return record.withGoal(new Goal(JobState.FINISHED, "All input is published.", true));
    if (kinds.contains(Kind.STOP)) return record.withGoal(createStoppedGoal(manifest.checkpoint()));
    return haltMessage
        .map(message -> record.withGoal(new Goal(JobState.HALTED, message, true)))
        .orElse(record);
  }

  static Goal createStoppedGoal(long checkpoint) {
    return new Goal(JobState.STOPPED, "Stopped with savepoint %d.".formatted(checkpoint), true);
  }

  @Override
  public void handleSaved(SavedChanges saved) {
    collector.recordSave(saved);
    isOutputChecked = true;
    restarts.recordProgress();
    requests.completeRequests(Kind.SAVEPOINT, saved.ref().checkpoint());
    if (attempt != null && requests.awaitsCheckpoint()) attempt.requestCheckpoint();
    reconcileJob();
  }

  @Override
  public void handlePublished(long checkpoint) {
    cutOffDetector.recordProgress();
    job.manifests().evictUnneeded(job.getRecord().checkpoints());
    if (!job.getRecord().needsAttempt()) {
      endAttempt(job.getRecord().goal().state() == JobState.FINISHED);
      if (job.getRecord().goal().state() == JobState.STOPPED) requests.assignStops(checkpoint);
      requests.completeRequests(Kind.STOP, checkpoint);
      finishJob();
    } else {
      requests
          .completeRequests(Kind.RESTART, checkpoint)
          .filter(_ -> attempt != null)
          .ifPresent(reason -> restartJob(reason, true, Duration.ZERO));
    }
    collector.collectIfDue();
    reconcileJob();
  }

  private void finishJob() {
    Goal goal = job.getRecord().goal();
    String state = goal.state().name().toLowerCase(Locale.ROOT);
    LOG.info("Job {} is {}: {}", job.getRecord().name(), state, goal.message());
    job.history().recordEnd(goal);
    requests.failRequests("The job is %s: %s".formatted(state, goal.message()));
  }

  /** Returns the status of a job that has a configuration. */
  JobStatus buildStatus(Optional<String> metadataOutage) {
    JobStatusBuilder builder = new JobStatusBuilder(job, attempt, collector, monitor);
    if (preparation != null)
      return builder.buildStatus(
          JobState.WAITING, Optional.of("A worker is checking the job's state, input and output."));
    if (!isActive()) {
      return job.getRecord().needsAttempt()
          ? builder.buildStatus(
              JobState.CANCELLED,
              Optional.of("The job was interrupted; submit it again to continue."))
          : builder.buildStatus(job.getRecord().goal().state(), Optional.empty());
    }
    if (attempt != null)
      return builder.buildStatus(
          attempt.isRunning() ? JobState.RUNNING : JobState.RESTORING, metadataOutage);
    Optional<String> waitingReason = metadataOutage.or(this::findWorkerShortage);
    return builder.buildStatus(
        waitingReason.isPresent() ? JobState.WAITING : JobState.RESTORING,
        waitingReason
            .or(
                () ->
                    job.history()
                        .findOpenRecovery()
                        .map(recovery -> "The job restarts. " + recovery.cause()))
            .or(() -> Optional.of("The job is starting.")));
  }
}
