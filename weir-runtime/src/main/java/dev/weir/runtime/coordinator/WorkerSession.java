package dev.weir.runtime.coordinator;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.protocol.AttemptId;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.Timeouts;
import dev.weir.runtime.protocol.WorkerAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The leader's view of one connected worker. */
final class WorkerSession {

  private final Connection connection;
  private final Report.WorkerHello hello;
  private boolean isResponsive;
  private boolean isDraining;
  private int silentTickCount;
  private int responsiveTickCount;
  private int quarantineTickCount;
  private int cutOffTickCount;
  private int heartbeatAgeTickCount;
  private int failedPreparationCount;
  private Report.Heartbeat heartbeat = new Report.Heartbeat(List.of(), Map.of(), false);

  WorkerSession(Connection connection, Report.WorkerHello hello) {
    this.connection = connection;
    this.hello = hello;
  }

  Connection getConnection() {
    return connection;
  }

  WorkerAddress getAddress() {
    return hello.worker();
  }

  String getName() {
    return hello.worker().name();
  }

  /** Returns the job's tasks that the worker last ran before it connected. */
  List<Integer> listEarlierTasks(String jobId) {
    return hello.lastTasksByJobId().getOrDefault(jobId, List.of());
  }

  boolean isResponsive() {
    return isResponsive;
  }

  /**
   * Returns whether the worker should get tasks. Another responsive one gets them only if too few
   * remain.
   */
  boolean isPreferred() {
    return isResponsive && !isDraining && !isQuarantined() && !isCutOff();
  }

  boolean isDraining() {
    return isDraining;
  }

  boolean isQuarantined() {
    return quarantineTickCount > 0;
  }

  int getQuarantineTickCount() {
    return quarantineTickCount;
  }

  int getResponsiveTickCount() {
    return responsiveTickCount;
  }

  Report.Heartbeat getHeartbeat() {
    return heartbeat;
  }

  /** Returns whether the worker's part of {@code attempt} waits for a server. */
  boolean hasOutage(AttemptId attempt) {
    return heartbeat.attempts().stream()
        .anyMatch(metrics -> metrics.attempt().equals(attempt) && metrics.outage() != null);
  }

  int getFailedPreparationCount() {
    return failedPreparationCount;
  }

  void countFailedPreparation() {
    failedPreparationCount++;
  }

  void sendCommand(Command command) {
    connection.sendFrame(MessageCodec.COMMANDS.encodeMessage(command));
  }

  void recordHeartbeat(Report.Heartbeat newHeartbeat) {
    heartbeat = newHeartbeat;
    isDraining |= newHeartbeat.isDraining();
    heartbeatAgeTickCount = 0;
    isResponsive = true;
  }

  void recordPong() {
    silentTickCount = 0;
  }

  void countTick() {
    responsiveTickCount = isResponsive ? responsiveTickCount + 1 : 0;
    quarantineTickCount = Math.max(0, quarantineTickCount - 1);
    cutOffTickCount = Math.max(0, cutOffTickCount - 1);
    heartbeatAgeTickCount++;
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
  }

  void markDraining() {
    isDraining = true;
    sendCommand(new Command.Drain());
  }

  void startQuarantine(Duration duration) {
    quarantineTickCount = Timeouts.countTicks(duration);
  }

  /** Makes the worker the last resort for {@code duration}, because it cannot reach a server. */
  void markCutOff(Duration duration) {
    cutOffTickCount = Timeouts.countTicks(duration);
  }

  boolean isCutOff() {
    return cutOffTickCount > 0;
  }

  ClusterStatus.WorkerStatus describeStatus(int taskCount) {
    return new ClusterStatus.WorkerStatus(
        getName(), hello.pid(), getAddress().address(), hello.coreCount(), taskCount, isDraining);
  }
}
