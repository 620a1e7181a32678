package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that is cut off is replaced, and a server that is down for all replaces nothing. */
final class PartialCutTest {
  private static final int SEED_COUNT = 5;
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(90);
  private static final long PERMANENT_NANOS = Duration.ofDays(1).toNanos();
  private static final long DOWNTIME_NANOS = Duration.ofSeconds(5).toNanos();
  private static final List<String> COORDINATORS =
      List.of("coordinator0", "coordinator1", "coordinator2");
  private static final List<String> WORKERS = List.of("worker0", "worker1", "worker2");

  @ParameterizedTest
  @CsvSource({
    "objects,worker0",
    "objects,worker2",
    "source,worker1",
    "sink,worker0",
    "sink,worker1"
  })
  void movesTasksOffWorkerUntilItReachesServerAgain(String server, String worker) {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService(server).startOutage(worker, PERMANENT_NANOS);

          run.waitForOutputAfterEpoch(epoch);
          run.assertExcluded(worker);
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
          assertThat(run.countTasks(worker)).isZero();

          run.cluster.getService(server).endOutage(worker);
          assertThat(run.loop.waitUntil(() -> run.countTasks(worker) > 0, OBSERVATION_TIME))
              .isTrue();
        });
  }

  /** The primary discovers partitions. If it reads none, no task reports its source outage. */
  @Test
  void readsNewPartitionAfterCutOfPrimaryThatReadsNone() {
    runSeeds(
        createSettings(/* workerCount= */ 2, /* minWorkerCount= */ 1, /* partitionCount= */ 1),
        run -> {
          // The crash moves task 0, which reads the partition, to worker1 for the rest of the run.
          long epoch = run.getJobStatus().epoch();
          run.cluster.crashNode("worker0", DOWNTIME_NANOS);
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfAllWorkers();
          // With equal task counts, the next attempt has worker0 as its primary.
          epoch = run.getJobStatus().epoch();
          run.cluster.crashNode(run.getLeaderName(), DOWNTIME_NANOS);
          run.waitForOutputAfterEpoch(epoch);

          epoch = run.getJobStatus().epoch();
          run.cluster.getService("source").startOutage("worker0", PERMANENT_NANOS);
          run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
          run.waitForOutputOfReadableInput();
          assertThat(run.getJobStatus().epoch()).as("worker0 reads no partition").isEqualTo(epoch);

          run.input.addPartition(0, /* durationNanos= */ 0);
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfReadableInput();
          run.assertExcluded("worker0");
          run.checkCompletion();
        });
  }

  /** No publication follows the failure of worker0, and only worker0 can be a probe's control. */
  @Test
  void replacesCutOffWorkerAfterEarlierFailureOfTheOther() {
    runSeeds(
        createSettings(/* workerCount= */ 2, /* minWorkerCount= */ 1, /* partitionCount= */ 2),
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("sink").startOutage("worker0", PERMANENT_NANOS);
          run.waitUntil(
              "a failed publication", () -> run.getJobStatus().message().contains("publish"));
          // A broken link starts an attempt in which worker1 cannot restore.
          run.cluster.getService("objects").startOutage("worker1", PERMANENT_NANOS);
          run.waitUntil(
              "a new epoch",
              () -> {
                // The cut ends with the epoch, because a second broken link would quarantine a
                // worker.
                run.cluster.cutRoute("worker0", "worker1", Duration.ofSeconds(1).toNanos());
                return run.getJobStatus().epoch() > epoch;
              });
          run.cluster.getService("sink").endOutage("worker0");

          run.waitUntil(
              "no task on worker1",
              () -> run.countTasks("worker1") == 0 && run.countTasks("worker0") > 0);
          run.assertExcluded("worker1");
          run.waitForOutputAfterEpoch(epoch + 1);
          run.waitForOutputOfReadableInput();
          run.checkCompletion();
        });
  }

  /** Outages of all lengths start and end at any point of a round of probes. */
  @ParameterizedTest
  @ValueSource(strings = {"objects", "source", "sink"})
  void keepsEpochAndLeaderWhileServerIsDownForAll(String server) {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          for (int seconds : List.of(3, 5, 9, 13, 17, 60)) {
            for (List<String> nodes : List.of(COORDINATORS, WORKERS)) {
              nodes.forEach(
                  node ->
                      run.cluster
                          .getService(server)
                          .startOutage(node, Duration.ofSeconds(seconds).toNanos()));
            }
            run.loop.sleepFor(
                Duration.ofSeconds(seconds).toNanos() + run.loop.getRandom().drawNanos(4000, 8000));
          }
          run.waitForOutputAfterEpoch(epoch - 1);
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  @Test
  void keepsCutOffWorkerThatJobNeeds() {
    runSeeds(
        WORKERS.size(),
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("objects").startOutage("worker1", OBSERVATION_TIME.toNanos());
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          run.waitForOutputAfterEpoch(epoch - 1);
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void replacesLeaderThatReachesNoWorker(boolean isOutboundCut, boolean isInboundCut) {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          String leader = run.getLeaderName();
          for (String worker : WORKERS) {
            if (isOutboundCut) run.cluster.cutRoute(leader, worker, PERMANENT_NANOS);
            if (isInboundCut) run.cluster.cutRoute(worker, leader, PERMANENT_NANOS);
          }
          run.waitForOutputAfterEpoch(epoch);
          // The old leader notices the new term at its next poll.
          assertThat(
                  run.loop.waitUntil(
                      () -> !run.getLeaderName().equals(leader), Duration.ofSeconds(1)))
              .isTrue();
        });
  }

  @Test
  void electsTheOnlyCoordinatorThatReachesWorkers() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          String leader = run.getLeaderName();
          String connected =
              COORDINATORS.get((COORDINATORS.indexOf(leader) + 1) % COORDINATORS.size());
          for (String coordinator : COORDINATORS) {
            if (coordinator.equals(connected)) continue;
            WORKERS.forEach(worker -> run.cluster.cutRoute(coordinator, worker, PERMANENT_NANOS));
          }
          run.waitForOutputAfterEpoch(epoch);
          assertThat(
                  run.loop.waitUntil(
                      () -> run.getLeaderName().equals(connected), Duration.ofSeconds(1)))
              .isTrue();
        });
  }

  @Test
  void replacesLeaderThatIsCutOffFromSnapshotStore() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("objects").startOutage(run.getLeaderName(), PERMANENT_NANOS);
          run.waitForOutputAfterEpoch(epoch);
        });
  }

  @Test
  void keepsLeaderWhileAllWorkersAreDown() {
    runSeeds(
        1,
        run -> {
          String leader = run.getLeaderName();
          WORKERS.forEach(worker -> run.cluster.crashNode(worker, PERMANENT_NANOS));
          assertThat(
                  run.loop.waitUntil(() -> !run.getLeaderName().equals(leader), OBSERVATION_TIME))
              .isFalse();
        });
  }

  private static ScenarioSettings createSettings(
      int workerCount, int minWorkerCount, int partitionCount) {
    return new ScenarioSettings(
        new ClusterSettings(COORDINATORS.size(), workerCount, 1, 16 << 20, 0, 64 << 20),
        new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
        /* parallelism= */ workerCount,
        minWorkerCount,
        /* checkpointIntervalMillis= */ 2000,
        Duration.ofMinutes(4),
        /* isBounded= */ false,
        /* sourceCount= */ 1,
        partitionCount,
        /* addedPartitionCount= */ 0,
        /* entryCount= */ 1000,
        /* accountCount= */ 100,
        new SimulatedSink.Settings(3, true, 1),
        /* hasClockJumps= */ false,
        /* hasSecondJob= */ false,
        /* hasFaults= */ false,
        /* hasOperations= */ false);
  }

  private static void runSeeds(int minWorkerCount, Consumer<Run> script) {
    runSeeds(createSettings(WORKERS.size(), minWorkerCount, /* partitionCount= */ 3), script);
  }

  private static void runSeeds(ScenarioSettings settings, Consumer<Run> script) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      EventLoop loop = new EventLoop(seed, false);
      try (SimulatedCluster cluster = new SimulatedCluster(loop, settings.cluster())) {
        Run run = new Run(cluster, settings);
        loop.runScenario(
            () -> {
              run.startJob();
              script.accept(run);
            });
      } catch (AssertionError failure) {
        throw new AssertionError("seed=" + seed + ": " + failure.getMessage(), failure);
      }
    }
  }

  /** One cluster with one job, whose checkers verify all output. */
  private static final class Run {
    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final ClusterClient client;
    private final ScenarioSettings settings;
    private final List<String> workers;
    private final PaymentInput input;
    private final MonitoredJob job;
    private final Operator operator;

    Run(SimulatedCluster cluster, ScenarioSettings settings) {
      this.cluster = cluster;
      this.settings = settings;
      loop = cluster.getLoop();
      client = new ClusterClient(cluster);
      workers = WORKERS.subList(0, settings.cluster().workerCount());
      input = new PaymentInput(cluster, settings);
      job = new MonitoredJob("ledger", cluster, settings, input.getSources(), null);
      operator = new Operator(cluster, settings, job);
    }

    /** Returns when every worker has tasks. */
    void startJob() {
      cluster.startNodes(
          (_, arguments) -> {
            arguments.getRequiredSetting(Scenario.JOB_FLAG);
            return job.buildPipeline();
          });
      waitForOutputOfAllWorkers();
    }

    void waitForOutputOfAllWorkers() {
      assertThat(
              loop.waitUntil(
                  () ->
                      operator.superviseJob().isPresent()
                          && workers.stream().allMatch(worker -> countTasks(worker) > 0),
                  OBSERVATION_TIME))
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

    /**
     * Checks, as the end of a {@link Scenario} does, that all input is visible and nothing leaks.
     */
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

    int countTasks(String workerName) {
      return client.findStatus().orElseThrow().workers().stream()
          .filter(worker -> worker.name().equals(workerName))
          .mapToInt(ClusterStatus.WorkerStatus::taskCount)
          .sum();
    }
  }
}
