package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.JarStore;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.coordinator.context.JobRecordStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.context.StoreRequests;
import dev.weir.runtime.coordinator.election.LeaderElection;
import dev.weir.runtime.coordinator.election.LeaderStoreCheck;
import dev.weir.runtime.coordinator.job.HeapReservations;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.job.Preparation;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.status.ProcessHistory;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership: the connected workers and all jobs. Runs in the coordinator's event loop.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** How long no further worker must have connected, before the leader counts as short of them. */
  private static final int SHORTAGE_TICKS = Timeouts.countTicks(Duration.ofSeconds(5));

  /**
   * Within this time, tasks leave a worker that is cut off from the store if another is connected.
   */
  private static final int STORE_STALL_TICKS = Timeouts.countTicks(Duration.ofSeconds(30));

  private static final Duration JAR_COLLECTION_PERIOD = Duration.ofHours(6);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  /** A shorter delay of the metadata store, as in a change of its server, is not reported. */
  private static final Duration UNCONFIRMED_STATUS_DELAY = Duration.ofSeconds(3);

  /** After a pause, the loss of the workers shows a replacement within this time. */
  private static final Duration PAUSE_CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final JobRegistry jobs;
  private final CommandRouter commands;
  private final WorkerDrainer drainer;
  private final HeapReservations reservations;
  private final LeaderStoreCheck storeCheck;
  private final ProcessHistory processHistory;
  private final Map<String, Long> startEventNanos = new LinkedHashMap<>();
  private long previousRenewalNanos;
  private long lastActiveNanos;
  private long pauseEndNanos;

  /** The polls of the election that must still name this term after a pause. */
  private int awaitedPollCount;

  private long confirmationNanos;
  private long confirmedLossCount;
  private int shortageTickCount;
  private int storeStallTickCount;
  private int workerCount;

  Leader(
      Platform platform,
      CoordinatorSettings settings,
      long term,
      EventLoop loop,
      StaleWriteCounter staleWrites,
      Runnable fenceHandler) {
    WorkerRegistry workers =
        new WorkerRegistry(
            platform.scheduler(), staleWrites, this::handleWorkerLoss, this::postReport);
    context =
        new LeaderContext(
            platform,
            settings,
            term,
            loop.createScope(),
            workers,
            staleWrites,
            new StoreRequests(workers, term),
            fenceHandler);
    lastActiveNanos = context.getNanos();
    jobs = new JobRegistry(context, this::createController);
    commands = new CommandRouter(context, jobs);
    drainer = new WorkerDrainer(context, jobs);
    reservations = new HeapReservations(workers, jobs.listJobs());
    storeCheck = new LeaderStoreCheck(context);
    processHistory = new ProcessHistory(context);
  }

  private void handleWorkerLoss(WorkerSession worker, String cause) {
    context.storeRequests().handleWorkerLoss(worker);
    jobs.listJobs().forEach(job -> job.handleWorkerLoss(worker, cause));
  }

  JobRegistry getJobs() {
    return jobs;
  }

  CommandRouter getCommands() {
    return commands;
  }

  WorkerDrainer getDrainer() {
    return drainer;
  }

  private void postReport(Connection connection, Report report) {
    context.loop().execute(() -> handleReport(connection, report));
  }

  long getTerm() {
    return context.term();
  }

  /** Records that the metadata store has just named this term as the current one. */
  void recordConfirmation() {
    detectPause();
    awaitedPollCount = Math.max(0, awaitedPollCount - 1);
    if (awaitedPollCount > 0) return;
    confirmationNanos = context.getNanos();
    confirmedLossCount = context.workers().getLossCount();
  }

  /** Returns whether the process has just been paused, and cannot know yet if it still leads. */
  boolean awaitsConfirmation() {
    detectPause();
    return awaitedPollCount > 0
        && context.getMillisSince(pauseEndNanos) < PAUSE_CONFIRMATION_TIMEOUT.toMillis();
  }

  private void detectPause() {
    if (context.getMillisSince(lastActiveNanos) > CONFIRMATION_TIMEOUT.toMillis()) {
      pauseEndNanos = context.getNanos();
      awaitedPollCount = 2; // The first may have begun before the pause.
    }
    lastActiveNanos = context.getNanos();
  }

  /**
   * Returns whether there is a sign of a takeover. Workers and standbys follow the highest term, so
   * an outage of the metadata store is more likely for as long as all standbys and one worker stay.
   */
  boolean mayBeReplaced() {
    return context.getMillisSince(confirmationNanos) > CONFIRMATION_TIMEOUT.toMillis()
        && context.workers().getLossCount() != confirmedLossCount;
  }

  /**
   * {@code silence} is the time since this coordinator has last heard the previous leader, which
   * last renewed its record at {@code previousRenewalNanos}.
   */
  void start(Duration silence, long previousRenewalNanos, boolean isHandover) {
    this.previousRenewalNanos = previousRenewalNanos;
    if (isHandover) processHistory.recordHandover();
    startEventNanos.put("last ping of the previous leader", context.getNanos() - silence.toNanos());
    startEventNanos.put("term began", context.getNanos());
    jobs.loadJobs();
    var _ = jobs.awaitJobsLoaded().thenRun(this::collectJars);
    context
        .loop()
        .repeatEvent(
            Timeouts.TICK,
            () -> {
              detectPause();
              context.workers().handleTick();
              jobs.listJobs().forEach(JobController::handleTick);
              context.storeRequests().handleTick(listActiveJobIds());
              jobs.getReads().handleTick();
              storeCheck.handleTick();
              processHistory.handleTick();
              commands.handleTick();
              countShortageTick();
              context
                  .workers()
                  .announceJobsIfDue(
                      () ->
                          new Command.RetainJobs(
                              listLoadedJobIds(), jobs.findStoredIds().orElse(null)));
            });
  }

  private void collectJars() {
    JarStore jars = new JarStore(context.platform().objects());
    List<String> definitionNames =
        jobs.listRecords().stream()
            .flatMap(
                record ->
                    Stream.ofNullable(record.configuration())
                        .map(
                            configuration ->
                                JobRecord.getPrefix(record.id())
                                    + configuration.definitionObject()))
            .toList();
    long epochMillis = context.platform().scheduler().getEpochMillis();
    context.loop().scheduleEvent(JAR_COLLECTION_PERIOD, this::collectJars);
    context
        .loop()
        .runBlocking(
            () -> {
              jars.deleteUnusedJars(definitionNames, epochMillis);
              return true;
            },
            _ -> {},
            failure -> LOG.warn("Cannot delete unused jars: {}", failure.getMessage()));
  }

  /** Returns the jobs whose code the workers may need. */
  private List<String> listLoadedJobIds() {
    return jobs.listJobs().stream()
        .filter(JobController::needsCode)
        .map(job -> job.getContext().getRecord().id())
        .toList();
  }

  private void countShortageTick() {
    int previousWorkerCount = workerCount;
    workerCount = context.workers().countAnswering();
    boolean isShort =
        workerCount == 0
            || (workerCount <= previousWorkerCount
                && jobs.streamAttempts().findAny().isEmpty()
                && jobs.listJobs().stream().anyMatch(JobController::needsWorkers));
    shortageTickCount = isShort ? shortageTickCount + 1 : 0;
    List<AttemptController> attempts = jobs.streamAttempts().toList();
    boolean isStalled =
        !attempts.isEmpty()
            && attempts.stream()
                .allMatch(attempt -> attempt.findStall(ServerId.STORES::equals).isPresent())
            && storeCheck.isReachable();
    storeStallTickCount = isStalled ? storeStallTickCount + 1 : 0;
  }

  /** Returns what this leader lacks. While any job can make progress, that is nothing. */
  LeaderElection.Connectivity getConnectivity() {
    if (shortageTickCount >= SHORTAGE_TICKS) return LeaderElection.Connectivity.LACKS_WORKERS;
    if (storeStallTickCount >= STORE_STALL_TICKS)
      return LeaderElection.Connectivity.LACKS_USABLE_WORKERS;

    return storeCheck.isCutOff()
        ? LeaderElection.Connectivity.LACKS_SNAPSHOT_STORE
        : LeaderElection.Connectivity.SUFFICIENT;
  }

  boolean hasStandby() {
    return !context.workers().getStandbys().isEmpty();
  }

  /** Completes when each running job has published a new checkpoint, or has ended. */
  CompletableFuture<Void> prepareHandover() {
    return CompletableFuture.allOf(
        jobs.listJobs().stream()
            .map(JobController::prepareHandover)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Completes when the next leader can tell this one's exit from a loss. */
  CompletableFuture<Void> recordShutdown() {
    return processHistory.recordShutdown();
  }

  void requestTakeover() {
    context.workers().releaseStandby(new Command.TakeOver(getTerm()));
  }

  void close() {
    context.loop().close();
    jobs.cancelCalls();
    jobs.listJobs().forEach(job -> job.getAttempt().ifPresent(AttemptController::close));
    context.workers().closeConnections();
  }

  private JobController createController(JobRecordStore store) {
    JobController job = new JobController(context, store, jobs::countTasks, reservations);
    if (job.isActive()) recordTakeover(job.getContext().history());
    return job;
  }

  private void recordTakeover(JobHistory history) {
    history.recordTakeover(
        "Coordinator %s became the leader".formatted(context.settings().name()),
        context.getMillisSince(previousRenewalNanos),
        processHistory.awaitPlannedShutdown());
    startEventNanos.forEach(history::recordEarlierEvent);
  }

  void handleReport(Connection connection, Report report) {
    WorkerSession worker = context.workers().findSession(connection);
    switch (report) {
      case Report.WorkerHello hello when worker == null && hello.term() == getTerm() ->
          context.workers().addWorker(connection, hello);
      case Report.StandbyHello hello when worker == null && hello.term() == getTerm() ->
          context.workers().addStandby(connection, hello.coordinator());
      case Report.Pong _ -> {
        if (worker != null) context.workers().recordPong(worker);
        else context.workers().recordStandbyPong(connection);
      }
      case Report.Heartbeat heartbeat when worker != null -> {
        boolean wasResponsive = worker.isResponsive();
        context.workers().recordHeartbeat(worker, heartbeat);
        if (!wasResponsive) jobs.listJobs().forEach(JobController::reconcileJob);
      }
      case Report.Leaving _ when worker != null -> {
        worker.markLeaving();
        processHistory.recordDeparture("worker", worker.getName());
      }
      case Report.Leaving _ -> {
        context
            .workers()
            .findStandby(connection)
            .ifPresent(standby -> processHistory.recordDeparture("standby", standby.name()));
        handleClose(connection, "it is stopping");
      }
      case Report.Prepared prepared when worker != null ->
          listPreparations().forEach(preparation -> preparation.handlePrepared(prepared));
      case Report.PrepareFailed failed when worker != null -> {
        if (failed.failure().haltCount() == 0) worker.recordFailedPreparation(context.getNanos());
        listPreparations().forEach(preparation -> preparation.handlePrepareFailed(failed));
      }
      case Report.SubscribeReads renewal when worker != null -> {
        // Another leader may have published since, so the worker's answers must expire.
        if (!isUnconfirmed()) jobs.renewReadSubscription(worker, renewal);
      }
      case Report.StoreProbePassed passed when worker != null ->
          storeCheck.recordPass(worker, passed.roundNumber());
      case Report.ProbePassed passed when worker != null -> {
        jobs.findClaimedJob(passed.jobName())
            .ifPresent(job -> job.getSupervisor().recordPass(worker, passed));
      }
      case Report.ServerProbed result when worker != null ->
          jobs.findClaimedJob(result.jobName())
              .ifPresent(job -> job.getServerSupervisor().recordResult(worker, result));
      case Report.StoreReport answer when worker != null ->
          context.storeRequests().handleReport(worker, answer);
      case Report.AttemptReport attemptReport when worker != null ->
          handleAttemptReport(worker, attemptReport);
      default -> handleClose(connection, "it broke the protocol");
    }
  }

  private List<Preparation> listPreparations() {
    return jobs.listJobs().stream().flatMap(job -> job.listPreparations().stream()).toList();
  }

  private Set<String> listActiveJobIds() {
    return jobs.listJobs().stream()
        .map(job -> job.getContext().getRecord())
        .filter(record -> record.goal().state().isActive())
        .map(JobRecord::id)
        .collect(Collectors.toSet());
  }

  private void recordUpload(JobController job, Report.Acknowledged acknowledgement) {
    context
        .storeRequests()
        .recordUpload(
            new StoreRequests.Upload(
                acknowledgement.attempt().jobId(),
                acknowledgement.checkpoint(),
                job.getAttempt().map(attempt -> attempt.getWorkers().size()).orElse(0),
                job.getContext().getConfiguration().settings().checkpointIntervalMillis(),
                acknowledgement.timings().uploadMillis()));
  }

  private void handleAttemptReport(WorkerSession worker, Report.AttemptReport report) {
    for (JobController job : jobs.listJobs()) {
      if (job.hasAttempt(report.attempt())) {
        if (report instanceof Report.Acknowledged acknowledgement)
          recordUpload(job, acknowledgement);
        job.handleReport(worker, report);
        return;
      }
    }
    if (report instanceof Report.Acknowledged)
      context.staleWrites().countRefusal(StaleWriteCounter.Boundary.ACKNOWLEDGEMENT);
  }

  /** Returns whether the metadata store has not named this term for a while. */
  private boolean isUnconfirmed() {
    return context.getMillisSince(confirmationNanos) > UNCONFIRMED_STATUS_DELAY.toMillis();
  }

  void handleClose(Connection connection, String cause) {
    context.workers().removeConnection(connection, cause);
  }

  CompletableFuture<Void> collectDefinitions() {
    return CompletableFuture.allOf(
        jobs.listJobs().stream()
            .map(job -> job.getDefinitions().finishCollection())
            .toArray(CompletableFuture<?>[]::new));
  }

  ClusterStatus buildStatus(ClusterStatus.CoordinatorStatus self, Optional<String> electionOutage) {
    return new ClusterStatus(
        true,
        isUnconfirmed(),
        getTerm(),
        context.platform().scheduler().getEpochMillis(),
        Stream.concat(Stream.of(self), context.workers().getStandbys().stream()).toList(),
        context.workers().listResponsive().stream()
            .map(worker -> worker.describeStatus(jobs.countTasks(worker)))
            .toList(),
        processHistory.listLosses(),
        jobs.buildStatuses(electionOutage),
        jobs.describeSubmissions(),
        context.staleWrites().getCounts());
  }
}
