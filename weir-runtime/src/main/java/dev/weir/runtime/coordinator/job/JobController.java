package dev.weir.runtime.coordinator.job;

import dev.weir.api.Durations;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobRecord.Goal;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.attempt.AttemptListener;
import dev.weir.runtime.coordinator.attempt.GarbageCollector;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.coordinator.context.JobRecordStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.context.ManifestCache;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.coordinator.membership.InputEnds;
import dev.weir.runtime.coordinator.membership.RestartPolicy;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.status.JobMonitor;
import dev.weir.runtime.coordinator.status.JobStatusBuilder;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one job toward the goal in its record, through one attempt after another. Runs in the
 * leader's event loop.
 *
 * <p>The transitions between its {@link Phase}s, none of which is durable:
 *
 * <pre>
 * Waiting            -> Attempting   the job has workers, and its next epoch is durable
 * Attempting         -> BackingOff   a failure, the loss of a worker or a planned restart
 * Attempting         -> Waiting      the job has ended
 * BackingOff         -> Waiting      the delay has passed
 * any but Preparing  -> Preparing    a submission, an upgrade or a new partition
 * Preparing          -> Waiting      a worker has answered, or the job was cancelled
 * Preparing          -> Suspended    the same, if it came from there
 * Suspended          -> Waiting      an accepted submission is durable
 * </pre>
 *
 * <p>Invariant: a preparation or an attempt starts only from a record with no pending change. An
 * attempt's epoch is durable before any worker learns it.
 */
public final class JobController implements AttemptListener {
  private static final Logger LOG = LoggerFactory.getLogger(JobController.class);

  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_EPOCH_STEP = 1024;

  private static final Duration MAX_HALT_DELAY = Duration.ofSeconds(10);

  private record PendingHalt(
      String message, JobRecord.Configuration configuration, long deadlineNanos) {}

  /** How long an upgrade waits for missing workers. This covers the restart of a worker. */
  private static final int UPGRADE_SHORTAGE_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  private sealed interface Phase {}

  /** The record may ask for an attempt, but only a new submission continues the job. */
  private record Suspended() implements Phase {}

  /** An attempt starts as soon as the record asks for one and there are workers. */
  private record Waiting() implements Phase {}

  /** The attempt of {@code epoch} has ended, and the next must not start yet. */
  private record BackingOff(long epoch) implements Phase {}

  private record Preparing(Preparation preparation, boolean wasSuspended) implements Phase {}

  private record Attempting(AttemptController attempt) implements Phase {}

  private final JobContext job;
  private final HeapReservations reservations;
  private final PlacementPolicy placements;
  private final RestartPolicy restarts = new RestartPolicy();
  private final CheckpointRequests requests = new CheckpointRequests();
  private final List<StopRequest> pendingStops = new ArrayList<>();
  private long endCount;
  private @Nullable PendingHalt pendingHalt;
  private final GarbageCollector collector;
  private final SavepointVerifier verifier;
  private final DefinitionCollector definitions;
  private final WorkerSupervisor supervisor;
  private final JobMonitor monitor;
  private Phase phase;
  private @Nullable Upgrade latestUpgrade;

  /** Whether this term has compared the record with the output. One comparison is enough. */
  private boolean isOutputChecked;

  /** Whether the record is being written for a preparation that a worker has accepted. */
  private boolean isAcceptancePending;

  private int pendingRescaleCount;
  private int pendingCancelCount;
  private boolean isSubmissionUnsaved;
  private Duration restoreTimeout = RESTORE_TIMEOUT;

  /** The increase of the epoch at a restart. It exceeds 1 only while the output refuses epochs. */
  private int epochStep = 1;

