package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.Durations;
import dev.weir.api.internal.ParameterLimit;
import dev.weir.api.source.RereadHistory;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.HeldRecords;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.OutputShape;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.collection.SavedChanges;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.coordinator.context.JobContext;
import dev.weir.runtime.coordinator.membership.InputEnds;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.ErasureStep;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Placement;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.ServerStall;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one epoch of a job: it deploys the tasks, starts them, and triggers and saves checkpoints.
 * Runs in the leader's event loop.
 *
 * <p>Invariants: one checkpoint is in flight at a time. It is saved only after all workers
 * acknowledged it in this epoch and its manifest is durable. It is never aborted: the attempt ends
 * instead.
 */
public final class AttemptController {
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration INPUT_CHECK_TIMEOUT = Duration.ofSeconds(5);

  /** A source that can be read but not checked blocks each attempt's first checkpoint again. */
  private static final Duration FIRST_INPUT_CHECK_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration WAKE_UP_TOLERANCE = Duration.ofMillis(10);

  private final JobContext job;
  private final AttemptId id;
  private final Placement placement;
  private final List<WorkerSession> workers;
  private final AttemptListener listener;
  private final EventLoop loop;
  private final Retrier retrier;
  private final CheckpointSchedule schedule;
  private final RecoveryTrace trace;
  private final InputCheck inputCheck;
  private final TriggerDelay triggerDelay = new TriggerDelay();
  private final InheritedWindows windows = new InheritedWindows();
  private final BitSet restoredWorkers = new BitSet();
  private final BitSet workersWithTables = new BitSet();
  private final Map<String, RereadHistory> tableGenerations = new TreeMap<>();
  private final AtomicLong saveCheckReadCount = new AtomicLong();
  private @Nullable CheckpointManifest savedManifest;
  private @Nullable Publications publications;
  private @Nullable PendingCheckpoint pending;
  private @Nullable ErasureGate erasureGate;
  private boolean isOutputChecked;
  private boolean isPublicationAllowed;
  private boolean isSinkRequested;
  private boolean isRetired;
  private boolean isSaveCheckRunning;
  private boolean isManifestDue;
  private boolean hasSavedCheckpoint;
  private boolean hasEndedTableLoad;
  private boolean isWakeUpScheduled;
  private long wakeUpNanos;
  private long nextCheckpoint;
  private long lastLoadCheckpoint;
  private long requestedCheckpoint;
  private int lastAcknowledgerIndex;
  private int pendingTickCount;
  private int restoreOutageTickCount;
  private List<Long> checkpointProgress = List.of();

  /**
   * Creates the attempt of the epoch that the record holds. {@code workers} are those of {@code
   * placement}. Unless {@code isOutputChecked}, it triggers nothing before the output is checked: a
   * record that has lost writes would reuse the numbers and object names of published checkpoints.
   */
  public AttemptController(
      JobContext job,
      Placement placement,
      List<WorkerSession> workers,
      boolean isOutputChecked,
      AttemptListener listener) {
    this.isOutputChecked = isOutputChecked;
    this.job = job;
    this.placement = placement;
    this.workers = workers;
    this.listener = listener;
    id = new AttemptId(job.getRecord().id(), job.getRecord().epoch());
    loop = job.leader().loop().createScope();
    retrier = new Retrier(job.leader().platform().scheduler());
    schedule =
        new CheckpointSchedule(
            Duration.ofMillis(job.getConfiguration().settings().checkpointIntervalMillis()),
            job.history().estimateLongerStep(),
            id.epoch() > 1,
            workers.size());
    trace = new RecoveryTrace(job);
    inputCheck = new InputCheck(id, workers, this::listSavedSources, job.leader()::getNanos);
    nextCheckpoint = job.getRecord().checkpoints().nextCheckpoint();
  }

  public AttemptId getId() {
    return id;
  }

  public Placement getPlacement() {
    return placement;
  }

  public List<WorkerSession> getWorkers() {
    return workers;
  }

