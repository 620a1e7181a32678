package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.SilenceTimeout;
import dev.weir.runtime.protocol.StaleWriteCounter;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers and standbys that are connected to the leader, and failure detection. A silent worker
 * keeps its connection for a while, so that it can return.
 */
public final class WorkerRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRegistry.class);
  private static final int REMOVAL_TICKS = Timeouts.countTicks(Duration.ofMinutes(1));
  private static final int JOB_ANNOUNCEMENT_TICKS = Timeouts.countTicks(Duration.ofSeconds(4));
  private static final int STANDBY_SILENCE_TICKS = Timeouts.countTicks(Duration.ofSeconds(5));
  private static final int MAX_CONTROL_COUNT = 3;

  private final Scheduler scheduler;
  private final StaleWriteCounter staleWrites;
  private final BiConsumer<WorkerSession, String> lossHandler;
  private final BiConsumer<Connection, Report> sendFailureHandler;
  private final Map<Connection, Integer> pongTickCountsByStandby = new HashMap<>();
  private final NavigableMap<String, WorkerSession> sessionsByName = new TreeMap<>();
  private final Map<Connection, WorkerSession> sessionsByConnection = new HashMap<>();
  private final Map<Connection, ClusterStatus.CoordinatorStatus> standbys = new LinkedHashMap<>();
  private final Map<String, Map<String, Long>> staleWriteCountsByInstance = new HashMap<>();
  private final SilenceTimeout timeout = new SilenceTimeout();

  /** The workers that have been told of each other. */
  private List<WorkerSession> peers = List.of();

  private int tickCount;
  private int lastJoinTickCount;
  private long lossCount;

  public WorkerRegistry(
      Scheduler scheduler,
      StaleWriteCounter staleWrites,
      BiConsumer<WorkerSession, String> lossHandler,
      BiConsumer<Connection, Report> sendFailureHandler) {
    this.sendFailureHandler = sendFailureHandler;
    this.scheduler = scheduler;
    this.staleWrites = staleWrites;
    this.lossHandler = lossHandler;
  }

  public @Nullable WorkerSession findSession(Connection connection) {
    return sessionsByConnection.get(connection);
  }

  /** Returns the responsive workers by name. */
  public List<WorkerSession> listResponsive() {
    return sessionsByName.values().stream().filter(WorkerSession::isResponsive).toList();
  }

  /**
   * Returns those of the workers that pass {@code filter} which a job should use: the preferred
   * ones, and others if those are too few. {@code isExcluded} tells which have failed its own
   * probes.
   */
  public List<WorkerSession> listUsable(
      int minWorkerCount, Predicate<WorkerSession> filter, Predicate<WorkerSession> isExcluded) {
    List<WorkerSession> preferred =
        sessionsByName.values().stream().filter(WorkerSession::isPreferred).filter(filter).toList();
    if (preferred.size() >= minWorkerCount) return preferred;
    // The last resort is a worker that has failed probes, and before it one whose links failed
    // lately.
    return listResponsive().stream()
        .filter(session -> !session.isLeaving() && filter.test(session))
        .sorted(
            Comparator.comparing(isExcluded::test)
                .thenComparing(WorkerSession::isImpaired)
                .thenComparingInt(WorkerSession::getQuarantineTickCount)
                .thenComparing(WorkerSession::isDraining)
                .thenComparing(WorkerSession::isSlow))
        .limit(minWorkerCount)
        .toList();
  }

  /**
   * Returns a few responsive workers, other than {@code suspects}, whose probes show whether a
   * server is up. They may be cut off too, so the selection changes with {@code roundNumber}.
   */
  public List<WorkerSession> selectControls(Collection<WorkerSession> suspects, long roundNumber) {
    List<WorkerSession> candidates = new ArrayList<>(listResponsive());
    candidates.removeAll(suspects);
    Collections.rotate(candidates, (int) (roundNumber * MAX_CONTROL_COUNT));
    return candidates.stream().limit(MAX_CONTROL_COUNT).toList();
  }

  public Optional<ClusterStatus.CoordinatorStatus> findStandby(Connection connection) {
    return Optional.ofNullable(standbys.get(connection));
  }

  public Collection<ClusterStatus.CoordinatorStatus> getStandbys() {
    return standbys.values();
  }

  /** Returns whether a worker has connected, or the term has begun, within {@code duration}. */
  public boolean hasGrownWithin(Duration duration) {
    return tickCount - lastJoinTickCount < Timeouts.countTicks(duration);
  }

  /**
   * Returns how often a standby or the last worker has disconnected or become silent in this term.
   */
  public long getLossCount() {
    return lossCount;
  }

  int getTimeoutTickCount() {
    return timeout.getTickCount();
  }

  /** Returns whether a worker has used half of its timeout, and will probably be lost next. */
  public boolean expectsLoss() {
    return sessionsByName.values().stream()
        .anyMatch(
            session ->
                session.isPreferred()
                    && 2 * session.getOverdueTickCount() >= timeout.getTickCount());
  }

  /** Returns whether {@code session} is lost in two ticks at most, unless it answers. */
  public boolean isNearlyLost(WorkerSession session) {
    return session.getOverdueTickCount() + 2 >= timeout.getTickCount();
  }

  /** Sends a last command to the standby that has been connected for longest, if there is one. */
  public void releaseStandby(Command command) {
    for (Connection connection : standbys.keySet().stream().limit(1).toList()) {
      connection.sendFrame(MessageCodec.COMMANDS.encodeMessage(command));
      standbys.remove(connection);
    }
  }

  /** Returns the workers that have answered lately. If all are silent, none is lost so soon. */
  public int countAnswering() {
    return (int)
        listResponsive().stream()
            .filter(session -> session.getOverdueTickCount() < Timeouts.SILENCE_TICKS)
            .count();
  }

  public void addWorker(Connection connection, Report.WorkerHello hello) {
    WorkerSession previous = sessionsByName.get(hello.worker().name());
    if (previous != null
        && previous.isResponsive()
        && !previous.getAddress().instanceId().equals(hello.worker().instanceId())) {
      LOG.warn(
          "Refused a worker at {}: the worker at {} has the name {} too",
          hello.worker().address(),
          previous.getAddress().address(),
          previous.getName());
      connection.close();
      return;
    }
    if (previous != null) removeConnection(previous.getConnection(), "it reconnected");
    WorkerSession session =
        new WorkerSession(
            connection, hello, report -> sendFailureHandler.accept(connection, report));
    sessionsByName.put(session.getName(), session);
    sessionsByConnection.put(connection, session);
    lastJoinTickCount = tickCount;
    session.sendPing(scheduler.getNanos());
    standbys.values().forEach(standby -> session.sendCommand(new Command.WatchStandby(standby)));
  }

  public void addStandby(Connection connection, ClusterStatus.CoordinatorStatus standby) {
    standbys.values().removeIf(other -> other.name().equals(standby.name()));
    standbys.put(connection, standby);
    sessionsByName
        .values()
        .forEach(session -> session.sendCommand(new Command.WatchStandby(standby)));
  }

  public void recordStandbyPong(Connection connection) {
    if (standbys.containsKey(connection)) pongTickCountsByStandby.put(connection, tickCount);
  }

  public void recordPong(WorkerSession session) {
    if (session.isResponsive()
        && !session.isImpaired()
        && timeout.recordDelay(session.getOverdueTickCount()))
      LOG.info(
          "Worker {} answered {} ms late, so a worker may now be silent for {} ms",
          session.getName(),
          Timeouts.TICK.toMillis() * session.getOverdueTickCount(),
          Timeouts.TICK.toMillis() * timeout.getTickCount());
    session.recordPong(scheduler.getNanos());
  }

  public void recordHeartbeat(WorkerSession session, Report.Heartbeat heartbeat) {
    if (!session.isResponsive()) LOG.info("Worker {} is available", session.getName());
    // A worker reports its totals of this term, also after it has reconnected.
    Map<String, Long> previousCounts =
        staleWriteCountsByInstance.put(
            session.getAddress().instanceId(), heartbeat.staleWriteCounts());
    staleWrites.addIncrease(
        Objects.requireNonNullElse(previousCounts, Map.of()), heartbeat.staleWriteCounts());
    session.recordHeartbeat(heartbeat);
  }

  public void removeConnection(Connection connection, String cause) {
    connection.close();
    if (standbys.remove(connection) != null) lossCount++;
    WorkerSession session = sessionsByConnection.remove(connection);
    if (session == null) return;
    sessionsByName.remove(session.getName());
    reportLoss(session, cause);
  }

  public void handleTick() {
    tickCount++;
    timeout.countTick();
    standbys.keySet().forEach(connection -> connection.sendFrame(WorkerSession.PING));
    if (pongTickCountsByStandby
        .values()
        .removeIf(pongTickCount -> tickCount - pongTickCount > STANDBY_SILENCE_TICKS)) lossCount++;
    sessionsByName.values().forEach(WorkerSession::countTick);
    // A delay that all workers share is the leader's own, and no other worker could do better.
    var _ =
        timeout.recordDelay(
            listResponsive().stream().mapToInt(WorkerSession::getOverdueTickCount).min().orElse(0));
    for (WorkerSession session : List.copyOf(sessionsByName.values())) {
      if (session.getOverdueTickCount() > REMOVAL_TICKS) {
        removeConnection(session.getConnection(), "it is silent");
      } else if (session.getOverdueTickCount() >= timeout.getTickCount()) {
        // A worker whose answers are lost must notice it, so the pings end. If it returns, it
        // answers the earlier ones.
        reportLoss(session, "it is silent");
      } else {
        if (session.getHeartbeatAgeTickCount() > 2 * Timeouts.CONNECTION_TICKS)
          reportLoss(session, "its event loop is blocked");
        session.sendPing(scheduler.getNanos());
      }
    }
    announcePeers();
  }

  /** Tells each worker of the changes in one tick, so a cold start is not quadratic in messages. */
  private void announcePeers() {
    List<WorkerSession> current = listResponsive();
    if (current.equals(peers)) return;
    Set<WorkerSession> previous = new HashSet<>(peers);
    List<WorkerAddress> left =
        listAddresses(peers, Predicate.not(new HashSet<>(current)::contains));
    byte[] change =
        MessageCodec.COMMANDS.encodeMessage(
            new Command.UpdatePeers(
                false, listAddresses(current, Predicate.not(previous::contains)), left));
    byte[] all =
        MessageCodec.COMMANDS.encodeMessage(
            new Command.UpdatePeers(true, listAddresses(current, _ -> true), List.of()));
    current.forEach(
        session -> session.getConnection().sendFrame(previous.contains(session) ? change : all));
    peers = current;
  }

  private static List<WorkerAddress> listAddresses(
      List<WorkerSession> sessions, Predicate<WorkerSession> filter) {
    return sessions.stream().filter(filter).map(WorkerSession::getAddress).toList();
  }

  /** Lets the workers release all other jobs. It is repeated, since a load may end after a job. */
  public void announceJobsIfDue(Supplier<Command.RetainJobs> commandFactory) {
    if (tickCount % JOB_ANNOUNCEMENT_TICKS != 0) return;
    byte[] frame = MessageCodec.COMMANDS.encodeMessage(commandFactory.get());
    peers.forEach(session -> session.getConnection().sendFrame(frame));
  }

  /** Asks the workers that have not loaded {@code job} to do so. A lone one gains nothing by it. */
  public void preloadJob(Command.LoadJob job) {
    for (WorkerSession session : peers) {
      if (!isPreloaded(session, job) && session.getHeartbeatAgeTickCount() == 1)
        session.sendCommand(job);
    }
  }

  /** Returns whether {@link #preloadJob} has nothing left to do for {@code session}. */
  public boolean isPreloaded(WorkerSession session, Command.LoadJob job) {
    return peers.size() < 2 || session.hasLoaded(job);
  }

  /**
   * Returns whether {@code session} has loaded {@code job}, and has a link to each usable peer.
   * After a one-way cut, only one end may know that it has none.
   */
  public boolean isReady(WorkerSession session, Command.LoadJob job) {
    List<String> unreachablePeers = session.getHeartbeat().readiness().unreachablePeers();
    return !session.isUnstable()
        && session.hasLoaded(job)
        && unreachablePeers.size() < Report.Readiness.MAX_PEER_COUNT
        && unreachablePeers.stream()
            .map(sessionsByName::get)
            .noneMatch(peer -> peer != null && peer.isPreferred())
        && peers.stream()
            .noneMatch(
                peer ->
                    peer.isPreferred()
                        && peer.getHeartbeat()
                            .readiness()
                            .unreachablePeers()
                            .contains(session.getName()));
  }

  public void closeConnections() {
    sessionsByName.values().forEach(session -> session.getConnection().close());
    standbys.keySet().forEach(Connection::close);
  }

  private void reportLoss(WorkerSession session, String cause) {
    if (!session.isResponsive()) return;
    session.markUnresponsive();
    if (listResponsive().isEmpty()) lossCount++;
    if (session.isLeaving()) LOG.info("Worker {} has shut down", session.getName());
    else LOG.warn("Worker {} was lost: {}", session.getName(), cause);
    lossHandler.accept(session, "Worker %s was lost: %s".formatted(session.getName(), cause));
  }
}