  /** Creates a controller. {@code taskCounter} gives a worker's task count over all jobs. */
  public JobController(
      LeaderContext leader,
      JobRecordStore store,
      ToIntFunction<WorkerSession> taskCounter,
      HeapReservations reservations) {
    this.reservations = reservations;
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
    placements = new PlacementPolicy(this, taskCounter, reservations);
    collector = new GarbageCollector(job);
    verifier = new SavepointVerifier(job, collector);
    definitions = new DefinitionCollector(job);
    monitor = new JobMonitor(job);
    supervisor = new WorkerSupervisor(job, monitor, placements);
    phase = leader.settings().resumesJobs() ? new Waiting() : new Suspended();
  }

  public GarbageCollector getCollector() {
    return collector;
  }

  SavepointVerifier getVerifier() {
    return verifier;
  }

  public JobContext getContext() {
    return job;
  }

  DefinitionCollector getDefinitions() {
    return definitions;
  }

  public Optional<AttemptController> getAttempt() {
    return phase instanceof Attempting(var attempt) ? Optional.of(attempt) : Optional.empty();
  }

  public Optional<Preparation> getPreparation() {
    return phase instanceof Preparing preparing
        ? Optional.of(preparing.preparation())
        : Optional.empty();
  }

  /** Returns whether a preparation has begun, and is neither refused nor durable. */
  boolean isStarting() {
    return phase instanceof Preparing || isAcceptancePending;
  }

  /** Returns whether the configuration of a rescale is being written. */
  boolean hasPendingRescale() {
    return pendingRescaleCount > 0;
  }

  HeapReservations getReservations() {
    return reservations;
  }

  /** Returns whether the job could run if only {@code candidates} had tasks. */
  public boolean canRunOn(List<WorkerSession> candidates) {
    return placements.canRunOn(candidates);
  }

  /** Counts a rescale as pending until {@code write} is complete. */
  CompletableFuture<Void> trackRescale(CompletableFuture<Void> write) {
    pendingRescaleCount++;
    return write.thenRun(() -> pendingRescaleCount--);
  }

  /** Returns whether the goal of a cancel is being written. */
  boolean hasPendingCancel() {
    return pendingCancelCount > 0;
  }

  /** Counts a cancel as pending until {@code write} is complete. */
  CompletableFuture<Void> trackCancel(CompletableFuture<Void> write) {
    pendingCancelCount++;
    return write.thenRun(() -> pendingCancelCount--);
  }

  Optional<Upgrade> getUpgrade() {
    return Optional.ofNullable(latestUpgrade).filter(upgrade -> !upgrade.getResult().isDone());
  }

  boolean wasInLastAttempt(WorkerSession worker) {
    return placements.wasUsed(worker);
  }

  PlacementPolicy getPlacements() {
    return placements;
  }

  public WorkerSupervisor getSupervisor() {
    return supervisor;
  }

  /** Returns whether the job would run if more workers were connected. */
  public boolean needsWorkers() {
    return getAttempt().isEmpty() && isActive() && placements.findShortage().isPresent();
  }

  public boolean isActive() {
    return !isSuspended() && job.getRecord().needsAttempt();
  }

  private boolean isSuspended() {
    return phase instanceof Suspended
        || (phase instanceof Preparing preparing && preparing.wasSuspended());
  }

  /** Starts whatever the job's record and the cluster allow. It may be called at any time. */
  public void reconcileJob() {
    placements.recordArrivals();
    switch (phase) {
      case Attempting(var attempt) -> attempt.advanceProtocol();
      case Preparing preparing -> {
        if (!job.store().hasPendingChanges()) preparing.preparation().ensureSent(this, null);
      }
      case Waiting _ -> {
        if (canStartAttempt()) raiseEpoch();
      }
      case BackingOff _, Suspended _ -> {}
    }
  }

  private boolean canStartAttempt() {
    return phase instanceof Waiting
        && !job.store().hasPendingChanges()
        && isActive()
        && placements.findShortage().isEmpty()
        // Workers that fail together then cost one restore.
        && !job.leader().workers().expectsLoss()
        && RecordLimit.findAttemptExcess(job.getRecord()).isEmpty();
  }

