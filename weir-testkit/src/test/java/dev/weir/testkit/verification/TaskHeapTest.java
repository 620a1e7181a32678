package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
        });
  }

  @Test
  void keepsHeapOfRecoveringJobFromWaitingJob() {
    limitHeaps();
    run.runScript(
        () -> {
          startJob();
          JobSubmission template = CopyingCluster.createSubmission(14, Map.of());
          JobSubmission submission =
              new JobSubmission(
                  "added",
                  new JobDefinition("added", null, Map.of(), "/added", Map.of()),
                  template.settings(),
                  false,
                  null);
          run.sinksByDirectory.put(
              "/added", run.cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
          run.sendRequest(control -> control.submitJob(submission));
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

  private void limitHeaps() {
    run.cluster.setWorkerHeap("worker0", HEAP_BYTES);
    run.cluster.setWorkerHeap("worker1", HEAP_BYTES);
  }

  private void upgradeJob(int parallelism) {
    run.sendRequest(
        control -> control.upgradeJob(CopyingCluster.createSubmission(parallelism, Map.of())));
  }

  private void startJob() {
    run.addNumbers(1000, Duration.ofSeconds(100));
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
