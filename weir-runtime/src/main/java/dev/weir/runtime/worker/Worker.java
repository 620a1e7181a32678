package dev.weir.runtime.worker;

import dev.weir.api.internal.HeapBudget;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.OutageException;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.JobLoader;
import dev.weir.runtime.exchange.FrameCodec;
import dev.weir.runtime.exchange.PeerLinks;
import dev.weir.runtime.platform.MachineProbe;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.AttemptMetrics;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.LeaderConnection;
import dev.weir.runtime.protocol.LeaderRecord;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.runtime.publish.OutputCopy;
import dev.weir.runtime.read.ReadService;
import dev.weir.state.StateBackend;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks that the leader deploys. It keeps nothing that the job needs, so it may crash or
 * lose its disk at any time.
 *
 * <p>Invariant: a command or frame reaches an attempt only if it carries that attempt's epoch.
 */
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  /** The leader has asked for the jobs that a new worker must load by then. */
  private static final int READY_PING_COUNT = 4;

  private final Platform platform;
  private final WorkerAddress address;
  private final EventLoop loop;
  private final LeaderConnection leader;
  private final WorkerContext context;
  private final Prober prober;
  private final Preloader preloader;
  private final ReadService reads;
  private final Map<String, WorkerAttempt> attemptsByJobId = new ConcurrentHashMap<>();

  /** The attempts that only publish their last checkpoint, beside their successors. */
  private final Map<String, WorkerAttempt> retiredByJobId = new ConcurrentHashMap<>();

  private final Map<String, CallMonitor> monitorsByJobId = new ConcurrentHashMap<>();
  private final Map<String, WarmStores> warmStoresByJobId = new TreeMap<>();
  private final CacheIndex cacheIndex;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private boolean isDraining;
  private boolean isLeaving;
  private long pingCount;
  private long leaderTerm;
  private long firstTerm = Long.MAX_VALUE;
  private boolean isDeletingFiles;
  private Map<String, Long> reportedStaleWriteCounts = Map.of();

  public Worker(
      Platform platform,
      WorkerSettings settings,
      StateBackend stateBackend,
      JobLoader jobLoader,
      MachineProbe machine) {
    this.platform = platform;
    address =
        new WorkerAddress(
            settings.name(),
            platform.scheduler().createUniqueId(),
            platform.transport().getAddress());
    loop = new EventLoop(platform.scheduler(), platform.scheduler().getControlExecutor());
    leader = new LeaderConnection(platform, loop, new LeaderListener());
    context =
        new WorkerContext(
            platform,
            settings,
            loop,
            stateBackend,
            new JobCatalog(platform.objects(), jobLoader),
            new PeerLinks(platform.transport(), address.instanceId(), new LinkListener()),
            new StaleWriteCounter(),
            this::sendReport);
    prober = new Prober(context, machine);
    preloader = new Preloader(context);
    reads =
        new ReadService(
            new ReadService.Context(
                platform.scheduler(),
                loop,
                platform.objects(),
                stateBackend,
                new ReadCodeLoader(context.catalog()),
                leader::sendReport),
            settings.reads());
    cacheIndex =
        new CacheIndex(settings.cacheDirectory(), platform.scheduler().getBlockingExecutor());
  }

  private void sendReport(Report report) {
    if (report instanceof Report.AttemptReport step)
      findMonitor(step.attempt()).ifPresent(monitor -> monitor.recordReport(step));
    if (report instanceof Report.Failed failed && failed.failure().isClassUnusable())
      context.catalog().forgetClasses(failed.attempt().jobId());
    // The first publication may precede the next ping, and its lag depends on the end offsets.
    if (report instanceof Report.Restored restored
        && findAttempt(restored.attempt()).filter(WorkerAttempt::hasEndOffsets).isPresent())
      sendHeartbeat();
    leader.sendReport(report);
  }

  public ReadService getReads() {
    return reads;
  }

  public void start() {
    platform.transport().acceptConnections(context.links());
    loop.execute(leader::start);
    platform.scheduler().getBlockingExecutor().execute(MessageCodec::loadCodecs);
    loop.repeatEvent(Timeouts.TICK, this::handleTick);
  }

  /**
   * Has the leader move this worker's tasks at a checkpoint, and then stops the worker. The future
   * completes when the process may exit.
   */
  public CompletableFuture<Void> shutDown() {
    loop.execute(
        () -> {
          isLeaving = true;
          leader.sendReport(new Report.Leaving());
          loop.scheduleEvent(Timeouts.SHUTDOWN, this::close);
          loop.scheduleEvent(
              Timeouts.TICK, this::closeIfHandedOver); // Closing drops unsent frames.
        });
    return closed;
  }

  /** Runs {@code action} once this worker has joined a leader and loaded the jobs. */
  public void runWhenReady(Runnable action) {
    var _ = ready.thenRunAsync(action, platform.scheduler().getBlockingExecutor());
  }

  private void closeIfHandedOver() {
    if (isLeaving && listAttempts().isEmpty()) close();
  }

  /** Stops the worker in the background. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          leader.close("the worker is stopping");
          context.links().closeLinks();
          loop.close();
          closed.complete(null);
        });
  }

  private void handleTick() {
    leader.reportIfUnreachable();
    reads.handleTick();

    releaseWarmStores(WarmStores::countIdleTick);
    attemptsByJobId.values().forEach(WorkerAttempt::handleTick);
    context
        .links()
        .handleTick(
            Stream.concat(
                    preloader.getPeers().stream(),
                    attemptsByJobId.values().stream()
                        .flatMap(attempt -> attempt.getPeers().stream()))
                .map(WorkerAddress::instanceId)
                .collect(Collectors.toSet()));
  }

  private void sendHeartbeat() {
    reportedStaleWriteCounts = context.staleWrites().getCounts();
    List<AttemptMetrics> attempts =
        attemptsByJobId.values().stream().map(WorkerAttempt::measureTasks).toList();
    monitorsByJobId.keySet().retainAll(attemptsByJobId.keySet());
    leader.sendReport(
        new Report.Heartbeat(
            attempts,
            reportedStaleWriteCounts,
            isDraining,
            preloader.checkReadiness(),
            prober.measureProcessorTime(),
            prober.measureUsage(),
            TimeUnit.NANOSECONDS.toMillis(context.platform().scheduler().getNanos()),
            attempts.stream()
                .flatMap(
                    metrics ->
                        findMonitor(metrics.attempt()).stream()
                            .flatMap(monitor -> monitor.listStalls(metrics).stream()))
                .toList()));
  }

  private Optional<CallMonitor> findMonitor(AttemptId id) {
    return Optional.ofNullable(monitorsByJobId.get(id.jobId()))
        .filter(monitor -> monitor.getAttempt().equals(id));
  }

  private Optional<WorkerAttempt> findAttempt(AttemptId id) {
    return findAttempt(attemptsByJobId, id).or(() -> findAttempt(retiredByJobId, id));
  }

  private static Optional<WorkerAttempt> findAttempt(
      Map<String, WorkerAttempt> attempts, AttemptId id) {
    return Optional.ofNullable(attempts.get(id.jobId()))
        .filter(attempt -> attempt.getId().equals(id));
  }

  private List<WorkerAttempt> listAttempts() {
    return Stream.concat(attemptsByJobId.values().stream(), retiredByJobId.values().stream())
        .toList();
  }

  /** Returns the stores for the successor of {@code id}, and releases those of other attempts. */
  private WarmStores getWarmStores(AttemptId id) {
    releaseWarmStores(
        stores ->
            stores.getAttempt().jobId().equals(id.jobId()) && !stores.getAttempt().equals(id));
    return warmStoresByJobId.computeIfAbsent(id.jobId(), _ -> new WarmStores(context, id));
  }

  private void releaseWarmStores(Predicate<WarmStores> filter) {
    List<WarmStores> released = warmStoresByJobId.values().stream().filter(filter).toList();
    warmStoresByJobId.values().removeAll(released);
    released.forEach(WarmStores::close);
  }

  private void retireAttempt(Command.Retire command) {
    AttemptId id = command.attempt();
    WarmStores successor = getWarmStores(id);
    successor.recordRetirement(Map.of());
    findAttempt(attemptsByJobId, id)
        .ifPresent(
            attempt -> {
              // The cancel of an earlier retired attempt follows this command.
              Optional.ofNullable(retiredByJobId.put(id.jobId(), attempt))
                  .ifPresent(WorkerAttempt::cancel);
              attemptsByJobId.remove(id.jobId());
              attempt.retireTasks(successor, command.keepsSession());
            });
  }

  private void prepareJob(Command.Prepare command) {
    Platform retryingPlatform =
        platform.withObjects(new RetryingObjectStore(platform.objects(), platform.scheduler()));
    JobCatalog catalog = context.catalog().withRetries(platform.scheduler());
    loop.runBlocking(
        () -> {
          try (JobCatalog.Lease lease = new JobCatalog.Lease()) {
            JobPreparer preparer =
                new JobPreparer(
                    retryingPlatform, catalog.withLease(lease), command, address.name());
            return new Report.Prepared(
                command.requestId(), preparer.prepareJob(), preparer.listChangedSinks());
          }
        },
        leader::sendReport,
        thrown -> {
          // A running job repeats its preparation, so a lost object must count towards a halt.
          Failure failure =
              Failure.findMissingObject(thrown)
                  .filter(_ -> !command.isSubmission())
                  .orElseGet(() -> Failure.classifyFailure("start the job", thrown));
          if (failure.haltCount() > 1)
            LOG.warn("{}", failure.message(), Failure.ensurePrintable(thrown));
          leader.sendReport(
              new Report.PrepareFailed(
                  command.requestId(),
                  failure,
                  failure.haltCount() == 0 && OutageException.isOutage(thrown)));
        });
  }

  private void deployAttempt(Command.Deploy command) {
    WorkerAttempt previous = attemptsByJobId.get(command.attempt().jobId());
    if (previous != null && previous.getId().epoch() >= command.attempt().epoch()) {
      context.staleWrites().countRefusal(StaleWriteCounter.Boundary.COMMAND);
      return;
    }
    if (previous != null) previous.cancel();
    LOG.info(
        "Restoring tasks {} of job {} in epoch {}",
        command.placement().listTasks(command.workerIndex()),
        command.jobName(),
        command.attempt().epoch());
    WorkerAttempt attempt =
        new WorkerAttempt(context, command, warmStoresByJobId.remove(command.attempt().jobId()));
    attemptsByJobId.put(command.attempt().jobId(), attempt);
    monitorsByJobId.put(
        command.attempt().jobId(),
        new CallMonitor(context, prober, command, attempt::getReadChunkCount));
    divideStagedOutputLimit();
    cacheIndex.recordDeployment(command);
    context
        .catalog()
        .recordDeployment(command.attempt().jobId(), command.configuration().definitionObject());
    attempt.restoreTasks();
  }

  /** A job whose sink is down fills its limit, so the jobs share one. */
  private void divideStagedOutputLimit() {
    List<WorkerAttempt> attempts = listAttempts();
    double scale =
        HeapBudget.computeScale(
            context.settings().heapBytes(),
            attempts.stream().mapToLong(WorkerAttempt::countDeclaredBytes).sum());
    context.stateBackend().scaleHeapCaches(scale);
    long limitBytes = (long) (scale * (double) context.settings().stagedOutputLimitBytes());
    for (WorkerAttempt attempt : attempts)
      attempt.setStagedLimitBytes(limitBytes / attempts.size());
  }

  private void cancelAttempt(Command.Cancel command) {
    String jobId = command.attempt().jobId();
    findAttempt(command.attempt())
        .ifPresent(
            attempt -> {
              attempt.cancel();
              attemptsByJobId.remove(jobId, attempt);
              retiredByJobId.remove(jobId, attempt);
              divideStagedOutputLimit();
            });
    if (command.deletesLocalFiles()) {
      cacheIndex.removeJob(jobId);
      context.catalog().forgetJob(jobId);
      platform
          .scheduler()
          .getBlockingExecutor()
          .execute(() -> context.stateBackend().deleteLocalFiles(jobId));
    }
    closeIfHandedOver();
  }

  private void retainJobs(Command.RetainJobs command) {
    List<String> storedIds = command.storedIds();
    // One call at a time, because the disk may hang.
    if (storedIds != null && !isDeletingFiles) {
      isDeletingFiles = true;
      cacheIndex.retainJobs(storedIds);
      loop.runBlocking(
          () -> {
            context.stateBackend().retainLocalFiles(storedIds);
            return true;
          },
          _ -> isDeletingFiles = false,
          failure -> {
            isDeletingFiles = false;
            LOG.warn("Cannot delete the cached files of deleted jobs: {}", failure.toString());
          });
    }
    Set<String> retainedIds = new HashSet<>(command.jobIds());
    retainedIds.addAll(attemptsByJobId.keySet());
    context.catalog().retainJobs(retainedIds);
    preloader.retainJobs(retainedIds);
    releaseWarmStores(stores -> !retainedIds.contains(stores.getAttempt().jobId()));
  }

  private final class LeaderListener implements LeaderConnection.Listener {
    @Override
    public Optional<Report> createHello(LeaderRecord record) {
      if (record.term() != leaderTerm) {
        // The leader of the earlier term has counted these.
        context.staleWrites().subtractCounts(reportedStaleWriteCounts);
        reportedStaleWriteCounts = Map.of();
        leaderTerm = record.term();
      }
      pingCount = 0;
      preloader.reset();
      return Optional.of(
          new Report.WorkerHello(
              record.term(),
              firstTerm,
              address,
              context.settings().pid(),
              context.settings().coreCount(),
              context.settings().heapBytes(),
              cacheIndex.getRangesByJobId(),
              cacheIndex.getDeploymentsByJobId(),
              context.settings().reads().url()));
    }

    @Override
    public void handleCommand(Command command) {
      switch (command) {
        case Command.Ping _ -> {
          firstTerm = Math.min(firstTerm, leaderTerm);
          if (pingCount++ % 2 == 0) sendHeartbeat();
          if (pingCount > READY_PING_COUNT && !preloader.hasPendingLoads()) ready.complete(null);
        }
        case Command.WatchStandby _, Command.AnnounceTerm _ -> {} // For the LeaderConnection.
        case Command.TakeOver _ -> {} // For a standby.
        case Command.Drain _ -> isDraining = true;
        case Command.Prepare prepare -> prepareJob(prepare);
        case Command.Probe probe -> prober.probeServers(probe);
        case Command.ProbeStore probe -> prober.probeStore(probe);
        case Command.VerifyObjects verify ->
            context.stateBackend().reportSuspectObjects(verify.names());
        case Command.StoreCommand request -> new StoreCommands(context).startCommand(request);
        case Command.ProbeMachine probe -> prober.probeMachine(probe);
        case Command.UpdatePeers update -> preloader.updatePeers(update);
        case Command.LoadJob load -> preloader.loadJob(load);
        case Command.RetainJobs retain -> retainJobs(retain);
        case Command.ReadCommand read -> reads.handleCommand(read);

        case Command.WarmUp warmUp -> getWarmStores(warmUp.attempt()).warmUp(warmUp);
        case Command.Retire retire -> retireAttempt(retire);
        case Command.Deploy deploy -> deployAttempt(deploy);
        case Command.Cancel cancel -> cancelAttempt(cancel);
        case Command.AttemptCommand attemptCommand -> {
          findMonitor(attemptCommand.attempt())
              .ifPresent(monitor -> monitor.recordCommand(attemptCommand));
          findAttempt(attemptCommand.attempt())
              .ifPresentOrElse(
                  attempt -> attempt.handleCommand(attemptCommand),
                  () -> context.staleWrites().countRefusal(StaleWriteCounter.Boundary.COMMAND));
        }
      }
    }

    @Override
    public void handleDisconnect() {
      listAttempts().forEach(WorkerAttempt::cancel);
      attemptsByJobId.clear();
      retiredByJobId.clear();
      releaseWarmStores(_ -> true);
      closeIfHandedOver();
    }
  }

  private final class LinkListener implements PeerLinks.Listener {
    @Override
    public void handleLinkUp() {
      loop.execute(() -> attemptsByJobId.values().forEach(WorkerAttempt::checkLinks));
    }

    @Override
    public void handleFrame(String peerId, FrameCodec.Frame frame) {
      findAttempt(frame.attempt())
          .ifPresentOrElse(
              attempt -> attempt.receiveFrame(peerId, frame),
              () -> context.staleWrites().countRefusal(StaleWriteCounter.Boundary.FRAME));
    }

    @Override
    public void handleOutput(byte[] frame, int offset) {
      OutputCopy.Message message = OutputCopy.decodeMessage(frame, offset);
      findAttempt(message.attempt()).ifPresent(attempt -> attempt.receiveOutput(message.copy()));
    }

    @Override
    public void handleLinkDown(String peerId, String cause) {
      loop.execute(
          () -> attemptsByJobId.values().forEach(attempt -> attempt.handleLinkDown(peerId, cause)));
    }
  }
}
