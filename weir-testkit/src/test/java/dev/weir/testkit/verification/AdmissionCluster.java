package dev.weir.testkit.verification;

import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.LogEntry;
import dev.weir.testkit.simulation.Publication;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A small simulated cluster for tests of versions that start from saved state. */
final class AdmissionCluster {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final EventLoop loop = new EventLoop(1, false);
  final SimulatedCluster cluster =
      new SimulatedCluster(loop, new ClusterSettings(1, 2, 1, 64 << 20, 0, 8 << 20));
  final ClusterClient client = new ClusterClient(cluster);
  private final Map<String, SimulatedSink> sinksByName = new HashMap<>();

  AdmissionCluster(String... sinkNames) {
    for (String name : sinkNames) {
      sinksByName.put(name, cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
      getSink(name).setLocation(name);
    }
  }

  void runScript(Function<JobArguments, Pipeline> job, Runnable script) {
    try (cluster) {
      cluster.startNodes((_, arguments) -> job.apply(arguments));
      loop.runScenario(script);
    }
  }

  SimulatedSink getSink(String name) {
    return sinksByName.get(name);
  }

  /** With {@code minWorkerCount} above 2, the job is accepted and takes no checkpoint. */
  static JobSubmission createSubmission(
      String jobName,
      String jarObject,
      Map<String, String> flags,
      SavepointOrigin origin,
      int minWorkerCount) {
    return new JobSubmission(
        jobName,
        new JobDefinition("job", jarObject, flags, "/", Map.of()),
        new JobSettings(3, 1000, minWorkerCount, Map.of()),
        true,
        origin);
  }

  <T> T sendRequest(Function<ClusterControl, CompletableFuture<T>> request) {
    return client.sendRequest(request, REQUEST_TIMEOUT).orElseThrow();
  }

  void submitJob(JobSubmission submission) {
    sendRequest(control -> control.submitJob(submission).thenApply(_ -> true));
    waitForOutput();
  }

  void upgradeJob(JobSubmission submission) {
    sendRequest(control -> control.upgradeJob(submission).thenApply(_ -> true));
    waitForOutput();
  }

  long stopJob(String jobName) {
    return sendRequest(control -> control.stopJob(jobName));
  }

  void cancelJob(String jobName) {
    sendRequest(control -> control.cancelJob(jobName).thenApply(_ -> true));
  }

  <T> void addPartition(SimulatedSource<T> source, List<T> records) {
    source.addPartition(records.stream().<LogEntry<T>>map(LogEntry.Valid::new).toList(), 1, 1);
    waitForOutput();
  }

  void waitForOutput() {
    loop.sleepFor(SETTLE_TIME.toNanos());
  }

  /** Returns the second column by the first. A delete has its flag as a third value. */
  Map<Object, Object> readUpserts(String sinkName, String stream) {
    Map<Object, Object> rows = new HashMap<>();
    for (Publication publication : getSink(sinkName).getPublications()) {
      for (List<Object> row : publication.getRows(stream))
        rows.compute(row.getFirst(), (_, _) -> row.size() > 2 ? null : row.get(1));
    }
    return rows;
  }
}
