package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that is cut off is replaced, and a server that is down for all replaces nothing. */
final class PartialCutTest {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(90);
  private static final Duration SLOW_READ_DELAY = Duration.ofSeconds(5);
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

  @Test
  void returnsTasksSoonAfterWorkerPassesProbe() {
    runSeeds(
        1,
        run -> {
          run.cluster.getService("objects").startOutage("worker1", PERMANENT_NANOS);
          run.loop.sleepFor(Duration.ofSeconds(50).toNanos());
          assertThat(run.countTasks("worker1")).isZero();

          run.cluster.getService("objects").endOutage("worker1");
          assertThat(
                  run.loop.waitUntil(() -> run.countTasks("worker1") > 0, Duration.ofSeconds(15)))
              .isTrue();
        });
  }

  /** The primary discovers partitions. If it reads none, no task reports its source outage. */
  @Test
  void readsNewPartitionAfterCutOfPrimaryThatReadsNone() {
    ScriptedRun.runSeeds(
        createSettings(/* workerCount= */ 2, /* minWorkerCount= */ 1, /* partitionCount= */ 1),
        run -> {
          // The worker that joined first is the primary, and has task 0, which reads the partition.
          // Its crash makes the other one the primary, and task 0 returns to it.
          String reader = run.job.getProtocolChecker().getPrimaryName();
          long epoch = run.getJobStatus().epoch();
          run.cluster.crashNode(reader, DOWNTIME_NANOS);
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfAllWorkers();
          String primary = run.job.getProtocolChecker().getPrimaryName();
          assertThat(primary).isNotEqualTo(reader);

          epoch = run.getJobStatus().epoch();
          run.cluster.getService("source").startOutage(primary, PERMANENT_NANOS);
          run.loop.sleepFor(Duration.ofSeconds(3).toNanos());
          run.waitForOutputOfReadableInput();
          assertThat(run.getJobStatus().epoch()).as("the primary reads nothing").isEqualTo(epoch);

          run.input.addPartition(0, /* durationNanos= */ 0);
          run.waitForOutputAfterEpoch(epoch);
          run.waitForOutputOfReadableInput();
          run.assertExcluded(primary);
          run.checkCompletion();
        });
  }

