package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.Sink;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobStatus;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Jobs that wait for a server while they share one worker. */
final class BlockedJobTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration INPUT_DURATION = Duration.ofSeconds(30);
  private static final int ENTRY_COUNT = 20_000;
  private static final String WORKER = "worker0";
  private static final List<String> OTHER_JOBS = List.of("a", "b", "c");

  @Test
  void keepsWorkersWhileASinkBlocksInHasSharedTransactions() {
    CopyingCluster run = new CopyingCluster(3);
    run.runScript(
        () -> {
          long endNanos = run.loop.getNanos() + INPUT_DURATION.toNanos();
          run.sink =
              CopyingCluster.interceptMethod(
                  Sink.class,
                  run.sink,
                  "hasSharedTransactions",
                  (_, original) -> {
                    if (run.loop.getNanos() < endNanos)
                      run.loop.sleepFor(endNanos - run.loop.getNanos());
                    return original.call();
                  });
          run.addNumbers(100, INPUT_DURATION);
          run.submitJob(3);
          run.waitForRows(100);

          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  @Test
  void dividesStagedOutputLimitAmongJobs() {
    long singleCount = countRecordsUntilIntakeStops(1);
    assertThat(singleCount).isLessThan(ENTRY_COUNT * 3 / 4);
    assertThat(countRecordsUntilIntakeStops(4)).isBetween(singleCount / 8, singleCount / 2);
  }

  /** Returns the records that the last job reads although its sink is down from its start. */
  private static long countRecordsUntilIntakeStops(int jobCount) {
    return Jobs.runScenario(
        16 << 20,
        512 << 10,
        jobs -> {
          OTHER_JOBS.subList(0, jobCount - 1).forEach(jobs::startJob);
          jobs.startJob("blocked").getSink().getService().startOutage(WORKER, TIMEOUT.toNanos());
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          return jobs.getStatus("blocked").stages().getFirst().recordCount();
        });
  }

  @Test
  void spillsOutputOfBlockedJobWhenOthersStart() {
    Jobs.runScenario(
        16 << 20,
        512 << 10,
        jobs -> {
          jobs.startJob("blocked").getSink().getService().startOutage(WORKER, TIMEOUT.toNanos());
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          long earlierBytes = jobs.countSpilledBytes("blocked");
          OTHER_JOBS.forEach(jobs::startJob);
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          assertThat(jobs.countSpilledBytes("blocked")).isGreaterThan(earlierBytes);
          return 0;
        });
  }

  @Test
  void evictsRowsOfJobWhoseRestoreWaitsForInput() {
    Jobs.runScenario(
        2 << 20,
        64 << 20,
        jobs -> {
          jobs.startJob("blocked");
          jobs.waitUntil("blocked", status -> status.consumedOffsetCount() == ENTRY_COUNT);
          jobs.cluster.getService("source").startOutage(WORKER, TIMEOUT.toNanos());
          jobs.cluster.crashNode(WORKER, 0);
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          long restoredBytes = jobs.cluster.getNativeByteCount();
          OTHER_JOBS.forEach(jobs::startJob);
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          OTHER_JOBS.forEach(jobs::cancelJob);
          jobs.loop.sleepFor(INPUT_DURATION.toNanos());
          assertThat(jobs.getStatus("blocked").stages()).as("stages of restored tasks").isEmpty();
          assertThat(jobs.cluster.getNativeByteCount()).isBetween(1L, restoredBytes * 3 / 4);
          return 0;
        });
  }

  /** A cluster of one worker, whose jobs each have their own input and sink. */
  private static final class Jobs {
    final EventLoop loop = new EventLoop(1, false);
    final SimulatedCluster cluster;
    private final ClusterClient client;
    private final ScenarioSettings settings;
    private final Map<String, MonitoredJob> jobsByName = new HashMap<>();

    private Jobs(long memoryBudgetBytes, long stagedOutputLimitBytes) {
      settings =
          new ScenarioSettings(
              new ClusterSettings(1, 1, 1, memoryBudgetBytes, 0, stagedOutputLimitBytes),
              new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
              /* parallelism= */ 1,
              /* minWorkerCount= */ 1,
              /* checkpointIntervalMillis= */ 500,
              INPUT_DURATION,
              /* isBounded= */ false,
              /* sourceCount= */ 1,
              /* partitionCount= */ 1,
              /* addedPartitionCount= */ 0,
              ENTRY_COUNT,
              /* accountCount= */ 100_000,
              new SimulatedSink.Settings(2, true, 1000),
              /* hasClockJumps= */ false,
              /* hasSecondJob= */ true,
              /* hasFaults= */ false,
              /* hasOperations= */ false);
      cluster = new SimulatedCluster(loop, settings.cluster());
      client = new ClusterClient(cluster);
      addJob("blocked");
      OTHER_JOBS.forEach(this::addJob);
    }

    private void addJob(String name) {
      PaymentInput input = new PaymentInput(cluster, settings);
      jobsByName.put(name, new MonitoredJob(name, cluster, settings, input.getSources(), null));
    }

    static long runScenario(
        long memoryBudgetBytes, long stagedOutputLimitBytes, ToLongFunction<Jobs> scenario) {
      Jobs jobs = new Jobs(memoryBudgetBytes, stagedOutputLimitBytes);
      long[] result = {0};
      try (SimulatedCluster cluster = jobs.cluster) {
        jobs.loop.runScenario(
            () -> {
              cluster.startNodes(
                  (_, arguments) ->
                      jobs.jobsByName
                          .get(arguments.getRequiredSetting(Scenario.JOB_FLAG))
                          .buildPipeline());
              result[0] = scenario.applyAsLong(jobs);
            });
      }
      return result[0];
    }

    MonitoredJob startJob(String name) {
      MonitoredJob job = jobsByName.get(name);
      Operator operator = new Operator(cluster, settings, job);
      assertThat(loop.waitUntil(() -> operator.superviseJob().isPresent(), TIMEOUT)).isTrue();
      return job;
    }

    void cancelJob(String name) {
      assertThat(
              client.sendRequest(control -> control.cancelJob(name).thenApply(_ -> name), TIMEOUT))
          .isPresent();
    }

    void waitUntil(String name, Predicate<JobStatus> condition) {
      assertThat(loop.waitUntil(() -> condition.test(getStatus(name)), TIMEOUT)).isTrue();
    }

    long countSpilledBytes(String name) {
      return cluster
          .getStoredObjects()
          .listObjects(JobRecord.getPrefix(getStatus(name).id()))
          .stream()
          .filter(object -> object.name().contains("spilled"))
          .mapToLong(ObjectInfo::byteCount)
          .sum();
    }

    JobStatus getStatus(String name) {
      return client.findJobStatus(name).orElseThrow();
    }
  }
}
