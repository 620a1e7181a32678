package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** No worker gets more tasks than its heap can hold. */
final class TaskHeapTest {
  /** Holds 16 tasks of the job. */
  private static final long HEAP_BYTES = 18_000 << 10;

  private final CopyingCluster run = new CopyingCluster(2);

  @Test
  void waitsUntilWorkersJoinOrParallelismDecreases() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          run.cluster.restartNode("worker1", Duration.ofSeconds(50));
          assertWaitsForHeap();
          // The new leader has no manifest from which to estimate before its first attempt.
          run.cluster.restartNode(run.getLeaderName(), Duration.ofSeconds(1));
          assertWaitsForHeap();
          run.waitForStatus(status -> status.state() == JobState.RUNNING);
          assertThat(listTaskCounts()).containsExactly(12, 12);

          run.sendRequest(control -> control.rescaleJob(CopyingCluster.JOB_NAME, 40));
          assertWaitsForHeap();
          run.sendRequest(control -> control.rescaleJob(CopyingCluster.JOB_NAME, 32));
          run.waitForRows(1000);
          assertThat(listTaskCounts()).containsExactly(16, 16);
        });
  }

  @Test
  void omitsWorkerWhoseHeapIsTooSmall() {
    run.cluster.setWorkerHeap("worker1", HEAP_BYTES - (512 << 10));
    run.runScript(
        () -> {
          startJob();
          long epoch = run.getStatus().epoch();
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(listTaskCounts()).containsExactly(24, 0);
          assertThat(run.getStatus().epoch()).isEqualTo(epoch);
        });
  }

  @Test
  void refusesDrainOfWorkerWhoseHeapIsNeeded() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          assertThatThrownBy(() -> run.sendRequest(control -> control.drainWorker("worker1")))
              .hasMessageContaining("heap");
          run.waitForRows(1000);
        });
  }

  @Test
  void refusesUpgradeThatExceedsHeap() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          assertThatThrownBy(() -> upgradeJob(40)).hasMessageContaining("heap");
          assertThat(listTaskCounts()).containsExactly(12, 12);
          upgradeJob(32);
          run.waitForRows(1000);
          assertThat(listTaskCounts()).containsExactly(16, 16);
        });
  }

  @Test
  void usesQuarantinedWorkerWhoseHeapIsNeeded() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          for (int index = 0; index < 4; index++) {
            run.cluster.resetConnections("worker0", "worker1");
            run.sleepFor(Duration.ofSeconds(3));
          }
          run.waitForRows(1000);
          assertThat(listTaskCounts()).containsExactly(12, 12);

          // Only a quarantine that is still in effect leaves a responsive worker without tasks.
          run.sendRequest(control -> control.rescaleJob(CopyingCluster.JOB_NAME, 16));
          assertRunningJobs("copy");
          assertThat(listTaskCounts()).containsExactlyInAnyOrder(16, 0);
        });
  }

  @Test
  void keepsHeapOfRecoveringJobFromWaitingJob() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          submitJob("added", 14, 1);
          run.sleepFor(Duration.ofSeconds(5));
          for (String nodeName : List.of(run.getLeaderName(), "worker1")) {
            run.cluster.restartNode(nodeName, Duration.ofSeconds(5));
            run.sleepFor(Duration.ofSeconds(30));
            assertThat(run.getStatus().state()).as(nodeName).isEqualTo(JobState.RUNNING);
            assertThat(run.client.findJobStatus("added").orElseThrow().message())
                .contains("waits for heap");
          }
          run.waitForRows(1000);

          long epoch = run.client.findJobStatus("added").orElseThrow().epoch();
          run.sendRequest(control -> control.cancelJob(CopyingCluster.JOB_NAME));
          run.sleepFor(Duration.ofSeconds(5));
          assertThat(run.client.findJobStatus("added").orElseThrow().epoch()).isGreaterThan(epoch);
        });
  }

  @Test
  void resumesJobWhileAnotherWaitsForWorkers() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          submitJob("first", 12, 2);
          submitJob("resumed", 12, 1);
          run.cluster.restartNode("worker1", Duration.ofSeconds(70));
          assertRunningJobs("resumed");
          run.sendRequest(control -> control.stopJob("resumed"));
          submitJob("resumed", 12, 1);
          assertRunningJobs("resumed");
          run.sleepFor(Duration.ofSeconds(30));
          assertRunningJobs("first", "resumed");
        });
  }

  @Test
  void keepsWaitingJobFromDisplacingEitherOfTwoJobs() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          submitJob("first", 12, 2);
          submitJob("second", 12, 1);
          submitJob("added", 12, 1);
          assertRunningJobs("first", "second");
          for (String nodeName : List.of("worker1", run.getLeaderName(), "worker0")) {
            run.cluster.restartNode(nodeName, Duration.ofSeconds(5));
            assertRunningJobs("first", "second");
          }
        });
  }

  @Test
  void runsAllJobsAgainAfterWorkerRestart() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          submitJob("job-1", 14, 1);
          submitJob("job-2", 12, 1);
          submitJob("job-3", 6, 2);
          assertRunningJobs("job-1", "job-2", "job-3");
          run.cluster.restartNode("worker1", Duration.ofSeconds(5));
          assertRunningJobs("job-1", "job-2", "job-3");
          assertThat(listTaskCounts()).containsExactly(16, 16);
        });
  }

  @Test
  void keepsHeapOfUpgradedJobFromWaitingJob() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          run.submitJob(12);
          submitJob("waiting", 12, 1);
          assertRunningJobs("copy", "waiting");
          run.cluster.restartNode("worker1", Duration.ofHours(1));
          assertRunningJobs("copy");
          for (int parallelism = 13; parallelism <= 16; parallelism++) {
            upgradeJob(parallelism);
            assertRunningJobs("copy");
          }
          run.waitForRows(1000);
        });
  }

  @Test
  void givesNoTasksToDrainedWorkerForItsHeap() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          submitJob("first", 12, 1);
          assertRunningJobs("first");
          run.sendRequest(control -> control.drainWorker("worker1"));
          submitJob("added", 8, 1);
          assertRunningJobs("first");
          run.cluster.restartNode(run.getLeaderName(), Duration.ofSeconds(1));
          assertRunningJobs("first");
          assertThat(listTaskCounts()).containsExactly(12, 0);
          run.cluster.restartNode("worker1", Duration.ofSeconds(1));
          assertRunningJobs("first", "added");

          run.sendRequest(control -> control.cancelJob("added"));
          submitJob("waiting", 24, 1);
          assertRunningJobs("first");
          run.sendRequest(control -> control.drainWorker("worker1"));
          assertRunningJobs("first");
          assertThat(listTaskCounts()).containsExactly(12, 0);
        });
  }

  @Test
  void usesQuarantinedWorkerForLaterJob() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          submitJob("first", 10, 1);
          submitJob("second", 22, 1);
          assertRunningJobs("first", "second");
          for (int index = 0; index < 4; index++) {
            run.cluster.resetConnections("worker0", "worker1");
            run.sleepFor(Duration.ofSeconds(3));
          }
          assertRunningJobs("first", "second");
        });
  }

  @Test
  void displacesNoJobByCorrectedRescale() {
    limitHeaps();
    run.runScript(
        () -> {
          startTwoJobs();
          run.sendRequest(control -> control.rescaleJob("first", 40));
          run.sendRequest(control -> control.rescaleJob("first", 32));
          assertRunningJobs("second");
        });
  }

  @Test
  void displacesNoJobByRescaleDuringWorkerRestart() {
    limitHeaps();
    run.runScript(
        () -> {
          startTwoJobs();
          run.cluster.restartNode("worker1", Duration.ofSeconds(30));
          assertRunningJobs("first", "second");
          run.sendRequest(control -> control.rescaleJob("first", 32));
          assertRunningJobs("second");
        });
  }

  @Test
  void displacesNoRunningJobByRescaleUpgradeOrResume() {
    limitHeaps();
    run.runScript(
        () -> {
          addInput();
          run.submitJob(12);
          submitJob("added", 12, 1);
          assertRunningJobs("copy", "added");
          assertThatThrownBy(() -> upgradeJob(24)).hasMessageContainingAll("heap", "added");
          assertThatThrownBy(() -> run.sendRequest(control -> control.rescaleJob("copy", 24)))
              .hasMessageContainingAll("heap", "added");
          run.sendRequest(control -> control.stopJob("copy"));
          run.submitJob(24);
          assertRunningJobs("added");
        });
  }

  @Test
  void releasesHeapOfJobThatCannotPublish() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          AtomicBoolean isBlocked = new AtomicBoolean();
          run.recordObserver =
              _ -> {
                if (isBlocked.getAndSet(false)) run.sleepFor(Duration.ofSeconds(100));
              };
          submitJob("added", 14, 1);
          run.cluster.restartNode("worker1", Duration.ofSeconds(30));
          assertRunningJobs("added");
          isBlocked.set(true);
          run.sleepFor(Duration.ofSeconds(20));
          assertRunningJobs("copy");
          run.waitForRows(1000);
        });
  }

  @Test
  void acceptsUpgradeThatLacksWorkersButNoHeap() {
    run.runScript(
        () -> {
          startJob();
          JobSubmission submission =
              new JobSubmission(
                  "copy",
                  CopyingCluster.createSubmission(24, Map.of()).definition(),
                  new JobSettings(24, 1000, 3, Map.of()),
                  false,
                  null);
          run.sendRequest(control -> control.upgradeJob(submission));
          run.waitForStatus(status -> status.message().contains("waits for workers"));
        });
  }

  private void submitJob(String name, int parallelism, int minWorkerCount) {
    run.sinksByDirectory.computeIfAbsent(
        "/" + name, _ -> run.cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
    JobSubmission submission =
        new JobSubmission(
            name,
            new JobDefinition(name, null, Map.of(), "/" + name, Map.of()),
            new JobSettings(parallelism, 1000, minWorkerCount, Map.of()),
            false,
            null);
    run.sendRequest(control -> control.submitJob(submission));
  }

  private void startTwoJobs() {
    addInput();
    submitJob("first", 8, 1);
    submitJob("second", 8, 1);
    assertRunningJobs("first", "second");
  }

  private long getPublishedCheckpoint(String name) {
    return run.client.findJobStatus(name).orElseThrow().publishedCheckpoint();
  }

  private void assertRunningJobs(String... names) {
    run.sleepFor(Duration.ofSeconds(22));
    Map<String, Long> checkpointsByName = new HashMap<>();
    for (String name : names) checkpointsByName.put(name, getPublishedCheckpoint(name));
    run.sleepFor(Duration.ofSeconds(3));
    checkpointsByName.forEach(
        (name, checkpoint) ->
            assertThat(getPublishedCheckpoint(name)).as(name).isGreaterThan(checkpoint));
    assertThat(run.client.findStatus().orElseThrow().jobs())
        .filteredOn(status -> status.state() == JobState.RUNNING)
        .extracting(JobStatus::name)
        .containsExactlyInAnyOrder(names);
    assertThat(listTaskCounts()).allMatch(taskCount -> taskCount <= 16);
  }

  private void limitHeaps() {
    run.cluster.setWorkerHeap("worker0", HEAP_BYTES);
    run.cluster.setWorkerHeap("worker1", HEAP_BYTES);
  }

  private void upgradeJob(int parallelism) {
    run.sendRequest(
        control -> control.upgradeJob(CopyingCluster.createSubmission(parallelism, Map.of())));
  }

  private void addInput() {
    run.addNumbers(1000, Duration.ofSeconds(100));
  }

  private void startJob() {
    addInput();
    run.submitJob(24);
    run.waitForStatus(status -> status.publishedCheckpoint() > 4);
  }

  private void assertWaitsForHeap() {
    run.sleepFor(Duration.ofSeconds(20));
    assertThat(run.waitForStatus(_ -> true).state()).isEqualTo(JobState.WAITING);
    assertThat(run.getStatus().message()).contains("heap", "--parallelism");
    assertThat(listTaskCounts()).containsOnly(0);
  }

  private List<Integer> listTaskCounts() {
    return run.client.findStatus().orElseThrow().workers().stream()
        .map(ClusterStatus.WorkerStatus::taskCount)
        .toList();
  }
}
