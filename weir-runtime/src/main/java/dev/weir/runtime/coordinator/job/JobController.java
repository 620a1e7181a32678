package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobRecord.Goal;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.attempt.AttemptListener;
import dev.weir.runtime.coordinator.attempt.GarbageCollector;
import dev.weir.runtime.coordinator.attempt.Publications;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.coordinator.context.JobRecordStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.context.ManifestCache;
import dev.weir.runtime.coordinator.context.RetainedCheckpoints;
import dev.weir.runtime.coordinator.job.CheckpointRequests.Kind;
import dev.weir.runtime.coordinator.membership.InputEnds;
import dev.weir.runtime.coordinator.membership.RestartPolicy;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.status.JobMonitor;
import dev.weir.runtime.coordinator.status.JobStatusBuilder;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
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
 * </pre>
 *
 * <p>Invariant: a preparation or an attempt starts only from a record with no pending change. An
 * attempt's epoch is durable before any worker learns it. Only one attempt publishes at a time,
 * which after a planned restart is first the {@link RetiredAttempt}.
 */
public final class JobController implements AttemptListener {
  private static final Logger LOG = LoggerFactory.getLogger(JobController.class);

  private static final int MAX_EPOCH_STEP = 1024;

  private sealed interface Phase {}

  /** An attempt starts as soon as the record asks for one and there are workers. */
  private record Waiting() implements Phase {}

  /** The attempt of {@code epoch} has ended, and the next must not start yet. */
  private record BackingOff(long epoch) implements Phase {}

  private record Preparing(Preparation preparation) implements Phase {}

  private record Attempting(AttemptController attempt) implements Phase {}

  private final JobContext job;
  private final HeapReservations reservations;
  private final PlacementPolicy placements;
  private final RestartPolicy restarts = new RestartPolicy();
  private final CheckpointRequests requests = new CheckpointRequests();
  private final SpecReconciler reconciler;
  private final JobHalter halter;
  private final JobPurger purger;
  private final SubmissionLeftovers leftovers;
  private final ColdStarts coldStarts;
  private final GarbageCollector collector;
  private final CollectionPause collectionPause;
  private final SavepointVerifier verifier;
  private final UnconfirmedSavepoints unconfirmedSavepoints;
  private final JobBackups backups;
  private final PublicationWaits publicationWaits;
  private final SavepointScheduler savepointScheduler;
  private final DefinitionCollector definitions;
  private final WorkerSupervisor supervisor;
  private final ServerSupervisor servers;
  private final JobMonitor monitor;
  private final SwitchPlanner switchPlanner;
  private final RecoveryWarmUp recoveryWarmUp;
  private final RetiredAttempt retired = new RetiredAttempt();
  private Phase phase = new Waiting();

  /**
   * Whether this term has raised the epoch, and a write of the retired attempt has come between.
   */
  private boolean isEpochUnused;

  /** Whether only a new submission continues the job, even if its record asks for an attempt. */
  private boolean isSuspended;

  /**
   * Whether the record was compared with the output in this term, and no preparation has failed
   * since.
   */
  private boolean isOutputChecked;

