package dev.weir.testkit.verification;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Submits the job, keeps it running and, at random times, operates on it. Its methods block. */
final class Operator {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final SeededRandom random;
  private final ClusterClient client;
  private final ScenarioSettings settings;
  private final JobSubmission submission;

  Operator(SimulatedCluster cluster, ScenarioSettings settings, JobSubmission submission) {
    loop = cluster.getLoop();
    random = loop.getRandom();
    client = new ClusterClient(cluster);
    this.settings = settings;
    this.submission = submission;
  }

  /** Returns the job's status, after which it submits the job if that is absent or stopped. */
  Optional<JobStatus> superviseJob() {
    Optional<ClusterStatus> cluster = client.findStatus();
    if (cluster.isEmpty()) return Optional.empty();
    Optional<JobStatus> job = cluster.get().jobs().stream().findAny();
    JobState state = job.map(JobStatus::state).orElse(JobState.STOPPED);
    Checks.checkThat(
        state != JobState.HALTED,
        "The job halted although no data is damaged: %s",
        job.map(JobStatus::message));
    if (state == JobState.STOPPED || state == JobState.CANCELLED) {
      JobSettings jobSettings = submission.settings();
      JobSubmission request =
          new JobSubmission(
              submission.name(),
              submission.definition(),
              job.isPresent() && random.nextBoolean()
                  ? jobSettings.withParallelism(drawParallelism())
                  : jobSettings,
              false,
              null);
      sendRequest(job.isPresent() ? "resume" : "submit", control -> control.submitJob(request));
    }
    return job;
  }

  /** Starts one random operation. It may overlap with others. */
  void runOperation() {
    String name = submission.name();
    switch (random.nextInt(8)) {
      case 0, 1 -> sendRequest("savepoint", control -> control.createSavepoint(name));
      case 2 -> deleteSavepoint();
      case 3 -> sendRequest("stop", control -> control.stopJob(name));
      case 4 -> sendRequest("cancel", control -> control.cancelJob(name));
      case 5, 6 -> {
        int parallelism = drawParallelism();
        sendRequest("rescale", control -> control.rescaleJob(name, parallelism));
      }
      default -> {
        // Only one worker is ever drained, so that the job keeps enough of them.
        if (settings.cluster().workerCount() > settings.minWorkerCount()) {
          sendRequest("drain", control -> control.drainWorker("worker0"));
        }
      }
    }
  }

  private void deleteSavepoint() {
    String name = submission.name();
    client
        .findJobStatus(name)
        .filter(job -> !job.savepoints().isEmpty())
        .map(job -> random.drawElement(job.savepoints()))
        .ifPresent(
            checkpoint ->
                sendRequest(
                    "delete savepoint", control -> control.deleteSavepoint(name, checkpoint)));
  }

  private int drawParallelism() {
    return random.nextInt(1, ScenarioSettings.MAX_PARALLELISM + 1);
  }

  private <T> void sendRequest(
      String kind, Function<ClusterControl, CompletableFuture<T>> request) {
    loop.getTrace().logEvent("requests %s", kind);
    try {
      client
          .sendRequest(
              control -> request.apply(control).thenApply(String::valueOf), REQUEST_TIMEOUT)
          .ifPresent(result -> loop.getTrace().countEvent("completed " + kind, result));
    } catch (RequestException refusal) {
      loop.getTrace().countEvent("refused " + kind, refusal.getMessage());
    }
  }
}
