package dev.weir.cli.chaos.fault;

import dev.weir.cli.chaos.check.JobMonitor;
import dev.weir.cli.chaos.cluster.ChaosCluster;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.cli.chaos.cluster.Node;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.http.ApiClient;
import dev.weir.runtime.control.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** What one injection of a fault acts on. {@code random} belongs to this injection alone. */
record FaultContext(
    ChaosCluster cluster,
    JobMonitor monitor,
    Random random,
    Duration maxOutage,
    AtomicInteger zombieCount) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a duration that may be shorter or longer than the timeout of failure detection. */
  Duration chooseOutageDuration() {
    return Duration.ofMillis(random.nextLong(500, maxOutage.toMillis()));
  }

  /** Returns the leader, or a worker. It is one with tasks if a leader names any. */
  Node chooseActiveNode(Role role) throws IOException, InterruptedException {
    Set<String> names =
        role == Role.COORDINATOR ? Set.of(monitor.readLeaderName()) : listActiveWorkers();
    List<Node> nodes = new ArrayList<>(cluster.listNodes(role));
    Collections.shuffle(nodes, random);
    return nodes.stream()
        .filter(node -> names.contains(node.name()))
        .findFirst()
        .orElse(nodes.getFirst());
  }

  /**
   * Waits until the job has published without a node that cannot act, and then runs {@code
   * release}. If the epoch has changed meanwhile, the node is a zombie.
   */
  void releaseAfterProgress(Runnable release) throws InterruptedException {
    long epoch = monitor.getJobRecord().epoch();
    monitor.waitForProgress();
    if (monitor.getJobRecord().epoch() > epoch) zombieCount.incrementAndGet();
    release.run();
  }

  private Set<String> listActiveWorkers() throws IOException {
    try (ApiClient client = cluster.connectClient(STATUS_TIMEOUT)) {
      return client.getStatus().workers().stream()
          .filter(worker -> worker.taskCount() > 0)
          .map(ClusterStatus.WorkerStatus::name)
          .collect(Collectors.toSet());
    } catch (CommandException _) {
      return Set.of(); // Another fault has taken the leader.
    }
  }
}
