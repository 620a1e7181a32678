package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.NamedSink;
import dev.weir.api.graph.SourceNode;
import dev.weir.runtime.checkpoint.HeldRecords;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.collection.ObjectTracker;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.JobScheduler;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.exchange.Exchange;
import dev.weir.runtime.exchange.ExchangeLayout;
import dev.weir.runtime.exchange.ExchangeMessage;
import dev.weir.runtime.exchange.FrameCodec;
import dev.weir.runtime.migration.ClockMigration;
import dev.weir.runtime.operator.OperatorException;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.ErasureStep;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.runtime.publish.OutputCopy;
import dev.weir.runtime.publish.OutputSender;
import dev.weir.runtime.publish.SessionSlot;
import dev.weir.runtime.publish.SinkPublishers;
import dev.weir.runtime.publish.StagedOutput;
import dev.weir.runtime.restore.DefinitionCheck;
import dev.weir.runtime.restore.SinkNames;
import dev.weir.runtime.spill.BufferBudget;
import dev.weir.runtime.spill.SpillStore;
import dev.weir.runtime.staging.IntakeGate;
import dev.weir.runtime.staging.StagedRowConverter;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.runtime.task.KeyErasure;
import dev.weir.runtime.task.Task;
import dev.weir.runtime.task.TaskEnvironment;
import dev.weir.runtime.task.TaskListener;
import dev.weir.runtime.task.TaskSnapshot;
import dev.weir.runtime.task.source.SourceTask;
import dev.weir.runtime.task.table.WorkerTables;
import dev.weir.state.KeyedStore;
import dev.weir.state.storage.ObjectNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of one job on this worker. Runs in the worker's event loop; the listener methods may
 * be called from any thread. Any failure ends it, and only a new epoch continues the job.
 */
