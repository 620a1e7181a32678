package dev.weir.runtime.coordinator.membership;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.LastDeployment;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.MessageTooLargeException;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.ServerId;
import dev.weir.runtime.protocol.ServerStall;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import dev.weir.state.StateUsage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The leader's view of one connected worker. */
public final class WorkerSession {

  static final byte[] PING = MessageCodec.COMMANDS.encodeMessage(new Command.Ping());

  /** A worker must answer for this long before a job restarts for it, or trusts it after a loss. */
  private static final int SETTLING_TICKS = Timeouts.countTicks(Duration.ofSeconds(10));

  /** A worker that uses this share of its processors is busy. */
  private static final double BUSY_SHARE = 0.5;

  private static final double OFTEN_PAUSED_SHARE = 0.2;

  private final Connection connection;
  private final Report.WorkerHello hello;
  private final Consumer<Report> failureHandler;
  private final Map<String, List<CachedRange>> cachedRangesByJobId;
  private boolean isResponsive;
  private boolean isDraining;
  private boolean wasLost;

  /** The ticks since the worker has announced its shutdown, or -1. */
  private int leavingTickCount = -1;

  private long lastPongNanos;
  private final Queue<Long> unansweredPingNanos = new ArrayDeque<>();
  private double roundTripNanos;
  private int silentTickCount;
  private int responsiveTickCount;
  private int quarantineTickCount;
  private int cutQuarantineTickCount = SETTLING_TICKS;
  private int impairedTickCount;

  /** How long each check whose probe the worker has failed keeps it impaired. */
  private final Map<Object, Integer> failedProbeTickCounts = new HashMap<>();

  private final PauseHistory pauses = new PauseHistory();
  private int slowTickCount;
  private int heartbeatAgeTickCount;
  private long failedPreparationNanos = Long.MIN_VALUE;
  private Report.Heartbeat heartbeat =
      new Report.Heartbeat(
          List.of(),
          Map.of(),
          false,
          new Report.Readiness(List.of(), List.of(), Map.of()),
          new Report.ProcessorTime(0, 0, 0),
          new ClusterStatus.WorkerUsage(0, 0, StateUsage.NONE),
          null,
          List.of());

  /** {@code failureHandler} gets the report that takes the place of an unsendable command. */
  WorkerSession(Connection connection, Report.WorkerHello hello, Consumer<Report> failureHandler) {
    this.failureHandler = failureHandler;
    this.connection = connection;
    this.hello = hello;
    cachedRangesByJobId = new HashMap<>(hello.cachedRangesByJobId());
  }

  public Connection getConnection() {
    return connection;
  }

  /** Returns whether this process has heard the leader of {@code term} or of an earlier one. */
  public boolean hasRunSince(long term) {
    return hello.firstTerm() <= term;
  }

  public WorkerAddress getAddress() {
    return hello.worker();
  }

  public String getName() {
    return hello.worker().name();
  }

  /** Returns the key groups of the job that the worker has cached. */
  public List<CachedRange> listCachedRanges(String jobId) {
    return cachedRangesByJobId.getOrDefault(jobId, List.of());
  }

  public void setCachedRanges(String jobId, List<CachedRange> ranges) {
    cachedRangesByJobId.put(jobId, ranges);
  }

  /** Returns the job's latest attempt on this process before it connected. */
  public Optional<LastDeployment> findEarlierDeployment(String jobId) {
    return Optional.ofNullable(hello.deploymentsByJobId().get(jobId));
  }

  public String getReadUrl() {
    return hello.readUrl();
  }

  public int getCoreCount() {
    return hello.coreCount();
  }

  public long getHeapBytes() {
    return hello.heapBytes();
  }

  public boolean isResponsive() {
    return isResponsive;
  }

  /**
   * Returns whether the worker should get tasks. Another responsive one gets them only if too few
   * remain.
   */
  public boolean isPreferred() {
    return isResponsive && !isDraining && !isQuarantined() && !isImpaired() && !isSlow();
  }