  /** Is empty until the tasks are deployed. */
  public Optional<Publications> findPublications() {
    return Optional.ofNullable(publications);
  }

  private Publications getPublications() {
    return Objects.requireNonNull(publications, "The tasks are not deployed");
  }

  public boolean isDeployed() {
    return savedManifest != null;
  }

  public boolean isOutputChecked() {
    return isOutputChecked;
  }

  public boolean isRunning() {
    return restoredWorkers.cardinality() == workers.size();
  }

  /** Returns the first checkpoint that is not triggered yet. */
  public long getNextCheckpoint() {
    return nextCheckpoint;
  }

  public void deployTasks() {
    JobRecord record = job.getRecord();
    job.manifests()
        .loadManifest(
            Objects.requireNonNull(record.checkpoints().saved()),
            loop,
            retrier,
            manifest -> {
              savedManifest = manifest.resolvePendingKeys(record);
              publications =
                  new Publications(
                      job,
                      manifest.shape().getOutput(),
                      id,
                      placement,
                      workers,
                      loop,
                      retrier,
                      listener,
                      trace);
              for (int index = 0; index < workers.size(); index++)
                workers
                    .get(index)
                    .sendCommand(
                        DeploymentBuilder.buildDeployment(record, placement, savedManifest, index));
              trace.recordDeployment();
              if (!isOutputChecked)
                workers
                    .getFirst()
                    .sendCommand(new Command.CheckOutput(id, job.getRecord().checkpoints()));
              loop.execute(this::advanceProtocol);
            },
            this::handleManifestFailure);
  }

  /** If the metadata is a backup, a later checkpoint has made the saved manifest garbage. */
  private void handleManifestFailure(Failure failure) {
    if (!failure.isFatal()) {
      listener.handleFailure(failure);
      return;
    }
    loop.runBlocking(
        () -> new ObjectAudit(job.objects()).listNames(),
        names ->
            listener.handleFailure(
                ObjectAudit.findLaterManifest(names, job.getRecord())
                    .map(message -> new Failure(message, failure.haltCount()))
                    .orElse(failure)),
        _ -> listener.handleFailure(failure));
  }

  /** Handles a report that carries this attempt's epoch. */
  public void handleReport(WorkerSession worker, Report.AttemptReport report) {
    int workerIndex = workers.indexOf(worker);
    if (workerIndex < 0) return;
    switch (report) {
      case Report.Restored restored -> recordRestored(workerIndex, restored);
      case Report.SinkOpened _ -> trace.recordSinkOpened(worker.getName());
      case Report.TablesLoaded loaded -> recordTablesLoaded(workerIndex, loaded);
      case Report.WarmedUp _ -> {} // For the SwitchPlanner.
      case Report.OutputChecked _ -> isOutputChecked = true;
      case Report.IntakeChanged intake -> {
        schedule.recordIntake(workerIndex, intake);
        if (schedule.isCaughtUp()) trace.recordCaughtUp(worker.getName(), nextCheckpoint);
      }
      case Report.BarrierInjected barrier -> {
        if (pending != null) pending.addBarrier(workerIndex, barrier, job.leader().getNanos());
      }
      case Report.Acknowledged acknowledgement -> {
        if (pending != null
            && pending.addAcknowledgement(workerIndex, acknowledgement, job.leader().getNanos())) {
          trace.recordAcknowledged(acknowledgement.checkpoint(), worker.getName());
          lastAcknowledgerIndex = workerIndex;
          pending
              .findKeyConflict()
              .ifPresentOrElse(listener::handleFailure, () -> isManifestDue = true);
        }
      }
      case Report.Failed failed
          when !isRunning() && ParameterLimit.isExcessMessage(failed.failure().message()) ->
          listener.handleHeapExcess(worker, failed.failure().message());
      case Report.Failed failed -> {
        String damagedObject = failed.failure().damagedObject();
        // If the saved checkpoint needs it, the next snapshot repairs it or halts the job.
        if (damagedObject != null) job.reportSuspects(List.of(damagedObject));
        Failure failure = failed.failure().tolerateDamageOfEpoch(id.epoch());
        if (isRunning() && damagedObject == null) listener.handleTaskFailure(failure);
        else listener.handleFailure(failure);
      }
      case Report.LinkFailed failed ->
          listener.handleBrokenLink(worker, workers.get(failed.peerIndex()), failed.cause());
      case Report.InputChecked checked -> inputCheck.recordPass(checked);
      case Report.EndsFetched ends -> inputCheck.recordEnds(ends);
      case Report.ErasureRefused refused ->
          Objects.requireNonNull(pending).getErasure().recordRefusal(refused.message());
      case Report.ErasureDelayed _ -> Objects.requireNonNull(pending).getErasure().recordDelay();
      case Report.InputGrew _ -> listener.handleNewPartition();
      case Report.PublicationReport step -> getPublications().handleReport(workerIndex, step);
    }
    loop.execute(this::advanceProtocol);
  }

