package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No worker gets more tasks than its heap can hold. */
final class TaskHeapTest {
  /** Holds 16 tasks of the job. */
  private static final long HEAP_BYTES = 18_000 << 10;

  private final CopyingCluster run = new CopyingCluster(2);

  @Test
  void waitsUntilWorkersJoinOrParallelismDecreases() {
    run.cluster.setWorkerHeap("worker0", HEAP_BYTES);
    run.cluster.setWorkerHeap("worker1", HEAP_BYTES);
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
