package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade is answered although its job waits for workers. */
final class WaitingJobUpgradeTest {
  private final CopyingCluster run = new CopyingCluster(2);

  /** With {@code isSaving}, the worker is lost while the upgrade waits for its savepoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesUpgradeDuringLastingWorkerShortage(boolean isSaving) {
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofMinutes(3));
          run.sendRequest(control -> control.submitJob(createSubmission(2)));
          run.waitForStatus(status -> status.publishedCheckpoint() > 1);
          if (isSaving) run.cluster.getService("objects").startWriteOutage("worker1");
          else run.cluster.restartNode("worker1", Duration.ofMinutes(2));
          CompletableFuture<Void> upgrade = run.getLeader().upgradeJob(createSubmission(1));
          if (isSaving) {
            run.sleepFor(Duration.ofSeconds(8));
            assertThat(upgrade).isNotDone();
            run.cluster.restartNode("worker1", Duration.ofMinutes(2));
            run.cluster.getService("objects").endOutage("worker1");
          }
          run.sleepFor(Duration.ofMinutes(1));

          assertThat(upgrade).isCompletedExceptionally();
          assertThatThrownBy(upgrade::join)
              .hasMessageContainingAll("waits for workers", "weir resume");
          run.sleepFor(Duration.ofMinutes(2));
          run.waitForRows(1000);
          assertThat(run.getStatus().savepoints()).isEmpty();
          assertThat(run.getStatus().settings().minWorkerCount()).isEqualTo(2);
          run.sendRequest(control -> control.upgradeJob(createSubmission(1)));
          assertThat(run.getStatus().settings().minWorkerCount()).isEqualTo(1);
        });
  }

  @Test
  void refusesUpgradeThatNeedsMoreWorkersThanTheClusterHas() {
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofMinutes(1));
          run.sendRequest(control -> control.submitJob(createSubmission(1)));
          long epoch = run.waitForStatus(status -> status.publishedCheckpoint() > 1).epoch();
          JobSubmission upgrade =
              new JobSubmission(
                  CopyingCluster.JOB_NAME,
                  createSubmission(1).definition(),
                  new JobSettings(3, 1000, 3, Map.of()),
                  false,
                  null);

          assertThatThrownBy(() -> run.sendRequest(control -> control.upgradeJob(upgrade)))
              .hasMessageContaining("--min-workers=3, and 2 workers are available");
          run.waitForRows(1000);
          assertThat(run.getStatus().epoch()).isEqualTo(epoch);
        });
  }

  @Test
  void refusesUpgradeWithoutWorkersInLastStep() {
    run.runScript(
        () -> {
          run.addNumbers(1000, Duration.ofMinutes(3));
          run.sendRequest(control -> control.submitJob(createSubmission(1)));
          run.waitForStatus(status -> status.publishedCheckpoint() > 1);
          CompletableFuture<Void> upgrade = run.getLeader().upgradeJob(createSubmission(2));
          while (run.getStatus().state() != JobState.WAITING) {
            assertThat(upgrade).isNotDone();
            run.sleepFor(Duration.ofMillis(1));
          }
          assertThat(run.getStatus().savepoints()).hasSize(1);
          run.cluster.restartNode("worker0", Duration.ofMinutes(2));
          run.cluster.restartNode("worker1", Duration.ofMinutes(2));
          run.sleepFor(Duration.ofMinutes(1));

          assertThat(upgrade).isCompletedExceptionally();
          assertThatThrownBy(upgrade::join)
              .hasMessageContaining("Add workers")
              .hasMessageNotContaining("lower --min-workers");
          run.sleepFor(Duration.ofMinutes(2));
          run.waitForRows(1000);
          assertThat(run.getStatus().settings().minWorkerCount()).isEqualTo(1);
          run.sendRequest(control -> control.upgradeJob(createSubmission(2)));
          assertThat(run.getStatus().settings().minWorkerCount()).isEqualTo(2);
        });
  }

  private static JobSubmission createSubmission(int minWorkerCount) {
    JobSubmission base = CopyingCluster.createSubmission(2, Map.of());
    JobSettings settings = new JobSettings(2, 1000, minWorkerCount, Map.of());
    return new JobSubmission(base.name(), base.definition(), settings, false, null);
  }
}