  private void recordRestored(int workerIndex, Report.Restored restored) {
    if (listener.isHaltPending()) return;
    restoredWorkers.set(workerIndex);
    trace.recordRestored(workers.get(workerIndex).getName(), restored.timings(), isRunning());
    windows.addWindows(restored.windowBytesPerTaskByStage());
    if (!isRunning()) return;
    Duration backlogAge =
        Duration.ofMillis(
            job.leader().platform().scheduler().getEpochMillis()
                - Objects.requireNonNull(job.getRecord().checkpoints().saved())
                    .triggerEpochMillis());
    broadcastCommand(
        new Command.Start(
            id, schedule.computeBacklogFraction(backlogAge), windows.computeMedians()));
    job.history().recordRunning();
    loop.scheduleEvent(schedule.recordStart(job.leader().getNanos()), this::advanceProtocol);
  }

  private void recordTablesLoaded(int workerIndex, Report.TablesLoaded loaded) {
    tableGenerations.putAll(loaded.generations());
    workersWithTables.set(workerIndex);
  }

  private void endTableLoadIfDue() {
    if (hasEndedTableLoad || workersWithTables.cardinality() < workers.size()) return;
    if (!inputCheck.checkTables()) return;
    hasEndedTableLoad = true;
    lastLoadCheckpoint = nextCheckpoint;
    broadcastCommand(new Command.EndTableLoad(id, nextCheckpoint, tableGenerations));
    schedule.requestCheckpoint(nextCheckpoint);
  }

  private void storeManifestIfDue() {
    if (pending == null || !inputCheck.checkWatermarks(pending) || !isManifestDue) return;
    isManifestDue = false;
    storeManifest(pending);
  }

  /** Returns a source for whose check the acknowledged checkpoint waits. */
  private Optional<String> findUncheckedSource() {
    return isManifestDue
        ? inputCheck.findUncheckedSource(Objects.requireNonNull(pending))
        : Optional.empty();
  }

  /** Returns whether the job's streams wait until its tables are read to their ends. */
  public boolean isLoadingTables() {
    return !hasEndedTableLoad && listSavedSources().stream().anyMatch(SourceSnapshot::isTable);
  }

  /**
   * Takes the age, at its trigger, of the oldest input that the published checkpoint left unread.
   */
  public void recordBacklog(Duration backlogAge) {
    schedule.recordBacklog(
        backlogAge,
        job.history().estimateCheckpointLatency(),
        findPublications().map(Publications::getSinkTimeout).orElse(Duration.ZERO));
  }

  /** Triggers the next checkpoint as soon as possible. */
  public void requestCheckpoint() {
    requestedCheckpoint = nextCheckpoint;
    schedule.requestCheckpoint(nextCheckpoint);
    advanceProtocol();
  }

  /** Call it once no earlier attempt publishes, and the record has all of their publications. */
  public void allowPublication() {
    isPublicationAllowed = true;
  }

  public boolean isPublicationAllowed() {
    return isPublicationAllowed;
  }