  public boolean isDraining() {
    return isDraining;
  }

  /** Returns whether the process is about to exit, so that it is not even a last resort. */
  public boolean isLeaving() {
    return leavingTickCount >= 0;
  }

  /** Returns whether the worker has used half of the time that it waits for its tasks to move. */
  public boolean isLeavingSoon() {
    return 2 * leavingTickCount >= Timeouts.countTicks(Timeouts.SHUTDOWN);
  }

  public void markLeaving() {
    isDraining = true;
    leavingTickCount = 0;
  }

  public long getLastPongNanos() {
    return lastPongNanos;
  }

  boolean isQuarantined() {
    return quarantineTickCount > 0;
  }

  int getQuarantineTickCount() {
    return quarantineTickCount;
  }

  public int getResponsiveTickCount() {
    return responsiveTickCount;
  }

  public boolean isSettled() {
    return responsiveTickCount >= SETTLING_TICKS;
  }

  /** Returns whether the worker has returned from a silence so recently that it may recur. */
  public boolean isUnstable() {
    return wasLost && !isSettled();
  }

  boolean hasLoaded(Command.LoadJob job) {
    return heartbeat.readiness().loadedJobs().stream().anyMatch(load -> load.coversLoad(job));
  }

  public Optional<String> findLoadFailure(Command.LoadJob job) {
    return Optional.ofNullable(heartbeat.readiness().loadFailuresByJobId().get(job.jobId()))
        .filter(_ -> hasLoaded(job));
  }

  /** Returns a moving average over the last few pings. */
  public double getRoundTripNanos() {
    return roundTripNanos;
  }

  public Report.Heartbeat getHeartbeat() {
    return heartbeat;
  }

  /** Returns whether the worker's part of {@code attempt} waits for a server. */
  public boolean hasOutage(AttemptId attempt) {
    return heartbeat.attempts().stream()
        .anyMatch(metrics -> metrics.attempt().equals(attempt) && metrics.outage() != null);
  }

  public Stream<ServerStall> streamStalls(AttemptId attempt) {
    return heartbeat.stalls().stream().filter(stall -> stall.attempt().equals(attempt));
  }

  public Optional<ServerStall> findStall(AttemptId attempt, ServerId server) {
    return streamStalls(attempt).filter(stall -> stall.server().equals(server)).findFirst();
  }

  /** Returns how long the current write to {@code sink} takes for its window, or zero. */
  public Duration getDeliveryDuration(AttemptId attempt, String sink) {
    return Duration.ofNanos(
        heartbeat.attempts().stream()
            .filter(metrics -> metrics.attempt().equals(attempt))
            .mapToLong(metrics -> metrics.deliveryNanosBySink().getOrDefault(sink, 0L))
            .sum());
  }

  /** Returns when a preparation last failed on this worker, or the least value. */
  public long getFailedPreparationNanos() {
    return failedPreparationNanos;
  }

  public void recordFailedPreparation(long nowNanos) {
    failedPreparationNanos = nowNanos;
  }

  public void sendCommand(Command command) {
    broadcastCommand(List.of(this), command);
  }

  /** Encodes {@code command} once. If it is too large, the first worker reports the failure. */
  public static void broadcastCommand(List<WorkerSession> workers, Command command) {
    try {
      byte[] frame = MessageCodec.COMMANDS.encodeMessage(command);
      workers.forEach(worker -> worker.connection.sendFrame(frame));
    } catch (MessageTooLargeException exception) {
      exception.createFailureReport(command).ifPresent(workers.getFirst().failureHandler);
    }
  }

  void recordHeartbeat(Report.Heartbeat newHeartbeat) {
    heartbeat = newHeartbeat;
    pauses.recordInterval(newHeartbeat.processorTime());
    isDraining |= newHeartbeat.isDraining();
    heartbeatAgeTickCount = 0;
    isResponsive = true;
  }

