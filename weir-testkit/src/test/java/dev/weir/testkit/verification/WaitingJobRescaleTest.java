package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rescale is answered although its job waits for workers. */
final class WaitingJobRescaleTest {
  private final CopyingCluster run = new CopyingCluster(1);

  /** With {@code isSaving}, the worker is lost while the rescale waits for its checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesRescaleWithoutWorkers(boolean isSaving) {
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofMinutes(1));
          run.submitJob(2);
          run.waitForStatus(status -> status.publishedCheckpoint() > 1);
          if (isSaving) run.cluster.getService("objects").startWriteOutage("worker0");
          else restartWorker();
          CompletableFuture<Void> rescale = run.getLeader().rescaleJob(CopyingCluster.JOB_NAME, 3);
          if (isSaving) {
            run.sleepFor(Duration.ofSeconds(2));
            assertThat(rescale).isNotDone();
            restartWorker();
            run.cluster.getService("objects").endOutage("worker0");
          }
          run.sleepFor(Duration.ofSeconds(2));

          assertThat(rescale).isCompleted();
          run.waitForRows(1000);
          assertThat(run.client.findStatus().orElseThrow().workers().getFirst().taskCount())
              .isEqualTo(3);
        });
  }

  private void restartWorker() {
    run.cluster.restartNode("worker0", Duration.ofMinutes(1));
    run.waitForStatus(status -> status.state() == JobState.WAITING);
  }
}
