package dev.weir.runtime.control;

import java.util.List;
import java.util.Map;

/**
 * A cluster as one coordinator sees it.
 *
 * @param staleWriteCounts the refused writes of old epochs, by boundary, summed over this
 *     coordinator and the workers that it has seen
 */
public record ClusterStatus(
    boolean isLeader,
    List<CoordinatorStatus> coordinators,
    List<WorkerStatus> workers,
    List<JobStatus> jobs,
    Map<String, Long> staleWriteCounts) {
  /**
   * A coordinator that is the leader or is connected to it. {@code httpAddress} is empty if it
   * serves no HTTP API.
   */
  public record CoordinatorStatus(
      String name, long pid, String address, String httpAddress, boolean isLeader) {}

  /**
   * A connected worker. {@code taskCount} counts task indexes, each of which has one task of every
   * stage.
   */
  public record WorkerStatus(
      String name, long pid, String address, int coreCount, int taskCount, boolean isDraining) {}
}
