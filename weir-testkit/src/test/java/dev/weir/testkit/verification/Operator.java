package dev.weir.testkit.verification;

import static dev.weir.testkit.verification.Checks.checkThat;

import dev.weir.api.sink.CommitRecord;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SeededRandom;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Submits one job, keeps it running and operates on it. Its methods block. */
final class Operator {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Pattern CLOCK_JUMP_PATTERN =
      Pattern.compile("--on-clock-jump (\\S+)=reject");

  private final EventLoop loop;
  private final SeededRandom random;
  private final ClusterClient client;
  private final ScenarioSettings settings;
  private final MonitoredJob job;
  private final String name;
  private final Map<String, Boolean> clockJumpDecisions = new TreeMap<>();

  Operator(SimulatedCluster cluster, ScenarioSettings settings, MonitoredJob job) {
    loop = cluster.getLoop();
    random = loop.getRandom();
    client = new ClusterClient(cluster);
    this.settings = settings;
    this.job = job;
    name = job.getName();
  }

  /** Returns the job's status, after which it submits the job if that is absent or has stopped. */
  Optional<JobStatus> superviseJob() {
    Optional<ClusterStatus> cluster = client.findStatus();
    if (cluster.isEmpty()) return Optional.empty();
    Optional<JobStatus> status =
        cluster.get().jobs().stream().filter(other -> other.name().equals(name)).findAny();
    if (status.isEmpty()) {
      SavepointOrigin origin = findOrigin();
      submitJob("submit", settings.parallelism(), origin);
      if (origin != null && random.nextBoolean()) {
        sendRequest(
            "delete shared savepoint",
            control ->
                control
                    .deleteSavepoint(origin.jobName(), origin.checkpoint())
                    .thenApply(_ -> name));
      }
    } else if (!status.get().state().isActive() && status.get().state() != JobState.FINISHED) {
      // As in weir resume, the job's own decisions continue. A late submission may have dropped
      // one, and to add it again for a record that was read is refused.
      clockJumpDecisions.clear();
      clockJumpDecisions.putAll(status.get().settings().clockJumpDecisions());
      if (status.get().state() == JobState.HALTED) rejectClockJump(status.get().message());
      resumeJob();
    }
    return status;
  }

  void resumeJob() {
    resumeJob(random.nextBoolean() ? drawParallelism() : settings.parallelism());
  }

  void resumeJob(int parallelism) {
    submitJob("resume", parallelism, null);
  }

  /** Returns a savepoint of the parent job, or null if none can be taken now. */
  private SavepointOrigin findOrigin() {
    if (job.getParent() == null) return null;
    String parentName = job.getParent().getName();
    return sendRequest("savepoint to fork", control -> control.createSavepoint(parentName))
        .map(checkpoint -> new SavepointOrigin(parentName, checkpoint, false, false))
        .orElse(null);
  }

  private void rejectClockJump(String haltMessage) {
    Matcher matcher = CLOCK_JUMP_PATTERN.matcher(haltMessage);
    checkThat(matcher.find(), "The job halted although no data is damaged: %s", haltMessage);
    loop.getTrace().countEvent("halt at a clock jump", matcher.group(1));
    clockJumpDecisions.put(matcher.group(1), false);
  }

  private void submitJob(String kind, int parallelism, SavepointOrigin origin) {
    JobSubmission submission = createSubmission(parallelism, "/", origin);
    sendRequest(
        origin == null ? kind : "fork",
        control -> control.submitJob(submission).thenApply(_ -> name));
  }

  /** Returns whether the job has switched to a definition with {@code workingDirectory}. */
  boolean upgradeJob(int parallelism, String workingDirectory) {
    JobSubmission submission = createSubmission(parallelism, workingDirectory, null);
    return sendRequest("upgrade", control -> control.upgradeJob(submission).thenApply(_ -> name))
        .isPresent();
  }

  JobSubmission createSubmission(int parallelism, String workingDirectory, SavepointOrigin origin) {
    return new JobSubmission(
        name,
        new JobDefinition(
            "ledger", null, Map.of(Scenario.JOB_FLAG, name), workingDirectory, Map.of()),
        new JobSettings(
            parallelism,
            settings.checkpointIntervalMillis(),
            settings.minWorkerCount(),
            clockJumpDecisions),
        false,
        origin);
  }

  /** Runs one random operation. It may overlap with others. */
  void runOperation() {
    switch (random.nextInt(10)) {
      case 0, 1 -> sendRequest("savepoint", control -> control.createSavepoint(name));
      case 2 -> deleteSavepoint();
      case 3 ->
          sendRequest("stop", control -> control.stopJob(name)).ifPresent(this::checkPublished);
      case 4 -> sendRequest("cancel", control -> control.cancelJob(name).thenApply(_ -> name));
      case 5, 6 -> {
        int parallelism = drawParallelism();
        sendRequest(
            "rescale",
            control -> control.rescaleJob(name, parallelism).thenApply(_ -> parallelism));
      }
      case 7, 8 -> upgradeJob(drawParallelism(), "/" + random.nextInt(3));
      default -> {
        String worker = "worker" + random.nextInt(settings.cluster().workerCount());
        sendRequest("drain", control -> control.drainWorker(worker).thenApply(_ -> worker));
      }
    }
  }

  /** A job that has no checkpoint of its own yet stops with the one that it was submitted with. */
  private void checkPublished(long savepoint) {
    for (SimulatedSink sink : job.listSinks()) {
      Optional<CommitRecord> lastCommit = MonitoredJob.findLastCommit(sink);
      checkThat(
          lastCommit
              .map(commit -> commit.checkpoint() >= savepoint)
              .orElse(savepoint == 0 || job.getParent() != null),
          "The job stopped with savepoint %d, but a sink has %s",
          savepoint,
          lastCommit);
    }
  }

  private void deleteSavepoint() {
    client
        .findJobStatus(name)
        .filter(status -> !status.savepoints().isEmpty())
        .map(status -> random.drawElement(status.savepoints()))
        .ifPresent(
            checkpoint ->
                sendRequest(
                    "delete savepoint",
                    control ->
                        control.deleteSavepoint(name, checkpoint).thenApply(_ -> checkpoint)));
  }

  private int drawParallelism() {
    return random.nextInt(
        1, Math.max(ScenarioSettings.MAX_PARALLELISM, settings.parallelism()) + 1);
  }

  /** Returns the result of a request, unless it was refused or its outcome is unknown. */
  private <T> Optional<T> sendRequest(
      String kind, Function<ClusterControl, CompletableFuture<T>> request) {
    loop.getTrace().logEvent("requests %s of %s", kind, name);
    try {
      Optional<T> result = client.sendRequest(request, REQUEST_TIMEOUT);
      result.ifPresent(value -> loop.getTrace().countEvent("completed " + kind, value));
      return result;
    } catch (RequestException refusal) {
      loop.getTrace().countEvent("refused " + kind, refusal.getMessage());
      return Optional.empty();
    }
  }
}