  /** No publication follows the failure of worker0, and only worker0 can be a probe's control. */
  @Test
  void replacesCutOffWorkerAfterEarlierFailureOfTheOther() {
    ScriptedRun.runSeeds(
        createSettings(/* workerCount= */ 2, /* minWorkerCount= */ 1, /* partitionCount= */ 2),
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("sink").startOutage("worker0", PERMANENT_NANOS);
          run.waitUntil(
              "a failed publication", () -> run.getJobStatus().message().contains("publish"));
          // A broken link starts an attempt in which worker1 cannot restore.
          run.cluster.getService("objects").startOutage("worker1", PERMANENT_NANOS);
          run.cluster.resetConnections("worker0", "worker1");
          run.waitUntil("a new epoch", () -> run.getJobStatus().epoch() > epoch);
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
  void replacesCutOffLeaderWhileEachProbeIsSlow() {
    runSeeds(
        1,
        run -> {
          String leader = run.getLeaderName();
          setStoreReadDelay(run, SLOW_READ_DELAY);
          run.cluster.getService("objects").startOutage(leader, PERMANENT_NANOS);
          assertThat(
                  run.loop.waitUntil(() -> !run.getLeaderName().equals(leader), OBSERVATION_TIME))
              .isTrue();
        });
  }

  @Test
  void movesTasksOffCutOffWorkerAndBackWhileEachProbeIsSlow() {
    runSeeds(
        1,
        run -> {
          setStoreReadDelay(run, SLOW_READ_DELAY);
          run.cluster.getService("objects").startOutage("worker1", PERMANENT_NANOS);
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          run.assertExcluded("worker1");
          assertThat(run.countTasks("worker1")).isZero();

          run.cluster.getService("objects").endOutage("worker1");
          assertThat(run.loop.waitUntil(() -> run.countTasks("worker1") > 0, OBSERVATION_TIME))
              .isTrue();
        });
  }

  private static void setStoreReadDelay(ScriptedRun run, Duration delay) {
    WORKERS.forEach(worker -> run.cluster.getService("objects").setReadDelay(worker, delay));
  }

  @Test
  void replacesLeaderWhoseWritesAloneFail() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("objects").startWriteOutage(run.getLeaderName());
          assertThat(
                  run.loop.waitUntil(
                      () -> run.getJobStatus().epoch() > epoch, Duration.ofSeconds(45)))
              .isTrue();
          run.waitForOutputAfterEpoch(epoch);
        });
  }

  @Test
  void movesTasksOffWorkerWhoseWritesAloneFail() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("objects").startWriteOutage("worker1");
          run.waitForOutputAfterEpoch(epoch);
          run.assertExcluded("worker1");
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          assertThat(run.countTasks("worker1")).isZero();
        });
  }

  @Test
  void keepsEpochAndLeaderWhileWritesFailForAll() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          List<String> nodes = Stream.concat(COORDINATORS.stream(), WORKERS.stream()).toList();
          nodes.forEach(run.cluster.getService("objects")::startWriteOutage);
          run.loop.sleepFor(Duration.ofSeconds(30).toNanos());
          assertThat(run.getJobStatus().message()).contains("has confirmed no write");
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  @Test
  void movesTasksOffWorkerWhoseLargeReadsAloneFail() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("objects").startReadOutage("worker1");
          run.cluster.resetConnections("worker0", "worker1");
          run.loop.sleepFor(Duration.ofSeconds(45).toNanos());
          run.assertExcluded("worker1");
          run.waitForOutputAfterEpoch(epoch);
          assertThat(run.loop.waitUntil(() -> run.countTasks("worker1") > 0, OBSERVATION_TIME))
              .isFalse();

          run.cluster.getService("objects").endOutage("worker1");
          run.waitForOutputOfAllWorkers();
        });
  }

  @Test
  void replacesLeaderWhoseLargeReadsAloneFail() {
    runSeeds(
        1,
        run -> {
          long epoch = run.getJobStatus().epoch();
          String leader = electLeaderWithoutLargeReads(run);
          COORDINATORS.stream()
              .filter(name -> !name.equals(leader))
              .forEach(run.cluster.getService("objects")::endOutage);
          run.loop.sleepFor(Duration.ofSeconds(30).toNanos());
          run.waitForOutputAfterEpoch(epoch);
        });
  }

  @Test
  void keepsLeaderWhileLargeReadsFailForAll() {
    runSeeds(
        1,
        run -> {
          WORKERS.forEach(run.cluster.getService("objects")::startReadOutage);
          String leader = electLeaderWithoutLargeReads(run);
          assertThat(run.getJobStatus().message()).contains("leader").doesNotContain("worker");
          assertThat(
                  run.loop.waitUntil(() -> !run.getLeaderName().equals(leader), OBSERVATION_TIME))
              .isFalse();
        });
  }

  /** Returns the name of a new leader, which cannot read the saved checkpoint's manifest. */
  private static String electLeaderWithoutLargeReads(ScriptedRun run) {
    COORDINATORS.forEach(run.cluster.getService("objects")::startReadOutage);
    run.cluster.crashNode(run.getLeaderName(), PERMANENT_NANOS);
    run.loop.sleepFor(Duration.ofSeconds(9).toNanos());
    return run.getLeaderName();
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
    return ScriptedRun.createSettings(
        workerCount, minWorkerCount, partitionCount, Duration.ofSeconds(2), 1000);
  }

  private static void runSeeds(int minWorkerCount, Consumer<ScriptedRun> script) {
    ScriptedRun.runSeeds(
        createSettings(WORKERS.size(), minWorkerCount, /* partitionCount= */ 3), script);
  }
}