  private Command.LoadJob createLoad(JobRecord.Configuration configuration) {
    return new Command.LoadJob(job.getRecord().id(), configuration.definitionObject());
  }

  public void handleTick() {
    restarts.handleTick();
    if (isActive()) placements.recordFailedLoads();
    reconcileJob();
    collector.collectIfDue();
    definitions.collectIfDue();
    monitor.handleTick(getAttempt().orElse(null));
    getPreparation()
        .map(Preparation::getConfiguration)
        .map(this::createLoad)
        .or(() -> getUpgrade().flatMap(Upgrade::findLoad))
        .or(() -> isActive() ? Optional.of(createLoad(job.getConfiguration())) : Optional.empty())
        .ifPresent(job.leader().workers()::preloadJob);
    getUpgrade().ifPresent(this::checkUpgradeShortage);
    if (!(phase instanceof Attempting(var attempt))) {
      // The next attempt has the current settings and workers, so it needs no restart.
      requests.failRequests(EnumSet.of(Kind.RESTART), "The job has no attempt to restart");
      return;
    }
    if (attempt.isRunning() && !requests.hasRequest(Kind.RESTART)) {
      placements
          .findReasonToMove(attempt.getWorkers(), supervisor.isLagHigh())
          .ifPresent(
              reason -> {
                var _ = requestCheckpoint(Kind.RESTART, reason);
              });
    }
    getUpgrade().ifPresent(upgrade -> upgrade.advanceStep(attempt));
    attempt.handleTick(supervisor.areServersReachable());
    getAttempt().ifPresent(this::checkRestoreProgress);
    getAttempt()
        .flatMap(supervisor::findCutLink)
        .ifPresent(
            link ->
                handleBrokenLink(link.reporter(), link.peer(), "its frames are not acknowledged"));
    getAttempt()
        .flatMap(supervisor::handleTick)
        .ifPresent(cause -> restartJob(cause, false, Duration.ZERO));
  }

  /** An upgrade needs an attempt of the previous configuration for its savepoint. */
  private void checkUpgradeShortage(Upgrade upgrade) {
    Optional<String> shortage = needsWorkers() ? placements.findShortage() : Optional.empty();
    if (upgrade.countShortageTick(shortage.isPresent()) < UPGRADE_SHORTAGE_TICKS) return;
    String message =
        shortage.orElseThrow()
            + " An upgrade needs a running job. Add workers and repeat it"
            + (job.getConfiguration().settings().minWorkerCount() > 1
                ? ", or run weir cancel and then weir resume with a lower --min-workers."
                : ".");
    upgrade.refuseRequest(message);
    requests.failRequests(EnumSet.of(Kind.UPGRADE), message);
    // The last step needs only one worker, and its configuration is not durable while Preparing.
    if (phase instanceof Preparing(var preparation, _)
        && preparation.getKind() == Preparation.Kind.UPGRADE
        && job.leader().workers().listResponsive().isEmpty())
      failPreparation(new RequestException(RequestException.Reason.REFUSED, message));
  }

  /** The timeout doubles, since a worker reports no progress while it reads its local copies. */
  private void checkRestoreProgress(AttemptController attempt) {
    if (attempt.isRunning()) restoreTimeout = RESTORE_TIMEOUT;
    List<WorkerSession> stalled = attempt.listStalledRestores(restoreTimeout);
    if (stalled.isEmpty()) return;
    String cause =
        "The restore on worker %s has made no progress for %s"
            .formatted(stalled.getFirst().getName(), Durations.formatDuration(restoreTimeout));
    restoreTimeout = restoreTimeout.multipliedBy(2);
    if (stalled.size() < job.leader().workers().listResponsive().size())
      stalled.forEach(worker -> RestartPolicy.quarantineWorker(worker, "its restore has stalled"));
    restartJob(cause, false, Duration.ZERO);
  }