  /** Stops the tasks for a planned switch. Until {@link #close}, the attempt only publishes. */
  public void retireTasks(Collection<WorkerSession> nextWorkers, boolean keepsSession) {
    isRetired = true;
    WorkerSession.broadcastCommand(
        Stream.concat(workers.stream(), nextWorkers.stream()).distinct().toList(),
        new Command.Retire(id, keepsSession));
  }

  /** Starts the steps that are due. A publication and an input check need no restored task. */
  public void advanceProtocol() {
    if (savedManifest == null) return;
    if (isPublicationAllowed && !isSinkRequested) {
      isSinkRequested = true;
      broadcastCommand(new Command.OpenSink(id));
    }
    if (!isOutputChecked) return;
    if (isPublicationAllowed) getPublications().publishNext();
    if (isRetired) return;
    storeManifestIfDue();
    JobRecord record = job.getRecord();
    if (!record.goal().state().isActive() || listener.isLastCheckpointSaved()) return;
    inputCheck.requestPeriodicCheck(hasSavedCheckpoint);
    endTableLoadIfDue();
    ErasureStep erasure = advanceErasure(record.spec()).orElse(null);
    long nowNanos = job.leader().getNanos();
    if (!isRunning() || !schedule.isDue(nextCheckpoint, nowNanos, savedManifest.hasPendingKeys()))
      return;
    if (pending != null) {
      triggerDelay.recordWait(TriggerDelay.Cause.SAVE, nowNanos);
    } else if (getPublications().blocksTrigger(listener.isLastCheckpoint(nextCheckpoint))
        || defersTrigger(nowNanos)) {
      triggerDelay.recordWait(TriggerDelay.Cause.PUBLICATION, nowNanos);
    } else {
      triggerCheckpoint(record, savedManifest, erasure);
    }
  }

  /** Returns what the next checkpoint does for an erasure. None that loads tables does anything. */
  private Optional<ErasureStep> advanceErasure(JobSpec spec) {
    if (spec.erasure() == null || isLoadingTables() || nextCheckpoint <= lastLoadCheckpoint)
      return Optional.empty();
    long nowNanos = job.leader().getNanos();
    if (erasureGate == null || erasureGate.getGeneration() != spec.generation())
      erasureGate = new ErasureGate(spec, nowNanos);
    inputCheck.findEndOffsets(erasureGate.getStartNanos()).ifPresent(erasureGate::recordEndOffsets);
    Optional<ErasureStep> step = erasureGate.findNextStep(schedule.isInputFinished());
    if (step.isPresent()
        && pending == null
        && erasureGate.needsCheckpoint(schedule.isCaughtUp(), nowNanos))
      schedule.requestCheckpoint(nextCheckpoint);
    return step;
  }

  /** Returns whether the trigger waits for the sink, and schedules the end of that wait. */
  private boolean defersTrigger(long nowNanos) {
    long delayNanos =
        schedule.computeDelayNanos(nextCheckpoint, getPublications().estimateRemainingNanos());
    if (delayNanos == 0) return false;
    if (!isWakeUpScheduled || nowNanos + delayNanos - wakeUpNanos < -WAKE_UP_TOLERANCE.toNanos()) {
      isWakeUpScheduled = true;
      wakeUpNanos = nowNanos + delayNanos;
      loop.scheduleEvent(
          Duration.ofNanos(delayNanos),
          () -> {
            isWakeUpScheduled = false;
            advanceProtocol();
          });
    }
    return true;
  }

