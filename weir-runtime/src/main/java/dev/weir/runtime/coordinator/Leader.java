package dev.weir.runtime.coordinator;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.JarStore;
import dev.weir.runtime.collection.ReadBudget;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.coordinator.attempt.AttemptController;
import dev.weir.runtime.coordinator.context.JobHistory;
import dev.weir.runtime.coordinator.context.JobRecordStore;
import dev.weir.runtime.coordinator.context.LeaderContext;
import dev.weir.runtime.coordinator.election.LeaderElection;
import dev.weir.runtime.coordinator.election.LeaderStoreCheck;
import dev.weir.runtime.coordinator.job.HeapReservations;
import dev.weir.runtime.coordinator.job.JobController;
import dev.weir.runtime.coordinator.job.JobOperations;
import dev.weir.runtime.coordinator.job.PendingSubmission;
import dev.weir.runtime.coordinator.job.RequestOutcomes;
import dev.weir.runtime.coordinator.job.StopRequest;
import dev.weir.runtime.coordinator.job.StoredCheckpoints;
import dev.weir.runtime.coordinator.membership.WorkerRegistry;
import dev.weir.runtime.coordinator.membership.WorkerSession;
import dev.weir.runtime.coordinator.status.ProcessHistory;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.state.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership: the connected workers and all jobs. Runs in the coordinator's event loop.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /** An earlier leader may create a job after this one has listed them. */
  private static final Duration JOB_LISTING_PERIOD = Duration.ofSeconds(5);

  /** How long no further worker must have connected, before the leader counts as short of them. */
  private static final int SHORTAGE_TICKS = Timeouts.countTicks(Duration.ofSeconds(5));

  private static final Duration JAR_COLLECTION_PERIOD = Duration.ofHours(6);

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(1);

  /** A shorter delay of the metadata store, as in a change of its server, is not reported. */
  private static final Duration UNCONFIRMED_STATUS_DELAY = Duration.ofSeconds(3);

  /** After a pause, the loss of the workers shows a replacement within this time. */
  private static final Duration PAUSE_CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  /** For this long after the start of a term, a healthy worker may still be connecting. */
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(10);

  private final LeaderContext context;
  private final long startNanos;
  private final Map<String, Retrier> retriersByJobName = new HashMap<>();
  private final HeapReservations reservations;
  private final LeaderStoreCheck storeCheck;
  private final ProcessHistory processHistory;
  private final SortedMap<String, JobController> jobsByName = new TreeMap<>();
  private final SavepointShares shares = new SavepointShares(jobsByName);
  private final RequestOutcomes<Void> changeOutcomes = new RequestOutcomes<>(jobsByName);
  private final RequestOutcomes<Long> stopOutcomes = new RequestOutcomes<>(jobsByName);
  private final Map<String, CompletableFuture<JobController>> claimsByName = new HashMap<>();
  private final Map<String, String> claimFailuresByName = new TreeMap<>();
  private final List<PendingSubmission> pendingSubmissions = new ArrayList<>();
  private final List<PendingSubmission> pendingUpgrades = new ArrayList<>();
  private final List<StopRequest> pendingStops = new ArrayList<>();
  private final CompletableFuture<Void> jobsLoaded = new CompletableFuture<>();
  private final Map<String, Long> startEventNanos = new LinkedHashMap<>();
  private long previousRenewalNanos;
  private long lastActiveNanos;
  private long pauseEndNanos;

  /** The polls of the election that must still name this term after a pause. */
  private int awaitedPollCount;

  private long confirmationNanos;
  private long confirmedLossCount;
  private int shortageTickCount;
  private int workerCount;

  Leader(
      Platform platform,
      CoordinatorSettings settings,
      long term,
      EventLoop loop,
      StaleWriteCounter staleWrites,
      ReadBudget readBudget,
      Runnable fenceHandler) {
    WorkerRegistry workers =
        new WorkerRegistry(
            platform.scheduler(),
            staleWrites,
            (worker, cause) ->
                jobsByName.values().forEach(job -> job.handleWorkerLoss(worker, cause)),
            this::postReport);
    context =
        new LeaderContext(
            platform,
            settings,
            term,
            loop.createScope(),
            workers,
            staleWrites,
            readBudget,
            fenceHandler);
    startNanos = context.getNanos();
    lastActiveNanos = startNanos;
    reservations = new HeapReservations(workers, jobsByName.values());
    storeCheck = new LeaderStoreCheck(context);
    processHistory = new ProcessHistory(context);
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

  /** Completes once every job that existed at the start of the term is claimed. */
  CompletableFuture<Void> awaitJobsLoaded() {
    return jobsLoaded;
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
    loadJobs();
    var _ = jobsLoaded.thenRun(this::collectJars);
    context
        .loop()
        .repeatEvent(
            Timeouts.TICK,
            () -> {
              detectPause();
              context.workers().handleTick();
              jobsByName.values().forEach(JobController::handleTick);
              storeCheck.handleTick();
              processHistory.handleTick();
              shares.releaseUnusedShares();
              countShortageTick();
              context.workers().announceJobsIfDue(this::listLoadedJobIds);
            });
  }

  private void collectJars() {
    JarStore jars = new JarStore(context.platform().objects());
    List<String> definitionNames =
        jobsByName.values().stream()
            .map(job -> job.getContext().getRecord())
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
    return jobsByName.values().stream()
        .filter(job -> job.isActive() || job.getPreparation().isPresent())
        .map(job -> job.getContext().getRecord().id())
        .toList();
  }

  private void countShortageTick() {
    int previousWorkerCount = workerCount;
    workerCount = context.workers().countAnswering();
    boolean isShort =
        workerCount == 0
            || (workerCount <= previousWorkerCount
                && streamAttempts().findAny().isEmpty()
                && jobsByName.values().stream().anyMatch(JobController::needsWorkers));
    shortageTickCount = isShort ? shortageTickCount + 1 : 0;
  }

  /** Returns what this leader lacks. While any job can make progress, that is nothing. */
  LeaderElection.Connectivity getConnectivity() {
    if (shortageTickCount >= SHORTAGE_TICKS) return LeaderElection.Connectivity.LACKS_WORKERS;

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
        jobsByName.values().stream()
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
    retriersByJobName.values().forEach(Retrier::cancelCalls);
    jobsByName.values().forEach(job -> job.getAttempt().ifPresent(AttemptController::close));
    context.workers().closeConnections();
  }

  private void loadJobs() {
    context
        .loop()
        .runBlocking(
            () -> context.platform().metadata().listChildren(JobRecord.PARENT_KEY),
            names -> {
              var _ =
                  CompletableFuture.allOf(
                          names.stream().map(this::claimJob).toArray(CompletableFuture<?>[]::new))
                      .whenComplete((_, _) -> jobsLoaded.complete(null));
              context.loop().scheduleEvent(JOB_LISTING_PERIOD, this::loadJobs);
            },
            _ -> context.loop().scheduleEvent(Timeouts.TICK, this::loadJobs));
  }

  private Retrier getRetrier(String jobName) {
    return retriersByJobName.computeIfAbsent(
        jobName, _ -> new Retrier(context.platform().scheduler()));
  }

  /** A claim that fails is forgotten, so the next listing or submission repeats it. */
  private CompletableFuture<JobController> claimJob(String name) {
    return claimsByName.computeIfAbsent(
        name,
        _ -> {
          CompletableFuture<JobController> claim = new CompletableFuture<>();
          Retrier retrier = getRetrier(name);
          context
              .loop()
              .runBlocking(
                  () ->
                      retrier.callUntilSuccess(
                          "use the metadata store",
                          () -> JobRecordStore.claimJob(context, retrier, name)),
                  store -> {
                    if (store.isEmpty()) {
                      context.staleWrites().countRefusal(StaleWriteCounter.Boundary.METADATA);
                      context.fenceHandler().run();
                      return;
                    }
                    JobController job =
                        new JobController(context, store.get(), this::countTasks, reservations);
                    jobsByName.put(name, job);
                    if (job.isActive()) recordTakeover(job.getContext().history());
                    claimFailuresByName.remove(name);
                    job.reconcileJob();
                    claim.complete(job);
                  },
                  failure -> {
                    String message =
                        "Cannot load the job %s: %s".formatted(name, failure.getMessage());
                    if (!message.equals(claimFailuresByName.put(name, message)))
                      LOG.error("{}", message);
                    var _ = claimsByName.remove(name);
                    claim.completeExceptionally(
                        new RequestException(RequestException.Reason.UNLOADED, message));
                  });
          return claim;
        });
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
        if (!wasResponsive) jobsByName.values().forEach(JobController::reconcileJob);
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
          jobsByName.values().forEach(job -> job.handlePrepared(prepared));
      case Report.PrepareFailed failed when worker != null -> {
        if (failed.failure().haltCount() == 0) worker.recordFailedPreparation(context.getNanos());
        jobsByName.values().forEach(job -> job.handlePrepareFailed(failed));
      }
      case Report.StoreProbePassed passed when worker != null ->
          storeCheck.recordPass(worker, passed.roundNumber());
      case Report.ProbePassed passed when worker != null -> {
        JobController job = jobsByName.get(passed.jobName());
        if (job != null) job.getSupervisor().recordPass(worker, passed);
      }
      case Report.AttemptReport attemptReport when worker != null ->
          handleAttemptReport(worker, attemptReport);
      default -> handleClose(connection, "it broke the protocol");
    }
  }

  private void handleAttemptReport(WorkerSession worker, Report.AttemptReport report) {
    for (JobController job : jobsByName.values()) {
      if (job.getAttempt()
          .filter(attempt -> attempt.getId().equals(report.attempt()))
          .isPresent()) {
        job.handleReport(worker, report);
        return;
      }
    }
    if (report instanceof Report.Acknowledged)
      context.staleWrites().countRefusal(StaleWriteCounter.Boundary.ACKNOWLEDGEMENT);
  }

  void handleClose(Connection connection, String cause) {
    context.workers().removeConnection(connection, cause);
  }

  /** Waits for a submission, upgrade or rescale with {@code requestId} that is undecided. */
  CompletableFuture<Boolean> awaitAcceptance(String jobName, @Nullable String requestId) {
    return changeOutcomes
        .awaitAttempt(jobName, requestId)
        .thenApply(_ -> hasAcceptedRequest(jobName, requestId));
  }

  private boolean hasAcceptedRequest(String jobName, @Nullable String requestId) {
    JobController job = jobsByName.get(jobName);
    if (job == null) return false;
    JobRecord record = job.getContext().getRecord();
    return record.hasRequestId(requestId) || record.findPublishedStop(requestId).isPresent();
  }

  /** A refused submission or cancel leaves a record without a configuration, which is no job. */
  private @Nullable JobController findConfiguredJob(String name) {
    JobController job = jobsByName.get(name);
    return job == null || job.getContext().getRecord().configuration() == null ? null : job;
  }

  CompletableFuture<Void> submitJob(JobSubmission submission, @Nullable String requestId) {
    if (hasAcceptedRequest(submission.name(), requestId))
      return CompletableFuture.completedFuture(null);
    return runWithdrawable(
        new PendingSubmission(submission, requestId), pendingSubmissions, this::startSubmission);
  }

  CompletableFuture<Void> upgradeJob(JobSubmission submission, @Nullable String requestId) {
    JobOperations job = findJob(submission.name());
    return runWithdrawable(
        new PendingSubmission(submission, requestId), pendingUpgrades, job::upgradeJob);
  }

  /** Keeps {@code pending} in {@code pendingRequests} while its {@code operation} runs. */
  private CompletableFuture<Void> runWithdrawable(
      PendingSubmission pending,
      List<PendingSubmission> pendingRequests,
      Function<PendingSubmission, CompletableFuture<Void>> operation) {
    return changeOutcomes.runAttempt(
        pending.getSubmission().name(),
        pending.getRequestId(),
        () -> {
          pendingRequests.add(pending);
          return CompletableFuture.completedFuture(pending)
              .thenCompose(operation)
              .whenComplete((_, _) -> pendingRequests.remove(pending));
        });
  }

  CompletableFuture<Void> rescaleJob(String name, int parallelism, @Nullable String requestId) {
    JobOperations job = findJob(name);
    return changeOutcomes.runAttempt(name, requestId, () -> job.rescaleJob(parallelism, requestId));
  }

  private static List<PendingSubmission> filterByJob(
      List<PendingSubmission> requests, String jobName) {
    return requests.stream()
        .filter(pending -> pending.getSubmission().name().equals(jobName))
        .toList();
  }

  private CompletableFuture<Void> startSubmission(PendingSubmission submission) {
    SavepointOrigin requested = submission.getSubmission().origin();
    String name = submission.getSubmission().name();
    if (requested == null || hasStartedFrom(name, requested)) return submitJob(submission, null);
    if (findConfiguredJob(requested.jobName()) != null) {
      JobOperations job = findJob(requested.jobName());
      Command.Origin origin =
          new Command.Origin(
              job.controller().getContext().getRecord().id(),
              List.of(job.findSavepointForFork(requested.checkpoint(), name)),
              requested.isInputReplaced(),
              /* continuesOutput= */ false,
              /* isShared= */ true);
      return claimJob(name)
          .thenCompose(fork -> shares.submitFork(job.controller(), fork, submission, origin));
    }
    CompletableFuture<Command.Origin> storedOrigin = new CompletableFuture<>();
    long epochMillis = context.platform().scheduler().getEpochMillis();
    ObjectStore objects =
        new RetryingObjectStore(context.platform().objects(), context.platform().scheduler());
    context
        .loop()
        .runBlocking(
            () -> StoredCheckpoints.findOrigin(objects, requested, epochMillis),
            storedOrigin::complete,
            storedOrigin::completeExceptionally);
    return storedOrigin.thenCompose(origin -> submitJob(submission, checkOutputEnded(origin)));
  }

  /** Reads only the job's record, because the savepoint may have been deleted since. */
  private boolean hasStartedFrom(String jobName, SavepointOrigin requested) {
    JobController job = jobsByName.get(jobName);
    JobController parent = findConfiguredJob(requested.jobName());
    String parentId = parent == null ? requested.jobName() : parent.getContext().getRecord().id();
    return job != null
        && new JobRecord.Origin(parentId, requested.checkpoint(), requested.isInputReplaced())
            .equals(job.getContext().getRecord().origin());
  }

  /** The check of an old output settles its transactions, which would fence a running job. */
  private Command.Origin checkOutputEnded(Command.Origin origin) {
    for (JobController job : jobsByName.values()) {
      JobRecord record = job.getContext().getRecord();
      if (origin.continuesOutput()
          && record.id().equals(origin.jobId())
          && (job.isActive() || job.getPreparation().isPresent())) {
        throw new RequestException(
            RequestException.Reason.REFUSED,
            "The job %s, which has the id %s, is running, so its output has no end to continue. Stop it first, or add --ignore-old-output to get a copy of its state."
                .formatted(record.name(), record.id()));
      }
    }
    return origin;
  }

  private CompletableFuture<Void> submitJob(
      PendingSubmission submission, Command.@Nullable Origin origin) {
    return claimJob(submission.getSubmission().name())
        .thenCompose(job -> new JobOperations(job).submitJob(submission, origin));
  }

  CompletableFuture<Void> deleteSavepoint(String jobName, long checkpoint) {
    JobOperations job = findJob(jobName);
    String jobId = job.controller().getContext().getRecord().id();
    if (jobsByName.values().stream()
        .flatMap(other -> other.getPreparation().stream())
        .anyMatch(preparation -> preparation.copiesSavepoint(jobId, checkpoint))) {
      throw new RequestException(
          RequestException.Reason.REFUSED, "A new job is copying savepoint " + checkpoint);
    }
    return job.deleteSavepoint(checkpoint);
  }

  /** Also withdraws all earlier submissions and upgrades, even if the job does not exist yet. */
  CompletableFuture<Void> cancelJob(
      String name, List<String> queuedRequestIds, @Nullable String requestId) {
    if (hasAcceptedRequest(name, requestId)) return CompletableFuture.completedFuture(null);
    List<PendingSubmission> earlier = filterByJob(pendingSubmissions, name);
    CompletableFuture<Void> withdrawal =
        withdrawRequests(name, earlier, queuedRequestIds, JobOperations.CANCEL_MESSAGE);
    List<StopRequest> stops =
        pendingStops.stream().filter(stop -> stop.getJobName().equals(name)).toList();
    if (earlier.isEmpty()) {
      // A refusal by findJob waits for the withdrawal too.
      return CompletableFuture.allOf(
          withdrawal,
          CompletableFuture.completedFuture(name)
              .thenCompose(_ -> findJob(name).cancelJob(requestId, stops)));
    }
    JobController job = jobsByName.get(name);
    return job == null
        ? withdrawal.thenCompose(_ -> recordRequestId(name, requestId))
        : CompletableFuture.allOf(withdrawal, new JobOperations(job).cancelJob(requestId, stops));
  }

  private CompletableFuture<Void> recordRequestId(String jobName, @Nullable String requestId) {
    return requestId == null
        ? CompletableFuture.completedFuture(null)
        : claimJob(jobName).thenCompose(job -> new JobOperations(job).recordRequestId(requestId));
  }

  /**
   * Withdraws {@code submissions}, the queued requests and the job's pending upgrades. Completes
   * when their ids are durable, so no repetition takes effect.
   */
  private CompletableFuture<Void> withdrawRequests(
      String jobName,
      List<PendingSubmission> submissions,
      List<String> queuedRequestIds,
      String message) {
    List<PendingSubmission> requests = new ArrayList<>(submissions);
    requests.addAll(filterByJob(pendingUpgrades, jobName));
    requests.forEach(pending -> pending.withdrawSubmission(message));
    List<String> requestIds = listRequestIds(requests, queuedRequestIds);
    return requestIds.isEmpty() || !JobSubmission.isValidName(jobName)
        ? CompletableFuture.completedFuture(null)
        : claimJob(jobName)
            .thenCompose(job -> new JobOperations(job).recordWithdrawals(requestIds));
  }

  private static List<String> listRequestIds(
      List<PendingSubmission> requests, List<String> queuedRequestIds) {
    return Stream.concat(
            queuedRequestIds.stream(),
            requests.stream().flatMap(pending -> Stream.ofNullable(pending.getRequestId())))
        .toList();
  }

  /** Unless it is refused, a stop also withdraws all earlier submissions and upgrades. */
  CompletableFuture<Long> stopJob(
      String name, List<String> queuedRequestIds, @Nullable String requestId) {
    JobOperations job = findJob(name);
    Optional<Long> earlierResult =
        job.controller().getContext().getRecord().findPublishedStop(requestId);
    if (earlierResult.isPresent()) return CompletableFuture.completedFuture(earlierResult.get());
    List<PendingSubmission> earlier = new ArrayList<>(filterByJob(pendingSubmissions, name));
    // The stop's goal may make the job refuse an upgrade before the stop is complete.
    earlier.addAll(filterByJob(pendingUpgrades, name));
    StopRequest stop = new StopRequest(name, requestId, listRequestIds(earlier, queuedRequestIds));
    CompletableFuture<Long> result =
        stopOutcomes.runAttempt(name, requestId, () -> job.stopJob(stop));
    pendingStops.add(stop);
    return result
        .whenComplete((_, _) -> pendingStops.remove(stop))
        .thenCompose(
            savepoint ->
                withdrawRequests(name, earlier, queuedRequestIds, "Stopped by an operator.")
                    .thenCompose(_ -> job.recordStop(requestId, savepoint))
                    .thenApply(_ -> savepoint));
  }

  CompletableFuture<Void> collectDefinitions() {
    return CompletableFuture.allOf(
        jobsByName.values().stream()
            .map(job -> new JobOperations(job).collectDefinitions())
            .toArray(CompletableFuture<?>[]::new));
  }

  JobOperations findJob(String name) {
    String claimFailure = claimFailuresByName.get(name);
    if (claimFailure != null)
      throw new RequestException(RequestException.Reason.UNLOADED, claimFailure);
    JobController job = findConfiguredJob(name);
    if (job == null)
      throw new RequestException(RequestException.Reason.NOT_FOUND, "There is no job " + name);
    return new JobOperations(job);
  }

  /** Refuses only when the workers have had time to connect to this leader. */
  CompletableFuture<Void> drainWorker(String name) {
    try {
      return startDrain(name);
    } catch (RequestException refusal) {
      if (context.getMillisSince(startNanos) >= RECONNECTION_TIMEOUT.toMillis()) throw refusal;
      CompletableFuture<Void> delay = new CompletableFuture<>();
      context.loop().scheduleEvent(Timeouts.TICK, () -> delay.complete(null));
      return delay.thenCompose(_ -> drainWorker(name));
    }
  }

  private CompletableFuture<Void> startDrain(String name) {
    List<WorkerSession> workers = context.workers().listResponsive();
    WorkerSession worker =
        workers.stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new RequestException(
                        RequestException.Reason.NOT_FOUND, "There is no worker " + name));
    List<WorkerSession> remaining =
        workers.stream().filter(other -> other.isPreferred() && !other.equals(worker)).toList();
    for (JobController job : jobsByName.values()) {
      if (job.isActive()
          && remaining.size() < job.getContext().getConfiguration().settings().minWorkerCount())
        throw refuseDrain(remaining.size(), job, "");
      if (job.isActive() && job.canRunOn(workers) && !job.canRunOn(remaining))
        throw refuseDrain(
            remaining.size(),
            job,
            ": their heap cannot hold its reservation. Add a worker with a larger heap.");
    }
    worker.markDraining();
    CompletableFuture<Void> result = new CompletableFuture<>();
    completeWhenDrained(worker, result);
    return result;
  }

  private static RequestException refuseDrain(
      int remainingCount, JobController job, String suffix) {
    return new RequestException(
        RequestException.Reason.REFUSED,
        "Only %d workers would remain, too few for the job %s%s"
            .formatted(remainingCount, job.getContext().getRecord().name(), suffix));
  }

  /**
   * Also waits until the worker knows of the drain, because the next leader learns it from there.
   */
  private void completeWhenDrained(WorkerSession worker, CompletableFuture<Void> result) {
    boolean isAcknowledged =
        worker.getHeartbeat().isDraining() || !context.workers().listResponsive().contains(worker);
    if (isAcknowledged && countTasks(worker) == 0) {
      result.complete(null);
    } else {
      context.loop().scheduleEvent(Timeouts.TICK, () -> completeWhenDrained(worker, result));
    }
  }

  ClusterStatus buildStatus(ClusterStatus.CoordinatorStatus self, Optional<String> electionOutage) {
    return new ClusterStatus(
        true,
        context.getMillisSince(confirmationNanos) > UNCONFIRMED_STATUS_DELAY.toMillis(),
        getTerm(),
        context.platform().scheduler().getEpochMillis(),
        Stream.concat(Stream.of(self), context.workers().getStandbys().stream()).toList(),
        context.workers().listResponsive().stream()
            .map(worker -> worker.describeStatus(countTasks(worker)))
            .toList(),
        processHistory.listLosses(),
        Stream.concat(
                jobsByName.values().stream()
                    .filter(job -> job.getContext().getRecord().configuration() != null)
                    .map(
                        job ->
                            job.buildStatus(
                                getRetrier(job.getContext().getRecord().name())
                                    .findOutage()
                                    .or(() -> electionOutage))),
                claimFailuresByName.entrySet().stream()
                    .map(failure -> JobStatus.createUnloaded(failure.getKey(), failure.getValue())))
            .toList(),
        context.staleWrites().getCounts());
  }

  private int countTasks(WorkerSession worker) {
    return streamAttempts()
        .mapToInt(
            attempt ->
                Collections.frequency(
                    attempt.getPlacement().taskOwners(), attempt.getWorkers().indexOf(worker)))
        .sum();
  }

  private Stream<AttemptController> streamAttempts() {
    return jobsByName.values().stream().flatMap(job -> job.getAttempt().stream());
  }
}