  /** Handles a report of the current attempt. */
  public void handleReport(WorkerSession worker, Report.AttemptReport report) {
    supervisor.recordReport(worker, report);
    getAttempt().orElseThrow().handleReport(worker, report);
  }

  private void raiseEpoch() {
    int workerCount = placements.countWorkers();
    int skippedEpochCount = epochStep - 1;
    job.store()
        .updateRecord(
            record -> record.withNextEpoch(workerCount).withEpochsSkipped(skippedEpochCount),
            () -> {
              job.leader().observeStep(ProtocolStep.EPOCH_RAISED);
              if (canStartAttempt()) startAttempt();
            });
  }

  private void startAttempt() {
    PlacementPolicy.Assignment assignment = placements.assignTasks();
    AttemptController attempt =
        new AttemptController(
            job, assignment.placement(), assignment.workers(), isOutputChecked, this);
    phase = new Attempting(attempt);
    restarts.recordAttempt(assignment.workers());
    supervisor.recordAttempt(assignment.workers());
    attempt.deployTasks();
    if (requests.awaitsCheckpoint()) attempt.requestCheckpoint();
  }

  @Override
  public void handleHeapExcess(WorkerSession worker, String message) {
    placements.recordHeapExcess(worker, message);
    restartJob(message, false, Duration.ZERO);
  }

  /** Stops the attempt, if any, and has a worker check {@code next}. */
  CompletableFuture<Void> startPreparation(Preparation next) {
    endAttempt(false);
    phase = new Preparing(next, isSuspended());
    reconcileJob();
    return next.getResult();
  }

  CompletableFuture<Void> startUpgrade(
      JobRecord.Configuration configuration, @Nullable String requestId) {
    latestUpgrade = new Upgrade(this, configuration, requestId);
    return latestUpgrade.getResult();
  }

  /** Publishes a new checkpoint, so that the next leader has little to replay. */
  public CompletableFuture<?> prepareHandover() {
    return getAttempt().filter(AttemptController::isRunning).isPresent()
        ? requestCheckpoint(Kind.HANDOVER, "")
        : CompletableFuture.completedFuture(null);
  }

  public void handlePrepared(Report.Prepared report) {
    getUpgrade().ifPresent(upgrade -> upgrade.handlePrepared(report));
    Preparation accepted = getPreparation().orElse(null);
    if (accepted == null || !accepted.hasRequestId(report.requestId())) return;
    // The preparation for a new partition keeps the settings that the job has by now.
    boolean isSubmission = accepted.getKind() != Preparation.Kind.NEW_PARTITION;
    JobSettings settings = accepted.getConfiguration().settings();
    Optional<String> refusal =
        isSubmission ? reservations.findRefusal(this, settings) : Optional.empty();
    if (refusal.isPresent()) {
      failPreparation(new RequestException(RequestException.Reason.REFUSED, refusal.get()));
      return;
    }
    HeapReservations.Reservation reservation =
        isSubmission ? reservations.reserveHeap(this, settings) : null;
    endPreparation();
    isAcceptancePending = true;
    job.store()
        .updateRecord(
            record -> {
              definitions.recordReplacement(record);
              // A new job's lag counts from this time, so it must be from the leader's clock.
              return accepted.applyTo(
                  reservation == null ? record : record.withSubmissionNumber(reservation.number()),
                  record.checkpoints().saved() == null
                      ? report
                          .restorePoint()
                          .withTriggerTime(job.leader().platform().scheduler().getEpochMillis())
                      : report.restorePoint());
            },
            () -> {
              isAcceptancePending = false;
              if (reservation != null) reservations.completeReservation(this, reservation);
              if (phase instanceof Suspended) phase = new Waiting();
              if (accepted.getKind() == Preparation.Kind.SUBMISSION) {
                placements.recordSubmission(accepted.findOriginJobId());
                isSubmissionUnsaved = true;
              }
              isOutputChecked = true;
              restarts.recordProgress();
              accepted.getResult().complete(null);
              reconcileJob();
            });
  }