  private void triggerCheckpoint(
      JobRecord record, CheckpointManifest saved, @Nullable ErasureStep step) {
    TriggeredErasure erasure = new TriggeredErasure(record.spec(), step);
    if (step != null) Objects.requireNonNull(erasureGate).recordTrigger(job.leader().getNanos());
    triggerDelay.recordTrigger(job.leader().getNanos());
    pending =
        new PendingCheckpoint(
            nextCheckpoint, workers.size(), erasure, job.leader().platform().scheduler());
    pendingTickCount = 0;
    trace.recordTrigger(nextCheckpoint);
    boolean isLast = listener.isLastCheckpoint(nextCheckpoint);
    broadcastCommand(
        new Command.Trigger(
            id,
            nextCheckpoint++,
            record.checkpoints().getCompletedNumber(),
            isLast,
            !saved.hasPendingKeys(),
            HeldRecords.listWatermarkLimits(saved.operators()),
            saved.computeIdleClocks(),
            step));
    loop.scheduleEvent(schedule.recordTrigger(job.leader().getNanos()), this::advanceProtocol);
    job.leader().observeStep(ProtocolStep.CHECKPOINT_TRIGGERED);
  }

  private void storeManifest(PendingCheckpoint checkpoint) {
    job.leader().observeStep(ProtocolStep.CHECKPOINT_ACKNOWLEDGED);
    CheckpointManifest manifest =
        checkpoint
            .buildManifest(Objects.requireNonNull(savedManifest), placement.getParallelism())
            .withErasure(checkpoint.getErasure().getErasure())
            .withBacklog(job.getRecord().checkpoints());
    getPublications().beginEarly(manifest);
    isSaveCheckRunning = true;
    new SaveCheck(job, loop, retrier, listener, saveCheckReadCount)
        .checkObjects(savedManifest, manifest, () -> uploadManifest(checkpoint, manifest));
  }

  private void uploadManifest(PendingCheckpoint checkpoint, CheckpointManifest manifest) {
    isSaveCheckRunning = false;
    loop.runBlocking(
        () ->
            retrier.uploadObject(
                job.objects(),
                checkpoint.createManifestName(id.epoch()),
                CheckpointManifest.FORMAT.encodeDocument(manifest)),
        name -> saveCheckpoint(checkpoint, checkpoint.createRef(name), manifest),
        thrown -> listener.handleFailure(Failure.classifyFailure("store a manifest", thrown)));
  }

  /**
   * The change is queued while this attempt is the current one, so it precedes the next raise of
   * the epoch.
   */
  private void saveCheckpoint(
      PendingCheckpoint checkpoint, CheckpointRef ref, CheckpointManifest manifest) {
    job.leader().observeStep(ProtocolStep.MANIFEST_STORED);
    job.store()
        .updateRecord(
            record ->
                listener.completeSave(
                    checkpoint
                        .getErasure()
                        .completeSave(
                            record.withCheckpoints(record.checkpoints().withSaved(ref, manifest)),
                            manifest.checkpoint()),
                    manifest,
                    checkpoint.findHaltMessage()),
            () -> {
              job.leader().observeStep(ProtocolStep.CHECKPOINT_SAVED);
              pending = null;
              hasSavedCheckpoint = true;
              schedule.recordSave(job.leader().getNanos());
              savedManifest = manifest;
              if (erasureGate != null
                  && checkpoint.getErasure().hasCompletedStep(erasureGate.getGeneration()))
                erasureGate.recordStep(manifest.sources());
              job.manifests().addManifest(ref, manifest);
              getPublications().recordSave();
              JobStatus.CheckpointStatus status =
                  checkpoint.describeSaved(
                      manifest, job.objects().takeRequestCounts(), job.leader().getNanos());
              job.history().recordSave(status, manifest.output());
              trace.recordSave(status);
              listener.handleSaved(
                  new SavedChanges(
                      id.epoch(),
                      ref,
                      checkpoint.listObjectChanges(job.objects().takeChanges(Set.of()))),
                  manifest);
            });
  }