  private boolean isSubmissionUnsaved;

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
            new JobHistory(store.getRecord().name(), leader),
            new RetainedCheckpoints(store));
    placements = new PlacementPolicy(this, taskCounter, reservations);
    collector = new GarbageCollector(job);
    collectionPause = new CollectionPause(leader.getNanos());
    verifier = new SavepointVerifier(job);
    unconfirmedSavepoints = new UnconfirmedSavepoints(job, verifier);
    backups = new JobBackups(this);
    publicationWaits = new PublicationWaits(this);
    savepointScheduler = new SavepointScheduler(this);
    definitions = new DefinitionCollector(job);
    monitor = new JobMonitor(job);
    supervisor = new WorkerSupervisor(job, monitor, placements);
    servers = new ServerSupervisor(job, placements);
    reconciler = new SpecReconciler(this);
    switchPlanner = new SwitchPlanner(this);
    recoveryWarmUp = new RecoveryWarmUp(job, placements);
    halter = new JobHalter(this);
    purger = new JobPurger(job);
    leftovers = new SubmissionLeftovers(job);
    coldStarts = new ColdStarts(job, collector);
    isSuspended = !leader.settings().resumesJobs();
  }

  public void start() {
    if (isSuspended) {
      var _ =
          reconciler.recordFailure(
              job.getRecord().spec(),
              RequestException.createRefusal("The command's process has ended."));
    }
    reconciler.reconcileSpec();
    reconcileJob();
  }

  public void handleRecordChange(JobRecord previous) {
    Goal goal = job.getRecord().goal();
    if (goal.equals(Goal.CANCELLED) && !goal.equals(previous.goal())) {
      abortWork(goal);
      finishJob();
    }
    reconciler.reconcileSpec();
  }

  SpecReconciler getReconciler() {
    return reconciler;
  }

  SwitchPlanner getSwitchPlanner() {
    return switchPlanner;
  }

  public GarbageCollector getCollector() {
    return collector;
  }

  SavepointVerifier getVerifier() {
    return verifier;
  }

  public UnconfirmedSavepoints getUnconfirmedSavepoints() {
    return unconfirmedSavepoints;
  }

  public SavepointScheduler getSavepointScheduler() {
    return savepointScheduler;
  }

  public JobBackups getBackups() {
    return backups;
  }

  public PublicationWaits getPublicationWaits() {
    return publicationWaits;
  }

  public JobContext getContext() {
    return job;
  }

  public DefinitionCollector getDefinitions() {
    return definitions;
  }

  public Optional<AttemptController> getAttempt() {
    return phase instanceof Attempting(var attempt) ? Optional.of(attempt) : Optional.empty();
  }

  private Optional<Preparation> getPreparation() {
    return phase instanceof Preparing preparing
        ? Optional.of(preparing.preparation())
        : Optional.empty();
  }

  HeapReservations getReservations() {
    return reservations;
  }

  /** Returns whether the job could run if only {@code candidates} had tasks. */
  public boolean canRunOn(List<WorkerSession> candidates) {
    return placements.canRunOn(candidates);
  }

  PlacementPolicy getPlacements() {
    return placements;
  }

  public WorkerSupervisor getSupervisor() {
    return supervisor;
  }

  public ServerSupervisor getServerSupervisor() {
    return servers;
  }

  /** Returns whether the job would run if more workers were connected. */
  public boolean needsWorkers() {
    return getAttempt().isEmpty() && isActive() && placements.findShortage().isPresent();
  }

  public boolean isActive() {
    return !isSuspended && job.getRecord().needsAttempt();
  }

  /** Returns whether workers run the job, or may be asked to check it. */
  public boolean needsCode() {
    return isActive() || job.getRecord().spec().target() != null;
  }

  /** Starts whatever the job's record and the cluster allow. It may be called at any time. */
  public void reconcileJob() {
    placements.recordArrivals();
    switch (phase) {
      case Attempting(var attempt) -> {
        if (!retired.isPublishing() && !job.store().hasPendingChanges()) attempt.allowPublication();
        attempt.advanceProtocol();
      }
      case Preparing preparing -> {
        if (!job.store().hasPendingChanges()) preparing.preparation().ensureSent(null);
      }
      case Waiting _ -> {
        if (!canStartAttempt()) return;
        if (isEpochUnused) startAttempt();
        else raiseEpoch();
      }
      case BackingOff _ -> {}
    }
  }

  private boolean canStartAttempt() {
    return phase instanceof Waiting
        && !job.store().hasPendingChanges()
        && isActive()
        && placements.findShortage().isEmpty()
        // Workers that fail together then cost one restore.
        && !job.leader().workers().expectsLoss();
  }

  private Command.LoadJob createLoad(JobRecord.Configuration configuration) {
    return new Command.LoadJob(job.getRecord().id(), configuration.definitionObject());
  }

  public void handleTick() {
    publicationWaits.completeWaits();
    if (job.getRecord().isDeleted()) {
      purger.handleTick();
      return;
    }
    restarts.handleTick();
    backups.handleTick();
    halter.handleTick();
    retired.handleTick();
    completePlannedChanges();
    if (isActive()) placements.recordFailedLoads();
    reconcileJob();
    collectGarbage();
    definitions.collectIfDue();
    leftovers.deleteIfDue();
    coldStarts.releaseIfDue();
    if (isActive()) {
      verifier.handleTick();
      unconfirmedSavepoints.handleTick();
    }
    monitor.handleTick(getAttempt().orElse(null));
    getPreparation()
        .map(Preparation::getConfiguration)
        .map(this::createLoad)
        .or(() -> reconciler.getUpgrade().flatMap(Upgrade::findLoad))
        .or(() -> isActive() ? Optional.of(createLoad(job.getConfiguration())) : Optional.empty())
        .ifPresent(job.leader().workers()::preloadJob);
    reconciler.getUpgrade().ifPresent(Upgrade::checkShortage);
    if (!(phase instanceof Attempting(var attempt))) {
      // The next attempt has the current settings and workers, so it needs no restart.
      requests.failRequests(EnumSet.of(Kind.RESTART), "The job has no attempt to restart");
      if (reconciler.getUpgrade().isEmpty())
        requests.failRequests(EnumSet.of(Kind.UPGRADE), "The upgrade has ended");
      return;
    }
    if (attempt.isRunning() && !requests.hasRequest(Kind.RESTART))
      switchPlanner.handleTick(attempt, monitor.computeLagMillis());
    if (attempt.isRunning() && switchPlanner.getTargets().isEmpty())
      recoveryWarmUp.handleTick(attempt);
    reconciler.getUpgrade().ifPresent(upgrade -> upgrade.advanceStep(attempt));
    attempt.handleTick(servers.areServersReachable());
    getAttempt()
        .flatMap(supervisor::findCutLink)
        .ifPresent(
            link ->
                handleBrokenLink(link.reporter(), link.peer(), "its frames are not acknowledged"));
    getAttempt()
        .flatMap(servers::handleTick)
        .or(() -> getAttempt().flatMap(supervisor::handleTick))
        .ifPresent(cause -> restartJob(cause, false, Duration.ZERO));
  }

  /** Returns whether {@code id} is that of the current attempt or of the retired one. */
  public boolean hasAttempt(AttemptId id) {
    return retired.hasId(id)
        || getAttempt().filter(attempt -> attempt.getId().equals(id)).isPresent();
  }

  /** Handles a report of an attempt that passes {@link #hasAttempt}. */
  public void handleReport(WorkerSession worker, Report.AttemptReport report) {
    if (retired.hasId(report.attempt())) {
      retired.handleReport(worker, report);
      if (!retired.isPublishing()) reconcileJob();
      return;
    }
    if (report instanceof Report.WarmedUp warmedUp) switchPlanner.recordWarmUp(worker, warmedUp);
    supervisor.recordReport(worker, report);
    if (report instanceof Report.Failed failed && failed.failure().damagedObject() != null)
      verifier.recordDamage(List.of(failed.failure().damagedObject()));
    servers.handleReport(getAttempt().orElseThrow(), worker, report);
  }

  private void collectGarbage() {
    boolean isUpgradeSaving = reconciler.getUpgrade().filter(Upgrade::isSaving).isPresent();
    if (!collectionPause.tryBeginCollection(isUpgradeSaving, job.leader().getNanos())) return;
    collector.collectIfDue(getAttempt().filter(AttemptController::isOutputChecked).isPresent());
  }

  private void raiseEpoch() {
    job.store()
        .updateRecord(
            record ->
                coldStarts.recordAttempt(
                    record, record.withNextEpoch(epochStep, placements.countWorkers())),
            () -> {
              job.leader().observeStep(ProtocolStep.EPOCH_RAISED);
              // Workers keep their rows only for the very next epoch.
              isEpochUnused = retired.isPublishing();
              if (canStartAttempt()) startAttempt();
            });
  }

  private void startAttempt() {
    isEpochUnused = false;
    Optional<Placement> warmedUp = recoveryWarmUp.takePlacement();
    PlacementPolicy.Assignment assignment =
        placements.assignTasks(switchPlanner.takePlacement().or(() -> warmedUp));
    AttemptController attempt =
        new AttemptController(
            job, assignment.placement(), assignment.workers(), isOutputChecked, this);
    phase = new Attempting(attempt);
    restarts.recordAttempt(assignment.workers());
    supervisor.recordAttempt(assignment.workers());
    servers.recordAttempt();
    if (!retired.isPublishing()) attempt.allowPublication();
    attempt.deployTasks();
    if (requests.awaitsCheckpoint()) attempt.requestCheckpoint();
  }

  @Override
  public void handleHeapExcess(WorkerSession worker, String message) {
    placements.recordHeapExcess(worker, message);
    restartJob(message, false, Duration.ZERO);
  }

  /**
   * Stops the attempt, if any. Once a worker has accepted {@code next}, writes {@code acceptance}.
   */
  CompletableFuture<Void> runPreparation(
      Preparation next, BiFunction<JobRecord, CheckpointRef, JobRecord> acceptance) {
    getAttempt().ifPresent(next::preferPrimary);
    getAttempt()
        .ifPresent(
            attempt -> attempt.retireTasks(switchPlanner.getTargets(), /* keepsSession= */ false));
    endAttempt(false);
    Phase preparing = new Preparing(next);
    phase = preparing;
    reconcileJob();
    return next.getResult()
        .whenComplete(
            (_, _) -> {
              if (phase.equals(preparing)) phase = new Waiting();
            })
        .thenCompose(
            restorePoint ->
                job.store().updateRecord(record -> acceptance.apply(record, restorePoint)))
        .thenRun(
            () -> {
              isOutputChecked = true;
              restarts.recordProgress();
              reconcileJob();
            });
  }

  /** Precedes the write that accepts a submission, during which no attempt starts. */
  void recordSubmission(Optional<String> originJobId) {
    placements.recordSubmission(originJobId);
    isSubmissionUnsaved = true;
    isSuspended = false;
  }

  /** Publishes a new checkpoint, so that the next leader has little to replay. */
  public CompletableFuture<?> prepareHandover() {
    return getAttempt().filter(AttemptController::isRunning).isPresent()
        ? requestCheckpoint(Kind.HANDOVER, "")
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the preparations that may await a worker's answer. */
  public List<Preparation> listPreparations() {
    return Stream.concat(
            getPreparation().stream(), reconciler.getUpgrade().map(Upgrade::getTrial).stream())
        .toList();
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

  /** Ends all that is in progress, because the job is cancelled or halts. */
  void abortWork(Goal goal) {
    halter.discardPendingHalt();
    endAttempt(goal.state() == JobState.CANCELLED);
    RequestException refusal = RequestException.createRefusal(goal.message());
    reconciler.abortRun(refusal);
    getPreparation()
        .ifPresent(preparation -> preparation.getResult().completeExceptionally(refusal));
  }

  public void handleWorkerLoss(WorkerSession worker, String cause) {
    restarts.forgetWorker(worker);
    placements.recordWorkerLoss();
    listPreparations().forEach(preparation -> preparation.handleWorkerLoss(worker));
    retired.handleWorkerLoss(worker);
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
            message -> halter.haltJob(message, mayConcernOutput),
            () -> restartJob(failure.message(), false, restarts.countRestart()));
  }

  @Override
  public boolean isHaltPending() {
    return halter.isHaltPending();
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
      job.history()
          .recordRestart(
              "The input has a new partition, or an earlier release saved the job", true);
    Preparation preparation =
        new Preparation(
            this, new JobSpec.Target(job.getConfiguration(), false, null, List.of()), false);
    var _ =
        runPreparation(
                preparation,
                (record, saved) ->
                    record.withCheckpoints(record.checkpoints().withRestorePoint(saved)))
            .whenComplete(
                (_, _) ->
                    preparation
                        .findFailure()
                        .filter(_ -> isActive())
                        .ifPresent(this::handleFailedPreparation));
  }

  /** A copy of the job that has continued the output may have deleted the objects of this one. */
  private void handleFailedPreparation(Failure failure) {
    isOutputChecked = false;
    handleFailure(failure);
  }

  void restartJob(String cause, boolean isPlanned, Duration delay) {
    endAttempt(false);
    scheduleRestart(cause, isPlanned, delay);
  }

  /** Starts the next attempt while {@code attempt} publishes up to the saved {@code checkpoint}. */
  private void switchAttempt(AttemptController attempt, long checkpoint, String reason) {
    attempt.retireTasks(switchPlanner.getTargets(), /* keepsSession= */ true);
    retired.setAttempt(attempt, checkpoint);
    switchPlanner.recordAttemptEnd();
    scheduleRestart(reason, true, Duration.ZERO);
    job.leader().observeStep(ProtocolStep.ATTEMPT_RETIRED);
  }

  private void scheduleRestart(String cause, boolean isPlanned, Duration delay) {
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

  void endAttempt(boolean deletesLocalFiles) {
    retired.endAttempt();
    isEpochUnused = false;
    if (!(phase instanceof Attempting(var attempt))) return;
    attempt.broadcastCommand(new Command.Cancel(attempt.getId(), deletesLocalFiles));
    attempt.close();
    switchPlanner.recordAttemptEnd();
    phase = new Waiting();
  }

  @Override
  public JobRecord completeSave(
      JobRecord saved, CheckpointManifest manifest, Optional<String> haltMessage) {
    Set<Kind> kinds = requests.assignCheckpoint(manifest.checkpoint());
    JobRecord record = saved.withWorkerCount(placements.getLastWorkerCount());
    // A cancel or a halt may have overtaken the save.
    if (!record.goal().state().isActive()) return record;
    if (kinds.stream().anyMatch(Kind::takesSavepoint)) {
      record = record.withCheckpoints(record.checkpoints().withSavepoint());
      if (verifier.isPartlyRead(manifest.checkpoint()))
        record =
            record.withSavepointLog(record.savepointLog().withUnconfirmed(manifest.checkpoint()));
    }
    if (manifest.isInputFinished())
      return record.withGoal(new Goal(JobState.FINISHED, "All input is published.", true));
    if (kinds.contains(Kind.STOP))
      return record.withGoal(Goal.createStopped(manifest.checkpoint()));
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
  public CompletableFuture<SortedMap<String, String>> verifySavepoint(CheckpointManifest manifest) {
    return verifier.verifyLastCheckpoint(manifest);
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

  @Override
  public void handleSaved(SavedChanges saved, CheckpointManifest manifest) {
    collector.recordSave(saved);
    isSubmissionUnsaved = false;
    isOutputChecked = true;
    restarts.recordSave(
        manifest.sources(),
        getAttempt().map(AttemptController::getInputEnds).orElse(InputEnds.UNKNOWN));
    requests.completeRequests(Kind.SAVEPOINT, saved.ref().checkpoint());
    getAttempt().ifPresent(attempt -> continueAttempt(attempt, manifest));
    reconcileJob();
  }

  private void continueAttempt(AttemptController attempt, CheckpointManifest saved) {
    if (requests.hasOnlyRestartSaved()
        && attempt.isPublicationAllowed()
        && !saved.shape().getOutput().combinesCheckpoints()
        && job.getRecord().goal().state().isActive()) {
      switchAttempt(
          attempt,
          saved.checkpoint(),
          requests.completeRequests(Kind.RESTART, saved.checkpoint()).orElseThrow());
      return;
    }
    switchPlanner.sendWarmUps(attempt, saved);
    if (requests.awaitsCheckpoint()) attempt.requestCheckpoint();
  }

  @Override
  public void handlePublished() {
    servers.recordPublication(supervisor::isLagHigh);
    retired.handlePublished(job.getRecord().checkpoints().getCompletedNumber());
    epochStep = 1;
    job.manifests().evictUnneeded(job.getRecord().checkpoints());
    if (!job.getRecord().needsAttempt()) {
      endAttempt(job.getRecord().goal().state() == JobState.FINISHED);
      finishJob();
    } else {
      completePlannedChanges();
    }
    publicationWaits.completeWaits();
    collectGarbage();
    reconcileJob();
  }

  @Override
  public boolean awaitsPublication(String sink) {
    return publicationWaits.awaitsSink(sink);
  }

  private void completePlannedChanges() {
    if (!job.getRecord().goal().state().isActive()) return;
    long checkpoint =
        getAttempt()
            .flatMap(AttemptController::findPublications)
            .map(Publications::findReleasedCheckpoint)
            .orElse(job.getRecord().checkpoints().getCompletedNumber());
    requests.completeRequests(Kind.HANDOVER, checkpoint);
    requests.completeRequests(Kind.UPGRADE, checkpoint);
    requests
        .completeRequests(Kind.RESTART, checkpoint)
        .ifPresent(
            reason ->
                getAttempt()
                    .ifPresent(
                        attempt -> {
                          attempt.retireTasks(
                              switchPlanner.getTargets(), /* keepsSession= */ false);
                          restartJob(reason, true, Duration.ZERO);
                        }));
  }

  @Override
  public List<String> listAwaitedSinks() {
    return reconciler
        .getUpgrade()
        .map(upgrade -> upgrade.getTrial().listChangedSinks())
        .orElse(List.of());
  }

  void finishJob() {
    halter.discardPendingHalt();
    Goal goal = job.getRecord().goal();
    String state = goal.state().name().toLowerCase(Locale.ROOT);
    LOG.info("Job {} is {}: {}", job.getRecord().name(), state, goal.message());
    job.history().recordEnd(goal);
    String message = "The job is %s: %s".formatted(state, goal.message());
    requests.failRequests(EnumSet.allOf(Kind.class), message);
    if (reconciler.getUpgrade().isPresent())
      reconciler.abortRun(RequestException.createRefusal(message));
  }

  /** Returns the status of a job that has a configuration. */
  public JobStatus buildStatus(Optional<String> metadataOutage) {
    JobStatusBuilder builder =
        new JobStatusBuilder(
            job,
            getAttempt().orElse(null),
            collector,
            unconfirmedSavepoints.findDamage().or(savepointScheduler::findFailure),
            verifier.findProgress().or(backups::findProgress),
            monitor);
    if (phase instanceof Preparing(var preparation))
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
    Optional<String> waitingReason = metadataOutage.or(placements::findShortage);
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