  public void handlePrepareFailed(Report.PrepareFailed report) {
    getUpgrade().ifPresent(upgrade -> upgrade.handlePrepareFailed(report));
    Preparation refused = getPreparation().orElse(null);
    if (refused == null || !refused.recordFailure(this, report)) return;
    failPreparation(RequestException.createFailure(report.isOutage(), report.failure().message()));
    // After a refused upgrade, the previous configuration continues.
    if (isActive() && refused.getKind() != Preparation.Kind.UPGRADE)
      handleFailure(report.failure());
  }

  private void failPreparation(RequestException failure) {
    if (!(phase instanceof Preparing(var preparation, _))) return;
    endPreparation();
    preparation.getResult().completeExceptionally(failure);
  }

  private void endPreparation() {
    phase = isSuspended() ? new Suspended() : new Waiting();
  }

  /**
   * Triggers a checkpoint of an active job. The future gives its number once the request is served.
   */
  CompletableFuture<Long> requestCheckpoint(Kind kind, String reason) {
    CompletableFuture<Long> result =
        requests.addRequest(
            kind,
            reason,
            getAttempt()
                .map(AttemptController::getNextCheckpoint)
                .orElse(job.getRecord().checkpoints().nextCheckpoint() + 1));
    getAttempt().ifPresent(AttemptController::requestCheckpoint);
    return result;
  }

  /** Stops an active job. The ids of {@code stop} are written together with the goal. */
  CompletableFuture<Long> requestStop(StopRequest stop) {
    pendingStops.add(stop);
    return requestCheckpoint(Kind.STOP, "").whenComplete((_, _) -> pendingStops.remove(stop));
  }

  /** Ends the job at once. Saved checkpoints that are not published yet wait for a resume. */
  void endJob(
      JobState state,
      String message,
      UnaryOperator<JobRecord> transition,
      Runnable completionHandler) {
    pendingHalt = null;
    endAttempt(state == JobState.CANCELLED);
    getUpgrade().ifPresent(upgrade -> upgrade.refuseRequest(message));
    failPreparation(new RequestException(RequestException.Reason.REFUSED, message));
    job.store()
        .updateRecord(
            record -> transition.apply(record.withGoal(new Goal(state, message, false))),
            () -> {
              finishJob();
              completionHandler.run();
            });
  }

  public void handleWorkerLoss(WorkerSession worker, String cause) {
    restarts.forgetWorker(worker);
    placements.recordWorkerLoss();
    getPreparation().ifPresent(preparation -> preparation.handleWorkerLoss(worker));
    getUpgrade().ifPresent(upgrade -> upgrade.handleWorkerLoss(worker));
    if (phase instanceof Attempting(var attempt) && attempt.getWorkers().contains(worker)) {
      // A loss during a restore is likely to be one of several.
      restartJob(cause, false, attempt.isRunning() ? Duration.ZERO : Timeouts.TICK);
      job.history()
          .recordEarlierEvent("last answer of " + worker.getName(), worker.getLastPongNanos());
    } else if (worker.isLeaving()) {
      return;
    }
    if (placements.wasUsed(worker)) job.history().recordWorkerLoss(worker.getName(), cause);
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
    supervisor.recordFailure(worker);
  }

  @Override
  public void handleFailure(Failure failure) {
    restartOrHaltJob(failure, failure.isFatal() && failure.position() == null);
  }

  @Override
  public void handleTaskFailure(Failure failure) {
    restartOrHaltJob(failure, false);
  }

  private void restartOrHaltJob(Failure failure, boolean mayConcernOutput) {
    restarts
        .recordFailure(
            failure, getAttempt().map(AttemptController::listSavedSources).orElse(List.of()))
        .ifPresentOrElse(
            message -> haltJob(message, mayConcernOutput),
            () -> restartJob(failure.message(), false, restarts.countRestart()));
  }

