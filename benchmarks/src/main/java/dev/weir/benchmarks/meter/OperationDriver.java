package dev.weir.benchmarks.meter;

import static dev.weir.benchmarks.meter.FailureBenchmark.JOB_NAME;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Changes a running cluster, one operation after another, as an operator does. */
final class OperationDriver {
  /** Covers the catch-up after an operation, which counts toward its lag. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  enum Operation {
    /** SIGTERM to each worker in turn, once the previous one has its tasks back. */
    RESTART,
    /** To a quarter more tasks, and back. */
    RESCALE,
    /** To a new definition, with a setting that changes no output. */
    UPGRADE,
    /** SIGSTOP to the leader. */
    LEADER
  }

  /** The time of one operation, until the job has caught up. */
  record Span(Operation operation, long startEpochMillis, long endEpochMillis) {}

  private final EngineCluster cluster;
  private final List<Operation> operations;
  private final List<Span> spans = new CopyOnWriteArrayList<>();
  private @Nullable FutureTask<Boolean> task;

  OperationDriver(EngineCluster cluster, List<Operation> operations) {
    this.cluster = cluster;
    this.operations = operations;
  }

  /** Starts the operations in the background, unless they have started. */
  void ensureStarted() {
    if (task != null) return;
    task = new FutureTask<>(this::runOperations);
    Thread.ofPlatform().daemon().name("operations").start(task);
  }

  /** Throws the failure of an operation, or an exception if one has not ended. */
  List<Span> getSpans() throws IOException, ExecutionException, InterruptedException {
    if (task != null && task.isDone()) task.get();
    if (spans.size() < operations.size())
      throw new IOException(
          "The load ended before the operation %s; raise --duration"
              .formatted(operations.get(spans.size())));
    return spans;
  }

  private boolean runOperations() throws IOException, InterruptedException {
    for (Operation operation : operations) {
      long startEpochMillis = System.currentTimeMillis();
      System.out.println(operation.name().toLowerCase(Locale.ROOT));
      switch (operation) {
        case RESTART -> restartWorkers();
        case RESCALE -> rescaleJob();
        case UPGRADE -> cluster.runCommand("upgrade", JOB_NAME, "--kafka-reader=direct");
        case LEADER -> pauseLeader();
      }
      Thread.sleep(SETTLING_DURATION);
      spans.add(new Span(operation, startEpochMillis, System.currentTimeMillis()));
    }
    return true;
  }

  private void restartWorkers() throws IOException, InterruptedException {
    for (ClusterStatus.WorkerStatus worker : cluster.getClient().getStatus().workers()) {
      ProcessHandle process = ProcessHandle.of(worker.pid()).orElseThrow();
      process.destroy();
      process.onExit().join();
      cluster.startProcesses();
      while (cluster.getClient().getStatus().workers().stream()
          .noneMatch(other -> other.name().equals(worker.name()) && other.taskCount() > 0))
        Thread.sleep(POLL_INTERVAL);
      cluster.waitUntil(JOB_NAME, job -> job.state() == JobState.RUNNING);
    }
  }

  private void rescaleJob() throws IOException, InterruptedException {
    int parallelism = cluster.getClient().getSubmission(JOB_NAME).settings().parallelism();
    cluster.runCommand("rescale", JOB_NAME, "--parallelism=" + (parallelism + parallelism / 4));
    Thread.sleep(SETTLING_DURATION);
    cluster.runCommand("rescale", JOB_NAME, "--parallelism=" + parallelism);
  }

  private void pauseLeader() throws IOException, InterruptedException {
    long pid =
        cluster.getClient().getStatus().coordinators().stream()
            .filter(ClusterStatus.CoordinatorStatus::isLeader)
            .findFirst()
            .orElseThrow()
            .pid();
    new ProcessBuilder("kill", "-STOP", Long.toString(pid)).start().waitFor();
    Thread.sleep(SETTLING_DURATION);
    ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    cluster.startProcesses();
  }
}
