package dev.weir.testkit;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.Pipeline;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.FaultInjector;
import dev.weir.testkit.simulation.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Runs a job to the end of in-memory input, on the production engine in a simulated cluster. Time
 * is virtual, no port or file is opened, and equal settings give an identical run.
 *
 * {@snippet :
 * JobResult result =
 *     JobHarness.forJob(new WordCountJob())
 *         .withInput("input", TestInput.fromRecords(List.of("a", "b", "a")))
 *         .withFailures(42)
 *         .runJob();
 * }
 */
public final class JobHarness {
  private static final String JOB_NAME = "test";
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RUN_TIMEOUT = Duration.ofHours(1);
  private static final int WORKER_COUNT = 3;
  private static final Duration RESCALE_DELAY = Duration.ofSeconds(3);

  /** The checkpoint during which a worker always crashes: some state is saved, and some is not. */
  private static final int CRASHED_CHECKPOINT = 4;

  private final BiFunction<JobArguments, TestConnectors, Pipeline> builder;
  private final Map<String, String> flags = new TreeMap<>();
  private final Map<String, TestInput<?>> inputsByFlag = new TreeMap<>();
  private int parallelism = 3;
  private long stateMemoryBytes = 64 << 20;
  private OptionalInt finalParallelism = OptionalInt.empty();
  private OptionalLong failureSeed = OptionalLong.empty();

  private JobHarness(BiFunction<JobArguments, TestConnectors, Pipeline> builder) {
    this.builder = builder;
  }

  /** Tests a job that writes to the flag {@code output} and reads flags of {@link #withInput}. */
  public static JobHarness forJob(Job job) {
    return new JobHarness((arguments, _) -> job.buildPipeline(arguments))
        .withFlag("output", MemoryConnectorFactory.LOCATION_PREFIX + "output");
  }

  /** Tests a pipeline. Like {@link Job#buildPipeline}, {@code builder} is called several times. */
  public static JobHarness forPipeline(Function<TestConnectors, Pipeline> builder) {
    return new JobHarness((_, connectors) -> builder.apply(connectors));
  }

  /** Makes the source at the flag {@code flagName} read {@code input}. */
  public JobHarness withInput(String flagName, TestInput<?> input) {
    inputsByFlag.put(flagName, input);
    return withFlag(flagName, MemoryConnectorFactory.LOCATION_PREFIX + flagName);
  }

  /** Sets a flag of the job; {@code name} has no leading dashes. */
  public JobHarness withFlag(String name, String value) {
    flags.put(name, value);
    return this;
  }

  /** Sets the task count of each stage. The default is 3. */
  public JobHarness withParallelism(int taskCount) {
    parallelism = taskCount;
    return this;
  }

  /** Rescales the job to {@code taskCount} tasks while it reads the input of {@link TestInput}s. */
  public JobHarness withRescale(int taskCount) {
    finalParallelism = OptionalInt.of(taskCount);
    return this;
  }

  /** Sets each worker's memory for state. The default is 64 MiB. */
  public JobHarness withStateMemory(long byteCount) {
    stateMemoryBytes = byteCount;
    return this;
  }

  /**
   * Crashes a worker in the middle of a checkpoint, and adds the crashes, pauses, network cuts and
   * storage faults that {@code seed} selects.
   */
  public JobHarness withFailures(long seed) {
    failureSeed = OptionalLong.of(seed);
    return this;
  }

