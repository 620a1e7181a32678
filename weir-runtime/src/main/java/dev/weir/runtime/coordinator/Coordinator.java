package dev.weir.runtime.coordinator;

import dev.weir.api.ConfigurationException;
import dev.weir.client.internal.ReadRoutes;
import dev.weir.runtime.checkpoint.ScheduledSavepoints;
import dev.weir.runtime.concurrent.EventLoop;
import dev.weir.runtime.control.BackupRequest;
import dev.weir.runtime.control.BackupResult;
import dev.weir.runtime.control.CheckpointLocation;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.ErasureRequest;
import dev.weir.runtime.control.ErasureResult;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointSchedule;
import dev.weir.runtime.coordinator.election.LeaderElection;
import dev.weir.runtime.coordinator.job.JobCommands;
import dev.weir.runtime.coordinator.job.JobSavepoints;
import dev.weir.runtime.coordinator.job.SavepointOwner;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.LeaderConnection;
import dev.weir.runtime.protocol.LeaderRecord;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator process: a standby until it wins the election, and then the leader until a later
 * term begins. Thread-safe.
 */
public final class Coordinator implements ClusterControl, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration REFUSAL_LOG_INTERVAL = Duration.ofSeconds(10);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration HISTORY_WRITE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STATUS_RETRY_DELAY = Duration.ofMillis(20);

  private final Platform platform;
  private final CoordinatorSettings settings;
  private final EventLoop loop;
  private final LeaderElection election;
  private final LeaderConnection standbyConnection;
  private final StaleWriteCounter staleWrites = new StaleWriteCounter();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  @SuppressWarnings("UndefinedEquals") // Identity is the intended equality.
  private final Set<CompletableFuture<?>> pendingRequests = new LinkedHashSet<>();

  /** The spare connections of workers, which await this coordinator's next term. */
  private final Set<Connection> spareConnections = new LinkedHashSet<>();

  private @Nullable Leader leader;
  private @Nullable LeaderRecord leaderRecord;
  private long lastLedTerm;
  private boolean isRefusalLogged;

  /** Whether this standby has announced its exit. A new connection would make that a loss. */
  private boolean isLeaving;

  public Coordinator(Platform platform, CoordinatorSettings settings) {
    this.platform = platform;
    this.settings = settings;
    loop = new EventLoop(platform.scheduler(), platform.scheduler().getControlExecutor());
    standbyConnection = new LeaderConnection(platform, loop, new StandbyListener());
    election =
        new LeaderElection(
            platform,
            settings,
            loop,
            standbyConnection::getUnreachableTickCount,
            record -> {
              handleLeaderRecord(record);
              standbyConnection.followLeader(
                  record); // It resets the ticks that a new leader reads.
            },
            this::getConnectivity);
  }

  public void start() {
    platform.transport().acceptConnections(new ReportListener());
    loop.execute(election::pollLeader);
    loop.execute(standbyConnection::startWithoutLookups);
    loop.execute(new StandbyWarmUp(platform, loop, () -> leader == null)::scheduleRound);
    platform.scheduler().getBlockingExecutor().execute(MessageCodec::loadCodecs);
  }

  /**
   * Stops the coordinator. A leader that has a standby first publishes a checkpoint of each job,
   * and then has the standby take over. The future completes when the process may exit.
   */
  public CompletableFuture<Void> shutDown() {
    loop.execute(
        () -> {
          Leader current = leader;
          if (current == null) {
            election.close();
            isLeaving = true;
            standbyConnection.sendReport(new Report.Leaving());
            closeAfterSending();
            return;
          }
          var _ = current.recordShutdown();
          CompletableFuture<Void> prepared =
              current.hasStandby()
                  ? current.prepareHandover()
                  : CompletableFuture.completedFuture(null);
          runAfter(prepared, HANDOVER_TIMEOUT, () -> releaseTerm(current));
        });
    return closed;
  }

  /** Records the shutdown again, because the standbys may have stopped meanwhile. */
  private void releaseTerm(Leader current) {
    runAfter(
        current.equals(leader) ? current.recordShutdown() : CompletableFuture.completedFuture(null),
        current.hasStandby() ? Duration.ZERO : HISTORY_WRITE_TIMEOUT,
        () -> {
          election.close();
          current.requestTakeover();
          endTerm();
          closeAfterSending();
        });
  }

  private void runAfter(CompletableFuture<Void> step, Duration timeout, Runnable action) {
    loop.scheduleEvent(timeout, () -> step.complete(null));
    var _ = step.whenComplete((_, _) -> action.run());
  }

  /** Closing drops unsent frames. */
  private void closeAfterSending() {
    loop.scheduleEvent(Timeouts.TICK, this::close);
  }

  /** Completes when the unused definitions of all jobs are deleted, or a deletion has failed. */
  public CompletableFuture<Void> collectDefinitions() {
    return runOnLeader(Leader::collectDefinitions);
  }

  /** Stops the coordinator in the background. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          endTerm();
          election.close();
          standbyConnection.close("the coordinator is stopping");
          loop.close();
          closed.complete(null);
        });
  }

  private void handleLeaderRecord(LeaderRecord record) {
    leaderRecord = record;
    if (leader != null && leader.getTerm() != record.term()) endTerm();
    if (leader != null) leader.recordConfirmation();
    if (!election.isSelf(record) || record.term() <= lastLedTerm) return;
    LOG.info("Coordinator {} is the leader of term {}", settings.name(), record.term());
    lastLedTerm = record.term();
    leader = new Leader(platform, settings, record.term(), loop, staleWrites, this::handleFenced);
    leader.recordConfirmation();
    leader.start(
        Timeouts.TICK.multipliedBy(standbyConnection.getUnreachableTickCount()),
        election.getPreviousRenewalNanos(),
        election.isHandedOver(record.term()));
    announceTerm(record);
  }

  private void announceTerm(LeaderRecord record) {
    byte[] frame = MessageCodec.COMMANDS.encodeMessage(new Command.AnnounceTerm(record));
    spareConnections.forEach(connection -> connection.sendFrame(frame));
    spareConnections.clear();
  }

  private LeaderElection.Connectivity getConnectivity() {
    return leader == null ? LeaderElection.Connectivity.SUFFICIENT : leader.getConnectivity();
  }

  private void handleFenced() {
    LOG.warn("The metadata store refused a write of term {}", lastLedTerm);
    election.resignTerm(lastLedTerm);
    endTerm();
  }

  private void endTerm() {
    if (leader == null) return;
    LOG.info("Coordinator {} is no longer the leader", settings.name());
    leader.close();
    leader = null;
    List.copyOf(pendingRequests)
        .forEach(request -> request.completeExceptionally(createNotLeaderException()));
    pendingRequests.clear();
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return CompletableFuture.completedFuture(null).thenComposeAsync(_ -> awaitStatus(), loop);
  }

  private CompletableFuture<ClusterStatus> awaitStatus() {
    if (leader == null || !leader.awaitsConfirmation())
      return CompletableFuture.completedFuture(buildStatus());
    CompletableFuture<Void> delay = new CompletableFuture<>();
    loop.scheduleEvent(STATUS_RETRY_DELAY, () -> delay.complete(null));
    return delay.thenCompose(_ -> awaitStatus());
  }

  private ClusterStatus buildStatus() {
    if (leader != null && leader.getJobs().awaitJobsLoaded().isDone() && !leader.mayBeReplaced())
      return leader.buildStatus(describeSelf(true), election.findOutage());
    List<ClusterStatus.CoordinatorStatus> coordinators =
        new ArrayList<>(List.of(describeSelf(false)));
    if (leaderRecord != null && !election.isSelf(leaderRecord)) {
      coordinators.addFirst(
          new ClusterStatus.CoordinatorStatus(
              leaderRecord.name(),
              leaderRecord.pid(),
              leaderRecord.address(),
              leaderRecord.httpAddress(),
              true));
    }
    return new ClusterStatus(
        /* isLeader= */ false,
        /* isUnconfirmed= */ false,
        leaderRecord == null ? 0 : leaderRecord.term(),
        platform.scheduler().getEpochMillis(),
        coordinators,
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        staleWrites.getCounts());
  }

  @Override
  public CompletableFuture<Map<String, Long>> getGenerations() {
    return runOnLeader(
        current -> CompletableFuture.completedFuture(current.getCommands().getGenerations()));
  }

  @Override
  public CompletableFuture<Void> submitJob(JobSubmission submission, RequestTag tag) {
    return runCommand(commands -> commands.submitJob(submission, tag));
  }

  @Override
  public CompletableFuture<Void> upgradeJob(JobSubmission submission, RequestTag tag) {
    return runCommand(commands -> commands.upgradeJob(submission, tag));
  }

  @Override
  public CompletableFuture<Void> rescaleJob(String jobName, int parallelism, RequestTag tag) {
    return runCommand(
        commands -> commands.runCommand(jobName, tag, job -> job.rescaleJob(parallelism)));
  }

  @Override
  public CompletableFuture<ErasureResult> eraseKey(
      String jobName, ErasureRequest request, RequestTag tag) {
    return runOnLeader(current -> current.getCommands().eraseKey(jobName, request, tag));
  }

  @Override
  public CompletableFuture<Long> stopJob(String jobName, RequestTag tag) {
    return runOnLeader(
        current -> current.getCommands().runCommand(jobName, tag, JobCommands::stopJob));
  }

  @Override
  public CompletableFuture<Void> cancelJob(String jobName, RequestTag tag) {
    return runCommand(commands -> commands.cancelJob(jobName, tag));
  }

  @Override
  public CompletableFuture<Void> deleteJob(String jobName, RequestTag tag) {
    return runCommand(commands -> commands.deleteJob(jobName, tag));
  }

  @Override
  public CompletableFuture<JobSubmission> getSubmission(String jobName) {
    return runOnLeader(
        current -> JobCommands.readSubmission(current.getJobs().getJob(jobName).getContext()));
  }

  @Override
  public CompletableFuture<Long> createSavepoint(String jobName, @Nullable String ownerId) {
    SavepointOwner owner =
        ownerId == null ? new SavepointOwner.Operator() : new SavepointOwner.Client(ownerId);
    return runOnLeader(
        current -> new JobSavepoints(current.getJobs().getJob(jobName), owner).createSavepoint());
  }

  @Override
  public CompletableFuture<Void> releaseSavepoints(String jobName, String ownerId) {
    return runCommand(commands -> commands.releaseSavepoints(jobName, ownerId));
  }

  @Override
  public CompletableFuture<Void> deleteSavepoint(String jobName, long checkpoint) {
    return runCommand(
        commands -> commands.releaseSavepoint(jobName, checkpoint, new SavepointOwner.Operator()));
  }

  @Override
  public CompletableFuture<Void> setSchedule(String jobName, @Nullable SavepointSchedule schedule) {
    return runOnLeader(
        current -> current.getJobs().getJob(jobName).getSavepointScheduler().setSchedule(schedule));
  }

  @Override
  public CompletableFuture<ScheduledSavepoints> getSchedule(String jobName) {
    return runOnLeader(
        current ->
            CompletableFuture.completedFuture(
                current.getJobs().getJob(jobName).getContext().getRecord().scheduled()));
  }

  @Override
  public CompletableFuture<BackupResult> createBackup(String jobName, BackupRequest request) {
    return runOnLeader(
        current -> current.getJobs().getJob(jobName).getBackups().createBackup(request));
  }

  @Override
  public CompletableFuture<Void> drainWorker(String workerName) {
    return runOnLeader(current -> current.getDrainer().drainWorker(workerName));
  }

  @Override
  public CompletableFuture<CheckpointLocation> locateLatestCheckpoint(String jobName) {
    return runOnLeader(
        current ->
            CompletableFuture.completedFuture(
                current
                    .getJobs()
                    .getJob(jobName)
                    .getContext()
                    .getRecord()
                    .locateLatestCheckpoint()));
  }

  /** Stale routes cost only a redirect, so this needs no confirmation of the term. */
  @Override
  public CompletableFuture<ReadRoutes> getReadRoutes(String jobName) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (leader == null
              || !leader.getJobs().awaitJobsLoaded().isDone()
              || leader.mayBeReplaced()) throw createNotLeaderException();
          return leader.getJobs().getReads().getRoutes(jobName);
        },
        loop);
  }

  private CompletableFuture<Void> runCommand(
      Function<CommandRouter, CompletableFuture<?>> command) {
    return runOnLeader(current -> command.apply(current.getCommands()).thenAccept(_ -> {}));
  }

  @SuppressWarnings("UndefinedEquals")
  private <T> CompletableFuture<T> runOnLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          Leader current = leader;
          if (current == null) {
            result.completeExceptionally(createNotLeaderException());
            return;
          }
          pendingRequests.add(result);
          var _ =
              current
                  .getJobs()
                  .awaitJobsLoaded()
                  .thenCompose(_ -> runConfirmed(current, operation))
                  .whenComplete(
                      (value, failure) -> {
                        pendingRequests.remove(result);
                        if (failure == null) result.complete(value);
                        else result.completeExceptionally(convertFailure(failure));
                      });
        });
    return result;
  }

  private static Throwable convertFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ConfigurationException
        ? RequestException.createRefusal(String.valueOf(cause.getMessage()))
        : Objects.requireNonNull(cause);
  }

  /**
   * Withholds the outcome until the metadata store has confirmed the term. A refusal, a read or a
   * request that changes nothing is answered from memory, so no write would fence it.
   */
  private <T> CompletableFuture<T> runConfirmed(
      Leader current, Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<T> outcome =
        CompletableFuture.completedFuture(current).thenCompose(operation);
    CompletableFuture<Void> confirmation = new CompletableFuture<>();
    confirmTerm(current, confirmation);
    return confirmation.thenCompose(_ -> outcome);
  }

  private void confirmTerm(Leader current, CompletableFuture<Void> confirmation) {
    if (!current.equals(leader) || current.mayBeReplaced()) {
      confirmation.completeExceptionally(createNotLeaderException());
      return;
    }
    Runnable retry =
        () -> loop.scheduleEvent(Timeouts.TICK, () -> confirmTerm(current, confirmation));
    loop.runBlocking(
        () -> LeaderRecord.readLeader(platform.metadata()).filter(election::isSelf),
        record -> {
          if (record.isPresent() && record.get().term() == current.getTerm())
            confirmation.complete(null);
          else retry.run();
        },
        _ -> retry.run());
  }

  private ClusterStatus.CoordinatorStatus describeSelf(boolean isLeader) {
    return new ClusterStatus.CoordinatorStatus(
        settings.name(),
        settings.pid(),
        platform.transport().getAddress(),
        settings.httpAddress(),
        isLeader);
  }

  private RequestException createNotLeaderException() {
    return new RequestException(
        RequestException.Reason.NOT_LEADER,
        "The coordinator " + settings.name() + " is not the leader");
  }

  /** The ping tells the peer this process's protocol version, so that it can log the cause too. */
  private void refuseConnection(Connection connection, String cause) {
    if (!isRefusalLogged) {
      LOG.error("Refused the {}: {}", connection, cause);
      isRefusalLogged = true;
      loop.scheduleEvent(REFUSAL_LOG_INTERVAL, () -> isRefusalLogged = false);
    }
    connection.sendFrame(MessageCodec.COMMANDS.encodeMessage(new Command.Ping()));
    if (leader != null) leader.handleClose(connection, "it broke the protocol");
    connection.close();
  }

  private final class ReportListener implements ConnectionListener {
    @Override
    public void handleFrame(Connection connection, byte[] frame) {
      Report report;
      try {
        report = MessageCodec.REPORTS.decodeMessage(frame);
      } catch (IllegalArgumentException exception) {
        loop.execute(() -> refuseConnection(connection, String.valueOf(exception.getMessage())));
        return;
      }
      loop.execute(
          () -> {
            if (report instanceof Report.AwaitTerm) {
              spareConnections.add(connection);
              if (leader != null) announceTerm(Objects.requireNonNull(leaderRecord));
            } else if (leader == null) {
              connection.close();
            } else {
              leader.handleReport(connection, report);
            }
          });
    }

    @Override
    public void handleClose(Connection connection, String cause) {
      LOG.debug("The {} closed: {}", connection, cause);
      loop.execute(
          () -> {
            spareConnections.remove(connection);
            if (leader != null) leader.handleClose(connection, "its connection closed");
          });
    }
  }

  private final class StandbyListener implements LeaderConnection.Listener {
    @Override
    public Optional<Report> createHello(LeaderRecord record) {
      return isLeaving || record.name().equals(settings.name())
          ? Optional.empty()
          : Optional.of(new Report.StandbyHello(record.term(), describeSelf(false)));
    }

    @Override
    public void handleCommand(Command command) {
      if (command instanceof Command.TakeOver(long term)) election.takeOverTerm(term);
    }

    @Override
    public void handleDisconnect() {}
  }
}