  /**
   * A job with unpublished output cannot be stopped, so its parameters could not be corrected. A
   * last attempt publishes that output, unless the failure is a fatal one that may concern it.
   */
  private void haltJob(String message, boolean mayConcernOutput) {
    if (isHaltPending()
        || mayConcernOutput
        || getAttempt().isEmpty()
        || !mayHaveUnpublishedOutput()) {
      endJob(JobState.HALTED, message, UnaryOperator.identity(), () -> {});
      return;
    }
    pendingHalt =
        new PendingHalt(
            message, job.getConfiguration(), job.leader().getNanos() + MAX_HALT_DELAY.toNanos());
    endAttempt(false);
    completeHaltIfDue();
  }

  private boolean mayHaveUnpublishedOutput() {
    return job.store().hasPendingChanges()
        || !job.getRecord().checkpoints().unpublished().isEmpty();
  }

  private void completeHaltIfDue() {
    PendingHalt halt = pendingHalt;
    if (halt == null) return;
    if (!halt.configuration().equals(job.getConfiguration())) {
      pendingHalt = null;
      if (getAttempt().isPresent()) restartJob(halt.message(), false, Duration.ZERO);
    } else if (job.store().hasPendingChanges()
        || (mayHaveUnpublishedOutput() && job.leader().getNanos() - halt.deadlineNanos() < 0)) {
      job.leader().loop().scheduleEvent(Timeouts.TICK, this::completeHaltIfDue);
    } else {
      endJob(JobState.HALTED, halt.message(), UnaryOperator.identity(), () -> {});
    }
  }

  @Override
  public boolean isHaltPending() {
    return pendingHalt != null;
  }

  @Override
  public void handleRefusedEpoch(Failure failure) {
    epochStep = Math.min(2 * epochStep, MAX_EPOCH_STEP);
    handleFailure(failure);
  }

  @Override
  public void handleNewPartition() {
    // An attempt may find the partition during its restore; that recovery keeps its cause.
    if (job.history().findOpenRecovery().isEmpty())
      job.history().recordRestart("The input has a new partition", true);
    var _ = startPreparation(Preparation.createForNewPartition(job.getConfiguration()));
  }

  private void restartJob(String cause, boolean isPlanned, Duration delay) {
    endAttempt(false);
    job.history().recordRestart(cause, isPlanned);
    Phase backingOff = new BackingOff(job.getRecord().epoch());
    phase = backingOff;
    job.leader()
        .loop()
        .scheduleEvent(
            delay,
            () -> {
              if (phase.equals(backingOff)) phase = new Waiting();
              reconcileJob();
            });
  }

  private void endAttempt(boolean deletesLocalFiles) {
    if (!(phase instanceof Attempting(var attempt))) return;
    attempt.broadcastCommand(new Command.Cancel(attempt.getId(), deletesLocalFiles));
    attempt.close();
    phase = new Waiting();
  }

  @Override
  public JobRecord completeSave(
      JobRecord saved, CheckpointManifest manifest, Optional<String> haltMessage) {
    Set<Kind> kinds = requests.assignCheckpoint(manifest.checkpoint());
    JobRecord record = saved.withWorkerCount(placements.getLastWorkerCount());
    if (kinds.stream().anyMatch(Kind::takesSavepoint))
      record = record.withCheckpoints(record.checkpoints().withSavepoint());
    if (manifest.isInputFinished())
      return record.withGoal(new Goal(JobState.FINISHED, "All input is published.", true));
    if (kinds.contains(Kind.STOP)) {
      for (StopRequest stop : pendingStops)
        record = stop.addRequestIds(record, manifest.checkpoint());
      return record.withGoal(createStoppedGoal(manifest.checkpoint()));
    }
    return haltMessage.isPresent()
        ? record.withGoal(
            new Goal(JobState.HALTED, RecordLimit.abbreviateMessage(haltMessage.get()), true))
        : record;
  }