  /**
   * Runs the job until all of its output is published.
   *
   * @throws ConfigurationException if the job's flags or graph are invalid
   * @throws JobHaltedException if the job halts, for example because a function throws
   */
  public JobResult runJob() {
    EventLoop loop = new EventLoop(failureSeed.orElse(0), false);
    ClusterSettings machines =
        new ClusterSettings(2, WORKER_COUNT, 1, stateMemoryBytes, 0, 64 << 20);
    try (SimulatedCluster cluster = new SimulatedCluster(loop, machines)) {
      TestConnectors connectors = new TestConnectors(cluster, inputsByFlag);
      Job job = new BoundJob(builder, connectors);
      JobDefinition definition =
          JobDefinition.captureDefinition(job, null, flags, Path.of("").toAbsolutePath());
      connectors.fixSources();
      JobSettings settings =
          new JobSettings(parallelism, CHECKPOINT_INTERVAL.toMillis(), 1, Map.of());
      JobSubmission submission = new JobSubmission(JOB_NAME, definition, settings, false, null);
      cluster.startNodes((_, arguments) -> job.buildPipeline(arguments));

      AtomicReference<JobStatus> finalStatus = new AtomicReference<>();
      AtomicReference<RequestException> refusal = new AtomicReference<>();
      loop.runScenario(
          () -> {
            try {
              finalStatus.set(superviseJob(cluster, submission));
            } catch (RequestException exception) {
              refusal.set(exception);
            }
          });
      RequestException cause = refusal.get();
      if (cause != null)
        throw new ConfigurationException(String.valueOf(cause.getMessage()), cause);
      JobStatus status = Objects.requireNonNull(finalStatus.get());
      if (status.state() != JobState.FINISHED) throw new JobHaltedException(status.message());
      return new JobResult(connectors.getSimulatedSink(), status.epoch() - 1);
    }
  }

  /** Submits the job, starts the faults, and returns the status in which the job ends. */
  private JobStatus superviseJob(SimulatedCluster cluster, JobSubmission submission) {
    EventLoop loop = cluster.getLoop();
    ClusterClient client = new ClusterClient(cluster);
    loop.waitUntil(
        () ->
            client
                .findStatus()
                .filter(status -> status.workers().size() == WORKER_COUNT)
                .isPresent(),
        REQUEST_TIMEOUT);
    client.sendRequest(control -> control.submitJob(submission), REQUEST_TIMEOUT);
    if (failureSeed.isPresent()) {
      FaultInjector injector = new FaultInjector(cluster);
      int uploadsPerCheckpoint = Math.min(parallelism, WORKER_COUNT);
      // Random faults start after the crash. Earlier ones could delay the first save until the
      // input has ended, so that no state is ever restored.
      injector.crashAtStep(
          ProtocolStep.SNAPSHOTS_UPLOADED,
          CRASHED_CHECKPOINT * uploadsPerCheckpoint,
          () -> injector.startFaults(TestConnectors.INPUT_DURATION));
    }
    finalParallelism.ifPresent(taskCount -> rescaleJob(client, loop, taskCount));
    while (true) {
      Optional<JobStatus> status = client.findJobStatus(JOB_NAME);
      if (status.isPresent() && !status.get().state().isActive()) return status.get();
      if (loop.getNanos() > RUN_TIMEOUT.toNanos()) {
        throw new AssertionError(
            "The job did not finish in %s of virtual time: %s".formatted(RUN_TIMEOUT, status));
      }
      loop.sleepFor(CHECKPOINT_INTERVAL.toNanos());
    }
  }

  /** Repeats the request until it is confirmed. A job that has halted needs none. */
  private static void rescaleJob(ClusterClient client, EventLoop loop, int taskCount) {
    loop.sleepFor(RESCALE_DELAY.toNanos());
    while (loop.getNanos() < RUN_TIMEOUT.toNanos()) {
      JobStatus status = client.findJobStatus(JOB_NAME).orElse(null);
      if (status != null) {
        if (status.settings().parallelism() == taskCount || status.state() == JobState.HALTED)
          return;
        if (!status.state().isActive())
          throw new AssertionError("The job ended before its rescale to taskCount=" + taskCount);
        try {
          client.sendRequest(control -> control.rescaleJob(JOB_NAME, taskCount), REQUEST_TIMEOUT);
        } catch (RequestException refusal) {
          if (refusal.getReason() == RequestException.Reason.REFUSED) throw refusal;
        }
      }
      loop.sleepFor(CHECKPOINT_INTERVAL.toNanos());
    }
  }

  /** A job whose {@code memory://} locations resolve to {@code connectors}. */
  private record BoundJob(
      BiFunction<JobArguments, TestConnectors, Pipeline> builder, TestConnectors connectors)
      implements Job {
    @Override
    public String getName() {
      return JOB_NAME;
    }

    @Override
    public Pipeline buildPipeline(JobArguments arguments) {
      return ScopedValue.where(MemoryConnectorFactory.CONNECTORS, connectors)
          .call(() -> builder.apply(arguments, connectors));
    }
  }
}
