package dev.weir.testkit.simulation;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.RequestException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An operator's client. Its methods block an action of the environment. */
public final class ClusterClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(300);

  private final SimulatedCluster cluster;
  private final EventLoop loop;

  /** The coordinator that last called itself the leader. It may have been replaced since. */
  private @Nullable SimulatedNode leader;

  public ClusterClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    loop = cluster.getLoop();
  }

  /** Returns the status from a coordinator that calls itself the leader, if one answers. */
  public Optional<ClusterStatus> findStatus() {
    for (SimulatedNode node : cluster.getNodes()) {
      Optional<ClusterStatus> status =
          callNode(node, ClusterControl::getStatus, STATUS_TIMEOUT).filter(ClusterStatus::isLeader);
      if (status.isPresent()) {
        leader = node;
        return status;
      }
    }
    return Optional.empty();
  }

  public Optional<JobStatus> findJobStatus(String jobName) {
    return findStatus()
        .flatMap(
            status -> status.jobs().stream().filter(job -> job.name().equals(jobName)).findAny());
  }

  /**
   * Sends a request to the leader. The result is empty if the outcome is unknown.
   *
   * @throws RequestException if the leader refuses the request
   */
  public <T> Optional<T> sendRequest(
      Function<ClusterControl, CompletableFuture<T>> request, Duration timeout) {
    if (findStatus().isEmpty() || leader == null) return Optional.empty();
    return callNode(leader, request, timeout);
  }

  private <T> Optional<T> callNode(
      SimulatedNode node,
      Function<ClusterControl, CompletableFuture<T>> request,
      Duration timeout) {
    SimulatedProcess process = node.process;
    ClusterControl control = node.control;
    if (process == null || control == null) return Optional.empty();
    CompletableFuture<T> reply =
        CompletableFuture.completedFuture(control)
            .thenComposeAsync(request, process.getControlExecutor());
    loop.sleepFor(Duration.ofMillis(2).toNanos());
    loop.waitUntil(() -> reply.isDone() || !process.isAlive(), timeout);
    try {
      return reply.isDone() ? Optional.ofNullable(reply.join()) : Optional.empty();
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof RequestException refusal)) throw exception;
      if (refusal.getReason() == RequestException.Reason.NOT_LEADER) return Optional.empty();
      throw refusal;
    }
  }
}
