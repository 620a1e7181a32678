package dev.weir.benchmarks.meter;

import static dev.weir.benchmarks.meter.FailureBenchmark.JOB_NAME;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The faults and changes of a soak, in rotation.
 *
 * <p>Invariant: the processes in {@link #SURVIVOR_NAMES} never end, because a restart hides a leak.
 */
final class SoakOperations {
  private static final String SURVIVING_COORDINATOR = "coordinator-1";
  private static final List<String> SURVIVOR_NAMES =
      List.of("worker-1", SURVIVING_COORDINATOR, "zookeeper");
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

  enum Operation {
    /** Pauses the surviving coordinator if it leads, and kills the other one once that leads. */
    LEADER_KILL,
    WORKER_KILL,
    /** To one more task, or back. */
    RESCALE,
    /** To a new definition, with a parameter that changes no output. */
    UPGRADE,
    SAVEPOINT
  }

  private final EngineCluster cluster;
  private final Map<String, Long> survivorPids = new LinkedHashMap<>();
  private final Map<Operation, Integer> counts = new EnumMap<>(Operation.class);
  private final int parallelism;
  private int operationCount;

  SoakOperations(EngineCluster cluster) throws IOException {
    this.cluster = cluster;
    for (String name : SURVIVOR_NAMES) survivorPids.put(name, cluster.findPid(name));
    parallelism = cluster.getClient().getJob(JOB_NAME).settings().parallelism();
  }

  Map<Operation, Integer> getCounts() {
    return counts;
  }

  void runNextOperation() throws IOException, InterruptedException {
    Operation operation = Operation.values()[operationCount++ % Operation.values().length];
    int count = counts.merge(operation, 1, Integer::sum);
    System.out.println(operation);
    switch (operation) {
      case LEADER_KILL -> killLeader();
      case WORKER_KILL -> restartProcess("worker-2");
      case RESCALE -> cluster.getClient().rescaleJob(JOB_NAME, parallelism + count % 2);
      case UPGRADE ->
          cluster.runCommand("upgrade", JOB_NAME, "--max-clock-jump=%dm".formatted(60 + count));
      case SAVEPOINT -> cluster.getClient().createSavepoint(JOB_NAME);
    }
    cluster.waitUntil(JOB_NAME, job -> job.state() == JobState.RUNNING);
    checkSurvivors();
  }

  void deleteSavepoints() {
    for (long savepoint : cluster.getClient().getJob(JOB_NAME).savepoints())
      cluster.getClient().deleteSavepoint(JOB_NAME, savepoint);
  }

  void checkSurvivors() throws IOException {
    for (Map.Entry<String, Long> entry : survivorPids.entrySet()) {
      if (cluster.findPid(entry.getKey()) != entry.getValue())
        throw new IOException("%s (pid %d) has ended".formatted(entry.getKey(), entry.getValue()));
    }
  }

  private void killLeader() throws IOException, InterruptedException {
    while (findLeaderName().equals(SURVIVING_COORDINATOR)) {
      sendSignal("STOP");
      Thread.sleep(PAUSE_DURATION);
      sendSignal("CONT");
      Thread.sleep(PAUSE_DURATION.dividedBy(3));
    }
    restartProcess("coordinator-2");
  }

  private String findLeaderName() {
    return cluster.getClient().getStatus().coordinators().stream()
        .filter(ClusterStatus.CoordinatorStatus::isLeader)
        .findFirst()
        .orElseThrow()
        .name();
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    String pid = Long.toString(cluster.findPid(SURVIVING_COORDINATOR));
    new ProcessBuilder("kill", "-" + signal, pid).start().waitFor();
  }

  private void restartProcess(String name) throws IOException, InterruptedException {
    cluster.killProcesses(name);
    cluster.startProcesses();
  }
}