  void sendPing(long nowNanos) {
    unansweredPingNanos.add(nowNanos);
    connection.sendFrame(PING);
  }

  void recordPong(long nowNanos) {
    long sentNanos = Objects.requireNonNullElse(unansweredPingNanos.poll(), nowNanos);
    roundTripNanos += (nowNanos - sentNanos - roundTripNanos) / 4;
    lastPongNanos = nowNanos;
    silentTickCount = 0;
  }

  void countTick() {
    responsiveTickCount = isResponsive ? responsiveTickCount + 1 : 0;
    quarantineTickCount = Math.max(0, quarantineTickCount - 1);
    impairedTickCount = Math.max(0, impairedTickCount - 1);
    failedProbeTickCounts.replaceAll((_, tickCount) -> tickCount - 1);
    failedProbeTickCounts.values().removeIf(tickCount -> tickCount <= 0);
    slowTickCount = Math.max(0, slowTickCount - 1);
    pauses.countTick();
    heartbeatAgeTickCount++;
    if (isLeaving()) leavingTickCount++;
    silentTickCount++;
  }

  /** Returns the age of the first ping after the latest pong. */
  int getOverdueTickCount() {
    return Math.max(0, silentTickCount - 1);
  }

  int getHeartbeatAgeTickCount() {
    return heartbeatAgeTickCount;
  }

  void markUnresponsive() {
    isResponsive = false;
    wasLost = true;
  }

  /**
   * Starts a quarantine, unless there is one. Its length doubles each time, since a link that
   * passes a handshake may still lose larger frames.
   */
  void recordCutLink() {
    if (isQuarantined()) return;
    quarantineTickCount = cutQuarantineTickCount;
    cutQuarantineTickCount =
        Math.min(2 * cutQuarantineTickCount, Timeouts.countTicks(RestartPolicy.QUARANTINE));
  }

  public void markDraining() {
    isDraining = true;
    sendCommand(new Command.Drain());
  }

  void startQuarantine(Duration duration) {
    quarantineTickCount = Timeouts.countTicks(duration);
  }

  /** Makes the worker the last resort for {@code duration}, because it has failed probes. */
  void markImpaired(Duration duration) {
    impairedTickCount = Timeouts.countTicks(duration);
  }

  /** Keeps the worker impaired until {@link #recordPassedProbe}, or for {@code timeout}. */
  void recordFailedProbe(Object check, Duration timeout) {
    failedProbeTickCounts.put(check, Timeouts.countTicks(timeout));
  }

  void recordPassedProbe(Object check) {
    failedProbeTickCounts.remove(check);
  }

  boolean isImpaired() {
    return impairedTickCount > 0 || !failedProbeTickCounts.isEmpty();
  }

  /** Returns whether a {@link SlowWorkerCheck} has marked the worker. */
  public boolean isSlow() {
    return slowTickCount > 0;
  }

  /** Returns the remaining time of that mark. */
  int getSlowTickCount() {
    return slowTickCount;
  }

  void setSlowTickCount(int tickCount) {
    slowTickCount = tickCount;
  }

  /** Returns the share of the last seconds for which the worker's host has paused it. */
  public double getPausedShare() {
    return pauses.getPausedShare();
  }

  /** Returns whether that share suggests a slow machine. */
  public boolean isOftenPaused() {
    return getPausedShare() >= OFTEN_PAUSED_SHARE;
  }

  /** Returns whether the worker has hardly run in the last seconds, in several pauses. */
  public boolean isStarved() {
    return pauses.isStarved();
  }

  /** Returns whether the worker's own load may delay a probe. */
  public boolean isBusy() {
    return heartbeat.processorTime().usedShare() >= BUSY_SHARE;
  }

  public ClusterStatus.WorkerStatus describeStatus(int taskCount) {
    return new ClusterStatus.WorkerStatus(
        getName(),
        hello.pid(),
        getAddress().address(),
        hello.coreCount(),
        taskCount,
        isDraining,
        isSlow(),
        heartbeat.usage());
  }
}