  /**
   * The timeouts stand still during an outage, which no recovery would end. A restore's continues
   * if {@code areServersReachable}, because the outage is then its worker's own.
   */
  public void handleTick(boolean areServersReachable) {
    List<Long> progress =
        Stream.concat(
                listMetrics().stream().map(AttemptMetrics::checkpointProgress),
                Stream.of(saveCheckReadCount.get()))
            .toList();
    if (!progress.equals(checkpointProgress)) pendingTickCount = 0;
    checkpointProgress = progress;
    if (!isRunning()) {
      if (savedManifest != null && (areServersReachable || !awaitsServer())) pendingTickCount++;
      deferReadersIfDue(areServersReachable);
      return;
    }
    advanceProtocol();
    if (isBlockedByUnreachableSource()) {
      listener.handleFailure(
          new Failure(
              "Checkpoint %d cannot be checked for new partitions, and a command or another source waits: %s"
                  .formatted(nextCheckpoint - 1, findOutage().orElseThrow()),
              0));
    } else if (pending != null
        && !awaitsServer()
        && ++pendingTickCount > Timeouts.countTicks(CHECKPOINT_TIMEOUT)) {
      listener.handleFailure(
          new Failure(
              "Checkpoint %d has made no progress for %s"
                  .formatted(nextCheckpoint - 1, Durations.formatDuration(CHECKPOINT_TIMEOUT)),
              0));
    }
  }

  /**
   * Returns whether a command or another stream waits behind the check of an unreachable source.
   * The next attempt reads nothing of that source, so its checkpoints need no check.
   */
  private boolean isBlockedByUnreachableSource() {
    if (pending == null || findUncheckedSource().isEmpty() || findFailure().isEmpty()) return false;
    boolean isRequested = requestedCheckpoint >= nextCheckpoint - 1;
    if (!isRequested && countStreams() == 1) return false;
    Duration timeout =
        isRequested || hasSavedCheckpoint ? INPUT_CHECK_TIMEOUT : FIRST_INPUT_CHECK_TIMEOUT;
    return job.leader().getMillisSince(pending.getAcknowledgedNanos()) > timeout.toMillis();
  }

  /**
   * A command or another stream must not wait for an input that is down. If a worker passes its
   * probe, the restore keeps waiting, so that it times out.
   */
  private void deferReadersIfDue(boolean areServersReachable) {
    boolean isBlocking =
        isDeployed()
            && !areServersReachable
            && awaitsServer()
            && (requestedCheckpoint >= nextCheckpoint || countStreams() > 1);
    if (isBlocking && ++restoreOutageTickCount == Timeouts.countTicks(INPUT_CHECK_TIMEOUT))
      broadcastCommand(new Command.DeferReaders(id));
  }

  private long countStreams() {
    return listSavedSources().stream().filter(source -> !source.isTable()).count();
  }

  private boolean awaitsServer() {
    return job.store().hasPendingChanges()
        || retrier.findOutage().isPresent()
        || workers.stream().anyMatch(worker -> worker.hasOutage(id));
  }

  /** Returns the workers for whose restore the attempt waits. */
  public List<WorkerSession> listRestoringWorkers() {
    return IntStream.range(0, workers.size())
        .filter(index -> !restoredWorkers.get(index))
        .mapToObj(workers::get)
        .toList();
  }

  /** Returns those workers if none has made progress for {@code timeout}, and otherwise none. */
  public List<WorkerSession> listStalledRestores(Duration timeout) {
    return pendingTickCount > Timeouts.countTicks(timeout) ? listRestoringWorkers() : List.of();
  }

  /** Returns the latest metrics of each worker that has sent any. */
  public List<AttemptMetrics> listMetrics() {
    return workers.stream()
        .flatMap(worker -> worker.getHeartbeat().attempts().stream())
        .filter(metrics -> metrics.attempt().equals(id))
        .toList();
  }

  public InputEnds getInputEnds() {
    return new InputEnds(
        listMetrics().stream().flatMap(metrics -> Stream.ofNullable(metrics.input())).toList(),
        schedule.hasTriggeredCaughtUp());
  }

  /** Returns the sources of the saved checkpoint, or none until its manifest is loaded. */
  public List<SourceSnapshot> listSavedSources() {
    return savedManifest == null ? List.of() : savedManifest.sources();
  }

  /** Returns the sinks of a deployed attempt. */
  public OutputShape getOutput() {
    return Objects.requireNonNull(savedManifest, "The tasks are not deployed").shape().getOutput();
  }