  @Override
  public boolean isSavepoint(long checkpoint) {
    return requests.awaitsSavepoint(checkpoint);
  }

  @Override
  public Set<String> getVerifiedTables() {
    return verifier.getPreverifiedTables();
  }

  @Override
  public boolean isSubmissionUnsaved() {
    return isSubmissionUnsaved;
  }

  @Override
  public boolean isLastCheckpoint(long checkpoint) {
    return requests.awaitsLastCheckpoint(checkpoint);
  }

  @Override
  public boolean isLastCheckpointSaved() {
    return requests.hasLastCheckpoint();
  }

  static Goal createStoppedGoal(long checkpoint) {
    return new Goal(JobState.STOPPED, "Stopped with savepoint %d.".formatted(checkpoint), true);
  }

  @Override
  public void handleSaved(SavedChanges saved, CheckpointManifest manifest) {
    collector.recordSave(saved);
    isSubmissionUnsaved = false;
    isOutputChecked = true;
    restarts.recordSave(
        manifest.sources(),
        getAttempt().map(AttemptController::getInputEnds).orElse(InputEnds.UNKNOWN));
    requests.completeRequests(Kind.SAVEPOINT, saved.ref().checkpoint());
    if (requests.awaitsCheckpoint()) getAttempt().ifPresent(AttemptController::requestCheckpoint);
    reconcileJob();
  }

  @Override
  public void handlePublished(long checkpoint) {
    supervisor.recordPublication();
    epochStep = 1;
    job.manifests().evictUnneeded(job.getRecord().checkpoints());
    if (!job.getRecord().needsAttempt()) {
      endAttempt(job.getRecord().goal().state() == JobState.FINISHED);
      if (job.getRecord().goal().state() == JobState.STOPPED) requests.assignStops(checkpoint);
      requests.completeRequests(Kind.STOP, checkpoint);
      finishJob();
    } else {
      requests.completeRequests(Kind.HANDOVER, checkpoint);
      requests.completeRequests(Kind.UPGRADE, checkpoint);
      requests
          .completeRequests(Kind.RESTART, checkpoint)
          .filter(_ -> phase instanceof Attempting)
          .ifPresent(reason -> restartJob(reason, true, Duration.ZERO));
    }
    collector.collectIfDue();
    reconcileJob();
  }

  /** Returns how often the job has ended under this leader. */
  long getEndCount() {
    return endCount;
  }

  private void finishJob() {
    endCount++;
    pendingHalt = null;
    Goal goal = job.getRecord().goal();
    String state = goal.state().name().toLowerCase(Locale.ROOT);
    LOG.info("Job {} is {}: {}", job.getRecord().name(), state, goal.message());
    job.history().recordEnd(goal);
    String message = "The job is %s: %s".formatted(state, goal.message());
    requests.failRequests(EnumSet.allOf(Kind.class), message);
    getUpgrade().ifPresent(upgrade -> upgrade.refuseRequest(message));
  }

  /** Returns the status of a job that has a configuration. */
  public JobStatus buildStatus(Optional<String> metadataOutage) {
    JobStatusBuilder builder =
        new JobStatusBuilder(job, getAttempt().orElse(null), collector, monitor);
    if (phase instanceof Preparing(var preparation, _))
      return builder.buildStatus(JobState.WAITING, Optional.of(preparation.describeWait()));
    if (!isActive()) {
      return job.getRecord().needsAttempt()
          ? builder.buildStatus(
              JobState.CANCELLED,
              Optional.of("The job was interrupted; submit it again to continue."))
          : builder.buildStatus(job.getRecord().goal().state(), Optional.empty());
    }
    if (phase instanceof Attempting(var attempt))
      return builder.buildStatus(
          attempt.isRunning() ? JobState.RUNNING : JobState.RESTORING, metadataOutage);
    Optional<String> waitingReason =
        metadataOutage
            .or(placements::findShortage)
            .or(() -> RecordLimit.findAttemptExcess(job.getRecord()));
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
