package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.state.StateHandle;
import dev.weir.testkit.simulation.ClusterClient;
import dev.weir.testkit.simulation.ClusterSettings;
import dev.weir.testkit.simulation.EventLoop;
import dev.weir.testkit.simulation.SimulatedCluster;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The faults that random seeds omit, most because the job must then stop making progress. */
final class ScriptedFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int ENTRY_COUNT = 10_000;
  private static final ScenarioSettings SETTINGS =
      new ScenarioSettings(
          new ClusterSettings(1, 2, 1, 16 << 20, 0, /* stagedOutputLimitBytes= */ 16 << 10),
          new LedgerJob.Options(0, 0, false, true, false, 600_000, true),
          /* parallelism= */ 2,
          /* minWorkerCount= */ 2,
          /* checkpointIntervalMillis= */ 1000,
          Duration.ofSeconds(30),
          /* isBounded= */ true,
          /* sourceCount= */ 1,
          /* partitionCount= */ 1,
          /* addedPartitionCount= */ 0,
          ENTRY_COUNT,
          /* accountCount= */ 100,
          new SimulatedSink.Settings(2, true, 1000),
          /* hasClockJumps= */ false,
          /* hasSecondJob= */ false,
          /* hasFaults= */ false,
          /* hasOperations= */ false);

  private final EventLoop loop = new EventLoop(1, false);
  private final SimulatedCluster cluster = new SimulatedCluster(loop, SETTINGS.cluster());
  private final ClusterClient client = new ClusterClient(cluster);
  private final PaymentInput input = new PaymentInput(cluster, SETTINGS);
  private final MonitoredJob job =
      new MonitoredJob("ledger", cluster, SETTINGS, input.getSources(), null);
  private final Operator operator = new Operator(cluster, SETTINGS, job);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void stopsIntakeWhileSinkIsDown() {
    loop.runScenario(
        () -> {
          startJob();
          for (String worker : List.of("worker0", "worker1")) {
            job.getSink().getService().startOutage(worker, Duration.ofMinutes(1).toNanos());
          }
          // All input becomes readable meanwhile.
          loop.sleepFor(SETTINGS.duration().toNanos());

          JobStatus status = getStatus();
          assertThat(status.stages().getFirst().recordCount()).isLessThan(ENTRY_COUNT / 2);
          assertThat(status.message()).contains("the simulated output");
          finishJob();
        });
  }

  @Test
  void publishesMissingRowsOfPartialCommit() {
    loop.runScenario(
        () -> {
          startJob();
          job.getSink().abortNextRows();
          finishJob();
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void haltsOnDamagedStateAndResumesAfterRepair(boolean damagesTables, boolean restartsWorkers) {
    loop.runScenario(
        () -> {
          startJob();
          long savepoint =
              client.sendRequest(control -> control.stopJob(job.getName()), TIMEOUT).orElseThrow();
          invertState(damagesTables);
          if (restartsWorkers) restartWorkers();

          operator.resumeJob();
          loop.waitUntil(() -> !getStatus().state().isActive(), TIMEOUT);

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message()).contains("is damaged");
          assertThat(job.findLastCommit().orElseThrow().checkpoint()).isEqualTo(savepoint);
          invertState(damagesTables);
          operator.resumeJob();
          finishJob();
        });
  }

  /**
   * Each running worker has its own task's intact root in memory, but no copy of a table. A single
   * task also needs the other worker's root.
   */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 2", "false, 1", "true, 1"})
  void haltsWhenRunningWorkersResumeDamagedState(boolean damagesTables, int parallelism) {
    loop.runScenario(
        () -> {
          startJob();
          long savepoint =
              client.sendRequest(control -> control.stopJob(job.getName()), TIMEOUT).orElseThrow();
          invertState(damagesTables);

          operator.resumeJob(parallelism);
          loop.waitUntil(() -> !getStatus().state().isActive(), TIMEOUT);

          assertThat(getStatus().state()).isEqualTo(JobState.HALTED);
          assertThat(getStatus().message()).contains("is damaged");
          assertThat(job.findLastCommit().orElseThrow().checkpoint()).isEqualTo(savepoint);
          invertState(damagesTables);
          operator.resumeJob();
          finishJob();
        });
  }

  private void restartWorkers() {
    for (int index = 0; index < SETTINGS.cluster().workerCount(); index++) {
      cluster.crashNode("worker" + index, Duration.ofSeconds(1).toNanos());
    }
    loop.sleepFor(Duration.ofSeconds(10).toNanos());
  }

  /** Inverts only the saved roots, or only the tables, which share objects with them. */
  private void invertState(boolean invertsTables) {
    StorageChecker checker = job.getStorageChecker();
    for (StateHandle handle : checker.listSavedHandles()) {
      if (handle.rootObject() == null) continue;
      String name = checker.getJobPrefix() + handle.rootObject();
      cluster.getStoredObjects().invertRange(name, handle.rootOffset(), handle.rootLength());
    }
    checker.getNeededNames().stream()
        .filter(name -> invertsTables && name.matches(".*-(bundle-.*|s\\d+)"))
        .forEach(cluster.getStoredObjects()::invertContent);
  }

  private void startJob() {
    cluster.startNodes(
        (_, arguments) -> {
          arguments.getRequiredSetting(Scenario.JOB_FLAG);
          return job.buildPipeline();
        });
    superviseUntil(status -> status.consumedOffsetCount() > ENTRY_COUNT / 10);
  }

  private void finishJob() {
    superviseUntil(status -> job.isComplete(status, input.getEndOffsets()));
  }

  private void superviseUntil(Predicate<JobStatus> condition) {
    assertThat(loop.waitUntil(() -> operator.superviseJob().filter(condition).isPresent(), TIMEOUT))
        .isTrue();
  }

  private JobStatus getStatus() {
    return client.findJobStatus(job.getName()).orElseThrow();
  }
}