  /** Returns why {@code sink} publishes nothing: it fails, or does not respond. */
  public Optional<String> findSinkOutage(String sink) {
    return findPublications()
        .flatMap(current -> current.findOutage(sink))
        .or(() -> findStall(ServerId.ofSink(sink)::equals));
  }

  /**
   * Returns the message of a worker that gets no response from a server that passes {@code filter}.
   */
  public Optional<String> findStall(Predicate<ServerId> filter) {
    return workers.stream()
        .flatMap(worker -> worker.streamStalls(id))
        .filter(stall -> filter.test(stall.server()))
        .map(ServerStall::message)
        .findFirst();
  }

  /** Returns which store, input or sink the attempt waits for. */
  public Optional<String> findOutage() {
    return findFailure().or(() -> findStall(_ -> true));
  }

  /** Unlike a stall, a failure shows that a call is not merely slow. */
  private Optional<String> findFailure() {
    Optional<String> workerOutage =
        listMetrics().stream().flatMap(metrics -> Stream.ofNullable(metrics.outage())).findFirst();
    return retrier
        .findOutage()
        .or(
            () ->
                findPublications()
                    .flatMap(Publications::findOutage)
                    // The backlog of a sink that is down may have filled the snapshot store.
                    .map(outage -> workerOutage.map(first -> first + "; " + outage).orElse(outage)))
        .or(() -> workerOutage);
  }

  /**
   * Describes the checkpoint in flight, if it has waited for a worker, {@link InputCheck} or {@link
   * SaveCheck} for longer than {@code thresholdMillis}.
   */
  public Optional<String> findSlowCheckpoint(long thresholdMillis) {
    if (pending == null
        || job.leader().getMillisSince(pending.getTriggerNanos()) <= thresholdMillis)
      return Optional.empty();
    if (isManifestDue)
      return findUncheckedSource()
          .map(
              name ->
                  "Checkpoint %d waits until a worker has checked source %s for new partitions."
                      .formatted(nextCheckpoint - 1, name));
    if (isSaveCheckRunning)
      return Optional.of(
          "Checkpoint %d waits until the workers have verified its state in the snapshot store."
              .formatted(nextCheckpoint - 1));
    return pending.findMissingWorker().stream()
        .mapToObj(
            index ->
                "Checkpoint %d waits for worker %s."
                    .formatted(nextCheckpoint - 1, workers.get(index).getName()))
        .findFirst();
  }

  /**
   * Names what limits the frequency of checkpoints, if the latest one was triggered at least {@code
   * minDelay} after it was due.
   */
  public Optional<String> findCheckpointLimit(Duration minDelay) {
    return triggerDelay
        .findCause(minDelay)
        .map(
            cause ->
                switch (cause) {
                  case SAVE ->
                      "Each checkpoint waits until the previous one is saved. Worker %s acknowledged last."
                          .formatted(workers.get(lastAcknowledgerIndex).getName());
                  case PUBLICATION ->
                      "Checkpoints wait for the sink."
                          + getPublications().findLongestStep().map(" "::concat).orElse("");
                });
  }

  /**
   * Returns whether the workers limit the job: a sender is out of credit, other than for a trigger,
   * or the latest trigger has waited for the previous save.
   */
  public boolean isLimitedByWorkers() {
    List<AttemptMetrics> metrics = listMetrics();
    return triggerDelay.findCause(Duration.ZERO).equals(Optional.of(TriggerDelay.Cause.SAVE))
        || (metrics.stream().noneMatch(AttemptMetrics::awaitsCheckpoint)
            && metrics.stream().anyMatch(worker -> !worker.blockedChannel().isEmpty()));
  }

  /**
   * Ends the attempt on the leader. Workers end it on {@link Command.Cancel} or when their
   * connection closes.
   */
  public void close() {
    trace.closeTrace("attempt ended");
    loop.close();
    retrier.cancelCalls();
  }

  public void broadcastCommand(Command command) {
    WorkerSession.broadcastCommand(workers, command);
  }
}
