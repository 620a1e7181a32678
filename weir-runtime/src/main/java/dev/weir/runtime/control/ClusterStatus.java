package dev.weir.runtime.control;

import dev.weir.state.StateUsage;
import java.util.List;
import java.util.Map;

/**
 * A cluster as one coordinator sees it.
 *
 * @param isUnconfirmed whether the metadata store has not confirmed this leader's term lately. It
 *     may be down, or another coordinator may lead.
 * @param term the latest term that this coordinator knows, or 0
 * @param epochMillis the coordinator's clock
 * @param lostProcesses the latest losses, oldest first, including those of earlier leaders
 * @param submissions what each first submission waits for, by the name of its job, which is not
 *     among {@code jobs} yet
 * @param staleWriteCounts the refused writes of old epochs, by boundary, summed over this
 *     coordinator and the workers that it has seen
 */
public record ClusterStatus(
    boolean isLeader,
    boolean isUnconfirmed,
    long term,
    long epochMillis,
    List<CoordinatorStatus> coordinators,
    List<WorkerStatus> workers,
    List<LostProcess> lostProcesses,
    List<JobStatus> jobs,
    Map<String, String> submissions,
    Map<String, Long> staleWriteCounts) {
  public boolean isConfirmedLeader() {
    return isLeader && !isUnconfirmed;
  }

  /**
   * A coordinator that is the leader or is connected to it. {@code httpAddress} is empty if it
   * serves no HTTP API.
   */
  public record CoordinatorStatus(
      String name, long pid, String address, String httpAddress, boolean isLeader) {}

  /**
   * A connected worker. {@code taskCount} counts task indexes, each of which has one task of every
   * stage. While {@code isSlow}, its machine gives it too little processor time to get tasks.
   */
  public record WorkerStatus(
      String name,
      long pid,
      String address,
      int coreCount,
      int taskCount,
      boolean isDraining,
      boolean isSlow,
      WorkerUsage usage) {}

  /** A worker's memory and disk. All figures are 0 until its first heartbeat. */
  public record WorkerUsage(long heapBytes, long heapLimitBytes, StateUsage state) {}

  /** A process that the leader lost. {@code role} is "leader", "standby" or "worker". */
  public record LostProcess(long epochMillis, String role, String name, long pid) {}
}