final class WorkerAttempt implements TaskListener, Exchange.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerAttempt.class);

  private enum Phase {
    RESTORING,
    RESTORED,
    RUNNING,
    /** The tasks have stopped for a planned switch, and the attempt only publishes. */
    RETIRED,
    ENDED
  }

  /** What exists once the job's graph is built. */
  private record Parts(
      TaskEnvironment environment,
      TaskTable tasks,
      SinkPublishers publisher,
      TaskRestorer restorer,
      KeptWindows windows) {}

  private final WorkerContext context;
  private final Command.Deploy deployment;
  private final JobScheduler scheduler;
  private final Platform platform;
  private final EventLoop loop;
  private final Retrier retrier;
  private final ObjectTracker objects;
  private final BufferBudget budget;
  private final StagedOutput stagedOutput;
  private final IntakeGate gate;
  private final RestoreMeter restoreMeter;
  private final List<WorkerAddress> peers;
  private final JobCatalog.Lease lease = new JobCatalog.Lease();

  /** The commands that arrived before the job was loaded. */
  private final List<Command.AttemptCommand> earlyCommands = new ArrayList<>();

  private final Map<StoreKey, KeyedStore> openStores =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final CompletableFuture<Map<StoreKey, WarmStore>> warmStores;
  private final @Nullable SessionSlot previousSlot;
  private volatile @Nullable Parts parts;
  private Phase phase = Phase.RESTORING;
  private @Nullable CheckpointUploader uploader;
  private Report.@Nullable IntakeChanged reportedIntake;
  private boolean hasReportedTables;
  private volatile boolean mayDeferReaders;

  private final InputChecker inputChecker;

  private int missingLinkCount = Integer.MAX_VALUE;
  private int linkWaitTickCount;

  /** The attempt takes all that it can use from {@code warm}, and releases the rest. */
  WorkerAttempt(WorkerContext context, Command.Deploy deployment, @Nullable WarmStores warm) {
    warmStores =
        warm == null
            ? CompletableFuture.completedFuture(Map.of())
            : warm.handOverStores(deployment);
    previousSlot = warm == null ? null : warm.takeSessionSlot();
    if (previousSlot != null && deployment.workerIndex() > 0) previousSlot.close();
    this.context = context;
    this.deployment = deployment;
    restoreMeter = new RestoreMeter(context.platform().scheduler());
    scheduler = new JobScheduler(context.platform().scheduler());
    platform = context.platform().withScheduler(scheduler);
    loop = context.loop().createScope(scheduler);
    retrier = new Retrier(context.platform().scheduler());
    inputChecker =
        new InputChecker(
            loop, deployment.workerIndex() == 0, this::sendReport, this::handleFailure);
    objects =
        new ObjectTracker(
            context.platform().objects().withPrefix(JobRecord.getPrefix(getId().jobId())));
    budget = new BufferBudget(context.settings().stagedOutputLimitBytes());
    stagedOutput =
        new StagedOutput(
            objects,
            retrier,
            budget,
            new OutputSender(
                deployment,
                stream ->
                    getParts()
                        .environment()
                        .plan()
                        .getGraph()
                        .sinks()
                        .getSink(stream)
                        .hasSharedTransactions(),
                context.links()::sendOutput));
    gate = new IntakeGate(context.settings().stagedOutputLimitBytes(), this::handleIntakeChange);
    gate.setWatermarkLimits(HeldRecords.listWatermarkLimits(deployment.operators()));
    peers = new ArrayList<>(deployment.placement().workers());
    peers.remove(deployment.workerIndex());
  }

  AttemptId getId() {
    return deployment.attempt();
  }

  List<WorkerAddress> getPeers() {
    return peers;
  }

  /** The heap's reserve has room for the default of {@code --job-memory}. */
  long countDeclaredBytes() {
    long jobBytes = deployment.configuration().settings().jobMemoryBytes();
    return Math.max(0, jobBytes - JobSettings.DEFAULT_JOB_MEMORY_BYTES);
  }

  void setStagedLimitBytes(long byteCount) {
    gate.setStagedLimitBytes(byteCount);
    budget.setLimitBytes(byteCount);
    stagedOutput.releaseCopiesAboveLimit();
  }

  void restoreTasks() {
    checkLinks();
    loop.runBlocking(
        () -> retrier.callUntilSuccess("load the job", this::loadJob),
        job -> {
          var _ = warmStores.thenRunAsync(() -> tryRestoreTasks(job), loop);
        },
        thrown -> handleFailure(Failure.classifyFailure("load the job", thrown)));
  }

  private void tryRestoreTasks(JobCatalog.LoadedJob job) {
    try {
      if (DefinitionCheck.lacksUpsertShuffle(deployment.shape(), job.plan()))
        sendReport(new Report.InputGrew(getId()));
      else scheduler.runAction(() -> restoreTasks(job));
    } catch (Throwable thrown) { // It calls the job's connectors, in the worker's event loop.
      handleFailure(Failure.classifyFailure("start the job", thrown));
    }
  }

  /** Returns the job with the plan that all workers of the attempt have. Blocks. */
  private JobCatalog.LoadedJob loadJob() throws IOException {
    JobCatalog.LoadedJob job =
        context
            .catalog()
            .withLease(lease)
            .loadJob(
                getId().jobId(),
                deployment.configuration().definitionObject(),
                deployment.shape().parameters().keySet());
    scheduler.setClassLoader(job.classLoader());
    return JobScheduler.callWithClassLoader(
        job.classLoader(),
        () -> {
          DefinitionCheck.checkSameJob(
              deployment.shape(), job.getVersion(), context.settings().name());
          return job.withPlan(
              job.plan()
                  .orderSources(deployment.sources())
                  .adaptKeyCodecs(deployment.operatorShapes()));
        });
  }

  private void restoreTasks(JobCatalog.LoadedJob job) {
    ExecutionPlan plan = job.plan();
    restoreMeter.recordJobLoaded();
    ExchangeLayout layout =
        new ExchangeLayout(
            getId(),
            deployment.placement(),
            deployment.workerIndex(),
            deployment.firstCheckpoint(),
            plan.getUpstreamStages());
    Exchange exchange =
        new Exchange(layout, budget, context.links(), context.platform().scheduler(), this);
    var namer =
        ObjectNames.Namer.create(
            getId().epoch(), deployment.startId(), context.platform().scheduler().createNonce());
    SpillStore spills = new SpillStore(objects, retrier, budget, namer, deployment.workerIndex());
    TaskEnvironment environment =
        new TaskEnvironment(
            layout,
            plan,
            platform,
            exchange,
            gate,
            namer,
            spills,
            stagedOutput,
            deployment.shape(),
            new WorkerTables(plan.listSources()),
            this);
    TaskTable tasks = new TaskTable(plan, deployment.placement(), deployment.workerIndex());
    TaskRestorer restorer =
        new TaskRestorer(
            deployment,
            environment,
            context.stateBackend(),
            objects,
            retrier,
            restoreMeter,
            warmStores.resultNow(),
            openStores,
            () -> mayDeferReaders);
    parts =
        new Parts(
            environment,
            tasks,
            new SinkPublishers(
                platform,
                deployment,
                listSinks(plan),
                plan.listSources(),
                stagedOutput,
                new StagedRowConverter(stagedOutput, spills, scheduler),
                context.staleWrites(),
                this::postReport),
            restorer,
            job.windows());
    earlyCommands.forEach(this::handleCommand);
    earlyCommands.clear();
    IntStream.range(0, plan.getStageCount())
        .forEach(
            stage ->
                tasks
                    .getLocalTasks()
                    .forEach(
                        index ->
                            // The worker's loop outlives this attempt, so that a task which is
                            // restored too late is still released.
                            context
                                .loop()
                                .createScope(scheduler)
                                .runBlocking(
                                    () -> restorer.restoreTask(stage, index),
                                    task -> {
                                      tasks.addTask(stage, index, task);
                                      if (phase == Phase.RETIRED || phase == Phase.ENDED)
                                        task.cancel();
                                      if (tasks.isComplete()) checkLinks();
                                    },
                                    thrown ->
                                        handleFailure(
                                            classifyRestoreFailure(
                                                plan.getStageName(stage), thrown)))));
  }

  /**
   * An I/O failure of the job's code is no outage of the snapshot store, so it can halt the job.
   */
  private static Failure classifyRestoreFailure(String stageName, Throwable thrown) {
    return thrown instanceof OperatorException attributed
        ? Failure.classifyOperatorFailure(
            "The factory of the function %s failed".formatted(attributed.getOperatorName()),
            Objects.requireNonNull(attributed.getCause()))
        : Failure.classifyFailure("restore " + stageName, thrown);
  }

  /**
   * Opens missing links, and reports the attempt as restored once all links and tasks are ready.
   */
  void checkLinks() {
    if (phase != Phase.RESTORING) return;
    List<WorkerAddress> missingPeers =
        peers.stream().filter(peer -> !context.links().ensureLink(peer)).toList();
    if (missingPeers.size() < missingLinkCount) linkWaitTickCount = 0;
    missingLinkCount = Math.min(missingLinkCount, missingPeers.size());
    Parts current = parts;
    if (!missingPeers.isEmpty()) {
      if (linkWaitTickCount > Timeouts.CONNECTION_TICKS)
        handleFrameLoss(
            deployment.placement().workers().indexOf(missingPeers.getFirst()),
            "it cannot be opened");
    } else if (current != null && current.tasks().isComplete()) {
      phase = Phase.RESTORED;
      context
          .reporter()
          .accept(
              new Report.Restored(
                  getId(), restoreMeter.getTimings(), current.windows().getBytesPerTaskByStage()));
    }
  }

  void handleCommand(Command.AttemptCommand command) {
    if (phase == Phase.ENDED) return;
    if (parts == null) {
      earlyCommands.add(command);
      return;
    }
    switch (command) {
      case Command.EndTableLoad end ->
          getParts().environment().tables().endLoad(end.checkpoint(), end.generations());
      case Command.Start start -> startTasks(start);
      case Command.OpenSink _ -> getParts().publisher().preparePublication(previousSlot);
      case Command.DeferReaders _ -> mayDeferReaders = true;
      case Command.CheckOutput check -> checkOutput(check);
      case Command.Trigger trigger -> triggerCheckpoint(trigger);
      case Command.CheckInput check -> checkInput(check);
      case Command.PublicationCommand step -> getParts().publisher().handleCommand(step);
    }
  }

  private void startTasks(Command.Start start) {
    phase = Phase.RUNNING;
    TaskEnvironment environment = getParts().environment();
    getParts()
        .windows()
        .restoreWindows(
            environment.exchange(), environment.plan(), start.windowBytesPerTaskByStage());
    getParts()
        .tasks()
        .getSourceTasks()
        .forEach(task -> task.setReplayTarget(start.backlogFraction()));
    getParts().tasks().getTasks().forEach(Task::start);
    environment.exchange().startTimers();
    reportIntake();
  }

  private void checkOutput(Command.CheckOutput check) {
    new AttemptOutputCheck(check, loop, () -> sendReport(new Report.OutputChecked(getId())))
        .checkSinks(
            listSinks(getParts().environment().plan()), objects, retrier, this::handleFailure);
  }

  private List<NamedSink> listSinks(ExecutionPlan plan) {
    return SinkNames.listSinks(plan.getGraph(), deployment.shape().getOutput());
  }

  private void triggerCheckpoint(Command.Trigger trigger) {
    TaskTable tasks = getParts().tasks();
    stagedOutput.releasePublished(trigger.publishedCheckpoint());
    uploader =
        new CheckpointUploader(
            getParts().environment(),
            loop,
            retrier,
            objects,
            trigger.checkpoint(),
            tasks.getExpectedCount(),
            this::sendReport);
    if (trigger.isLast()) gate.recordLastCheckpoint(trigger.checkpoint());
    if (trigger.isScanComplete()) gate.recordScanComplete();
    gate.setWatermarkLimits(trigger.watermarkLimits());
    gate.setErasure(resolveErasure(trigger.erasure()));
    tasks.getSourceTasks().forEach(task -> task.setIdleClock(trigger.idleClocksBySource()));
    gate.recordTrigger(trigger.checkpoint(), context.platform().scheduler().getNanos());
    tasks.getTasks().forEach(Task::wakeUp);
    getParts().environment().exchange().recordTrigger(trigger.checkpoint());
  }

  /** A refusal precedes this worker's acknowledgement on its connection. */
  private @Nullable KeyErasure resolveErasure(@Nullable ErasureStep step) {
    if (step == null) return null;
    try {
      TaskTable tasks = getParts().tasks();
      KeyErasure erasure =
          KeyErasure.resolveErasure(step, getParts().environment().plan(), tasks.getTasks());
      if (tasks.getSourceTasks().stream().anyMatch(erasure::awaitsSource))
        sendReport(new Report.ErasureDelayed(getId()));
      return erasure;
    } catch (ConfigurationException refusal) {
      sendReport(new Report.ErasureRefused(getId(), String.valueOf(refusal.getMessage())));
      return null;
    }
  }

  private void checkInput(Command.CheckInput check) {
    List<SourceNode<?>> nodes = getParts().environment().plan().listSources();
    for (int index = 0; index < nodes.size(); index++) {
      SourceNode<?> node = nodes.get(index);
      SourceSnapshot source = check.sources().get(index);
      // Only a preparation migrates the clocks of an old manifest.
      if (ClockMigration.isDue(deployment.shape(), node, source))
        sendReport(new Report.InputGrew(getId()));
      else inputChecker.checkSource(node, source.listPositions(), check);
    }
  }

  void handleTick() {
    linkWaitTickCount++;
    checkLinks();
    // A task may be idle, or wait for a restore, without end, while others need its store's memory.
    if (parts != null && phase != Phase.ENDED) getParts().tasks().getTasks().forEach(Task::wakeUp);
  }

  void handleLinkDown(String peerId, String cause) {
    List<String> instanceIds =
        deployment.placement().workers().stream().map(WorkerAddress::instanceId).toList();
    if (phase != Phase.RESTORING && instanceIds.contains(peerId))
      handleFrameLoss(instanceIds.indexOf(peerId), cause);
  }

  /** Delivers a frame of this attempt. Called on network threads. */
  void receiveFrame(String peerId, FrameCodec.Frame frame) {
    getParts().environment().exchange().receiveFrame(peerId, frame);
  }

  /** Keeps another worker's rows for this one's shards. Called on network threads. */
  void receiveOutput(OutputCopy copy) {
    stagedOutput.addCopy(copy);
  }

  boolean hasEndOffsets() {
    return getParts().tasks().getSourceTasks().stream()
        .anyMatch(task -> !task.listEndOffsets().isEmpty());
  }

  long getReadChunkCount(String sink) {
    Parts current = parts;
    return current == null ? 0 : current.publisher().getReadChunkCount(sink);
  }

  AttemptMetrics measureTasks() {
    Parts current = parts;
    Optional<String> outage =
        retrier
            .findOutage()
            .or(inputChecker::findOutage)
            .or(context.platform().objects()::findOutage);
    if (current == null)
      return new AttemptMetrics(
          getId(), List.of(), outage.orElse(null), null, "", List.of(), false, 0, Map.of(), null);
    outage =
        outage.or(
            () ->
                current.tasks().getSourceTasks().stream()
                    .flatMap(task -> task.findOutage().stream())
                    .findFirst());
    return current
        .tasks()
        .measureTasks(
            getId(),
            context.platform().scheduler().getNanos(),
            outage.orElse(null),
            current.publisher().findWarning().orElse(null),
            gate.awaitsCheckpoint(),
            phase == Phase.RESTORING
                ? restoreMeter.getProgress()
                : objects.getStoredObjectCount()
                    + context.stateBackend().getVerifiedTableCount(getId().jobId()),
            current.publisher().measureDeliveryNanos());
  }

  /** Stops the tasks, whose rows go to {@code successor}. The publisher continues. */
  void retireTasks(WarmStores successor, boolean keepsSession) {
    if (phase == Phase.ENDED) return;
    successor.recordRetirement(phase == Phase.RUNNING ? openStores : Map.of());
    if (phase == Phase.RUNNING && keepsSession)
      successor.setSessionSlot(getParts().publisher().detachSlot());
    cancelTasks();
    phase = Phase.RETIRED;
    platform.observer().observeStep(ProtocolStep.TASKS_RETIRED);
  }

  private void cancelTasks() {
    Parts current = parts;
    if (current == null) return;
    current.environment().exchange().stopTimers();
    if (phase == Phase.RUNNING)
      current.windows().saveWindows(current.environment().exchange(), current.environment().plan());
    current.tasks().getTasks().forEach(Task::cancel);
  }

  void cancel() {
    if (phase == Phase.ENDED) return;
    if (phase != Phase.RETIRED) cancelTasks();
    var _ = warmStores.thenAccept(stores -> stores.values().forEach(WarmStore::close));
    phase = Phase.ENDED;
    loop.close();
    retrier.cancelCalls();
    lease.close();
    if (previousSlot != null) previousSlot.close();
    Parts current = parts;
    if (current == null) return;
    current.publisher().close();
    context.platform().scheduler().getBlockingExecutor().execute(this::deleteUnacknowledgedObjects);
    objects.scheduleTryDeletions(context.platform().scheduler());
  }

  /** The leader collects these only after a later publication, which a halted job never makes. */
  private void deleteUnacknowledgedObjects() {
    try {
      objects.deleteUnreportedObjects();
    } catch (IOException | RuntimeException failure) {
      LOG.debug("Cannot delete the unacknowledged objects of {}", getId(), failure);
    }
  }

  @Override
  public void handleSnapshot(TaskSnapshot snapshot) {
    loop.execute(() -> Objects.requireNonNull(uploader).addSnapshot(snapshot));
  }

  @Override
  public void handleErasureDelay() {
    postReport(new Report.ErasureDelayed(getId()));
  }

  @Override
  public void handleIntakeChange() {
    loop.execute(this::reportIntake);
  }

  @Override
  public void handleFailure(Failure failure) {
    postReport(new Report.Failed(getId(), failure));
  }

  @Override
  public void deliverMessage(int stage, int task, ExchangeMessage message) {
    getParts().tasks().getTask(stage, task).postMessage(message);
  }

  @Override
  public void wakeUpTask(int stage, int task) {
    getParts().tasks().getTask(stage, task).wakeUp();
  }

  @Override
  public void requestFlush(int stage, int task) {
    getParts().tasks().getTask(stage, task).requestFlush();
  }

  @Override
  public void handlePaceChange() {
    getParts().tasks().getSourceTasks().forEach(Task::wakeUp);
  }

  @Override
  public void handleFrameLoss(int peerIndex, String cause) {
    postReport(new Report.LinkFailed(getId(), peerIndex, cause));
  }

  private void reportIntake() {
    List<SourceTask<?>> sources = getParts().tasks().getSourceTasks();
    Report.IntakeChanged intake =
        new Report.IntakeChanged(
            getId(),
            sources.stream().allMatch(SourceTask::hasReachedReplayTarget),
            sources.stream().allMatch(SourceTask::isCaughtUp),
            sources.stream().allMatch(SourceTask::isFinished),
            gate.getRequestedCheckpoint());
    if (!intake.equals(reportedIntake)) sendReport(intake);
    reportedIntake = intake;
    if (getParts().environment().tables().hasTables()
        && !hasReportedTables
        && sources.stream().allMatch(SourceTask::isTableLoaded)) {
      hasReportedTables = true;
      sendReport(
          new Report.TablesLoaded(getId(), getParts().environment().tables().getGenerations()));
    }
  }

  private void postReport(Report report) {
    loop.execute(() -> sendReport(report));
  }

  private void sendReport(Report report) {
    context.reporter().accept(report);
    if (report instanceof Report.Published && previousSlot != null) previousSlot.close();
    if (report instanceof Report.Acknowledged stored) rehearseRestoreIfDue(stored);
    if (report instanceof Report.Failed || report instanceof Report.LinkFailed) {
      LOG.debug("Epoch {} of job {} ended: {}", getId().epoch(), deployment.jobName(), report);
      cancel();
    }
  }

  private void rehearseRestoreIfDue(Report.Acknowledged stored) {
    TaskRestorer restorer = getParts().restorer();
    if (!restorer.isRehearsalDue(stored.checkpoint())) return;
    loop.runBlocking(
        () -> {
          restorer.rehearseRestore(stored);
          return true;
        },
        _ -> {},
        thrown -> LOG.debug("Cannot rehearse a restore of job {}", deployment.jobName(), thrown));
  }

  private Parts getParts() {
    return Objects.requireNonNull(parts, "The job is not loaded yet");
  }
}
