package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Sinks;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.protocol.Placement;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One cluster with one job, whose checkers verify all output. */
final class ScriptedRun {
  private static final int SEED_COUNT = Integer.getInteger("weir.scriptedSeedCount", 5);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);

  final SimulatedCluster cluster;
  final EventLoop loop;
  final ClusterClient client;
  final ScenarioSettings settings;
  final List<String> workers;
  final PaymentInput input;
  final MonitoredJob job;
  final Operator operator;
  final Map<String, MonitoredJob> otherJobsByName = new TreeMap<>();

  /** The versions of {@link #job} that have other sinks than its latest. */
  final Map<String, Sinks> sinksByWorkingDirectory = new TreeMap<>();

  private ScriptedRun(SimulatedCluster cluster, ScenarioSettings settings) {
    this.cluster = cluster;
    this.settings = settings;
    loop = cluster.getLoop();
    client = new ClusterClient(cluster);
    workers =
        IntStream.range(0, settings.cluster().workerCount())
            .mapToObj(index -> "worker" + index)
            .toList();
    input = new PaymentInput(cluster, settings);
    job = new MonitoredJob("ledger", cluster, settings, input.getSources(), null);
    operator = new Operator(cluster, settings, job);
  }

  static ScenarioSettings createSettings(
      int workerCount,
      int minWorkerCount,
      int partitionCount,
      Duration checkpointInterval,
      int entryCount) {
    return createSettings(
        new ClusterSettings(3, workerCount, 1, 16 << 20, 0, 64 << 20),
        /* parallelism= */ workerCount,
        minWorkerCount,
        partitionCount,
        checkpointInterval,
        entryCount);
  }

  static ScenarioSettings createSettings(
      ClusterSettings cluster,
      int parallelism,
      int minWorkerCount,
      int partitionCount,
      Duration checkpointInterval,
      int entryCount) {
    return new ScenarioSettings(
        cluster,
        new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
        parallelism,
        minWorkerCount,
        checkpointInterval.toMillis(),
        Duration.ofMinutes(4),
        /* isBounded= */ false,
        /* sourceCount= */ 1,
        partitionCount,
        /* addedPartitionCount= */ 0,
        entryCount,
        /* accountCount= */ 100,
        new SimulatedSink.Settings(3, true, 1),
        /* hasClockJumps= */ false,
        /* hasSecondJob= */ false,
        /* hasFaults= */ false,
        /* hasOperations= */ false);
  }

  static void runSeeds(ScenarioSettings settings, Consumer<ScriptedRun> script) {
    runSeeds(settings, _ -> {}, script);
  }

  /** Runs {@code setup} before the job starts. */
  static void runSeeds(
      ScenarioSettings settings, Consumer<ScriptedRun> setup, Consumer<ScriptedRun> script) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      EventLoop loop = new EventLoop(seed, false);
      try (SimulatedCluster cluster = new SimulatedCluster(loop, settings.cluster())) {
        ScriptedRun run = new ScriptedRun(cluster, settings);
        loop.runScenario(
            () -> {
              setup.accept(run);
              run.startJob();
              script.accept(run);
            });
      } catch (AssertionError failure) {
        throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  /** Returns the worst age of readable input that is not visible, in the next {@code duration}. */
  Duration measureWorstLag(Duration duration) {
    LagMeter meter = new LagMeter(loop, input, job);
    Duration worstLag = Duration.ZERO;
    for (long endNanos = loop.getNanos() + duration.toNanos(); loop.getNanos() < endNanos; ) {
      loop.sleepFor(Duration.ofMillis(50).toNanos());
      worstLag = Collections.max(List.of(worstLag, meter.sampleLag()));
    }
    return worstLag;
  }

  /** Returns when every worker has tasks. */
  void startJob() {
    cluster.startNodes(
        (_, arguments) -> {
          String name = arguments.getRequiredSetting(Scenario.JOB_FLAG);
          Sinks sinks = sinksByWorkingDirectory.get(arguments.resolvePath("").toString());
          if (sinks != null) return job.buildPipeline(sinks);
          return otherJobsByName.getOrDefault(name, job).buildPipeline();
        });
    waitForOutputOfAllWorkers();
  }

  void waitForOutputOfAllWorkers() {
    assertThat(
            loop.waitUntil(
                () ->
                    operator.superviseJob().isPresent()
                        && workers.stream().allMatch(worker -> countTasks(worker) > 0),
                START_TIMEOUT))
        .isTrue();
    waitForOutputAfterEpoch(getJobStatus().epoch() - 1);
  }

  void waitForOutputAfterEpoch(long epoch) {
    int publicationCount = job.getSink().getPublications().size();
    waitUntil(
        "output after epoch " + epoch,
        () ->
            job.getSink().getPublications().size() > publicationCount
                && job.findLastCommit().orElseThrow().epoch() > epoch);
  }

  void waitForOutputOfReadableInput() {
    Map<String, Long> offsets = input.getReadableOffsets();
    waitUntil("output up to " + offsets, () -> job.coversOffsets(offsets));
  }

  /** Checks, as the end of a {@link Scenario} does, that all input is visible and nothing leaks. */
  void checkCompletion() {
    loop.sleepFor(Math.max(0, settings.duration().toNanos() - loop.getNanos()));
    waitUntil("output of all input", () -> job.isComplete(getJobStatus(), input.getEndOffsets()));
    Scenario.checkLeaks(cluster, settings, List.of(job));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(loop.waitUntil(condition, RESUME_TIMEOUT))
        .as("%s: %s", description, client.findJobStatus(job.getName()))
        .isTrue();
  }

  void assertExcluded(String worker) {
    assertThat(getJobStatus().recoveries())
        .anyMatch(recovery -> recovery.cause().startsWith("Worker " + worker + " cannot reach"));
  }

  JobStatus getJobStatus() {
    return client.findJobStatus(job.getName()).orElseThrow();
  }

  String getLeaderName() {
    return client.findStatus().orElseThrow().coordinators().getFirst().name();
  }

  /** Returns the name of each task's worker in the latest deployment. */
  List<String> listTaskOwners() {
    return listTaskOwners(job);
  }

  static List<String> listTaskOwners(MonitoredJob job) {
    Placement placement = job.getProtocolChecker().getPlacement();
    return placement.taskOwners().stream()
        .map(index -> placement.workers().get(index).name())
        .toList();
  }

  int countTasks(String workerName) {
    return client.findStatus().orElseThrow().workers().stream()
        .filter(worker -> worker.name().equals(workerName))
        .mapToInt(ClusterStatus.WorkerStatus::taskCount)
        .sum();
  }
}
