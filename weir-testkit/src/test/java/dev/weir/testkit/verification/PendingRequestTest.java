package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.protocol.MessageCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cancel, stop or rescale that overtakes a pending request leaves the job as both answers say.
 */
final class PendingRequestTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;
  private static final JobSubmission SUBMISSION = CopyingCluster.createSubmission(3, Map.of());
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  private final CopyingCluster run = new CopyingCluster(1);

  @Test
  void confirmsUpgradeWhoseConfigurationIsBeingWritten() {
    run.runScript(
        () -> {
          startJob();
          ClusterControl leader = run.getLeader();
          // The first preparation of an upgrade is the trial.
          AtomicInteger remainingCount = freezeMetadataAtPreparation(2);
          CompletableFuture<Void> upgrade = leader.upgradeJob(SUBMISSION);
          run.waitForStatus(_ -> remainingCount.get() == 0);
          run.sleepFor(Duration.ofSeconds(5));
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME);
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(cancel).isCompleted();
          assertThat(run.getStatus().state()).isEqualTo(JobState.CANCELLED);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(3);
          assertThat(upgrade).isCompleted();
        });
  }

  @ParameterizedTest
  @CsvSource({"metadata, true", "metadata, false", "objects, true", "objects, false"})
  void cancelWithdrawsSubmissionThatWaitsForStore(String serviceName, boolean hasState) {
    run.runScript(
        () -> {
          createJob(hasState);
          ClusterControl leader = run.getLeader();
          run.cluster.getService(serviceName).freezeServer(OUTAGE.toNanos());
          CompletableFuture<Void> submission = leader.submitJob(SUBMISSION);
          run.sleepFor(Duration.ofSeconds(5));
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME);
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(cancel).isCompleted();
          assertThat(submission).isCompletedExceptionally();
          assertThat(submission.exceptionNow()).hasMessageContaining("Cancelled");
          assertThat(run.client.findJobStatus(JOB_NAME).filter(job -> job.state().isActive()))
              .isEmpty();
          run.submitJob(2);
          run.waitForRows(10);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cancelEndsJobWhoseAcceptanceIsBeingWritten(boolean hasState) {
    run.runScript(
        () -> {
          createJob(hasState);
          ClusterControl leader = run.getLeader();
          freezeMetadataAtPreparation(1);
          CompletableFuture<Void> submission = leader.submitJob(SUBMISSION);
          run.sleepFor(Duration.ofSeconds(10));
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME);
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(submission).isCompleted();
          assertThat(cancel).isCompleted();
          assertThat(run.getStatus().state()).isEqualTo(JobState.CANCELLED);
        });
  }

  @Test
  void stopWithdrawsEarlierSubmission() {
    run.runScript(
        () -> {
          createJob(true);
          ClusterControl leader = run.getLeader();
          String leaderName = run.getLeaderName();
          run.cluster.getService("objects").startWriteOutage(leaderName);
          JobDefinition unstored = new JobDefinition(JOB_NAME, null, Map.of(), "/next", Map.of());
          CompletableFuture<Void> submission =
              leader.submitJob(
                  new JobSubmission(JOB_NAME, unstored, SUBMISSION.settings(), false, null));
          run.sleepFor(Duration.ofSeconds(1));
          run.cluster.getService("objects").endOutage(leaderName);
          CompletableFuture<Long> stop = leader.stopJob(JOB_NAME);
          run.sleepFor(Duration.ofSeconds(2));
          assertThat(stop).isCompleted();
          run.sleepFor(Duration.ofSeconds(90));

          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
          assertThat(submission.exceptionNow()).hasMessageContaining("Stopped");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesChangeThatWouldRevertRescale(boolean isResume) {
    run.runScript(
        () -> {
          startJob();
          ClusterControl leader = run.getLeader();
          JobSubmission previous =
              run.client
                  .sendRequest(control -> control.getSubmission(JOB_NAME), OUTAGE)
                  .orElseThrow();
          JobSubmission change =
              new JobSubmission(
                  JOB_NAME,
                  previous.definition(),
                  new JobSettings(2, 500, 1, Map.of()),
                  false,
                  null,
                  previous.stored().digest(),
                  null,
                  List.of(),
                  false);
          CompletableFuture<Void> request;
          if (isResume) {
            run.sendRequest(control -> control.rescaleJob(JOB_NAME, 3));
            run.sendRequest(control -> control.stopJob(JOB_NAME));
            request = leader.submitJob(change);
          } else {
            // The write of the rescale is pending when the upgrade arrives.
            run.cluster.getService("metadata").freezeServer(OUTAGE.toNanos());
            var _ = leader.rescaleJob(JOB_NAME, 3);
            run.sleepFor(Duration.ofSeconds(5));
            request = leader.upgradeJob(change);
          }
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(run.getStatus().settings().parallelism()).isEqualTo(3);
          assertThat(request.exceptionNow()).hasMessage(JobSubmission.CONFLICT_MESSAGE);
        });
  }

  private void createJob(boolean hasState) {
    if (hasState) {
      startJob();
      run.sendRequest(control -> control.stopJob(JOB_NAME));
    } else {
      run.addNumbers(10, Duration.ofMillis(1));
    }
  }

  private void startJob() {
    run.addNumbers(10, Duration.ofMillis(1));
    run.submitJob(2);
    run.waitForRows(10);
  }

  /** Returns a counter that reaches 0 when a worker accepts that preparation. */
  private AtomicInteger freezeMetadataAtPreparation(int preparationNumber) {
    AtomicInteger remainingCount = new AtomicInteger(preparationNumber);
    run.cluster.addFrameObserver(
        (_, frame) -> {
          if (RecordJson.readHeader(frame).equals(MessageCodec.VERSION_PREFIX + "Prepared")
              && remainingCount.decrementAndGet() == 0)
            run.cluster.getService("metadata").freezeServer(OUTAGE.toNanos());
        });
    return remainingCount;
  }
}
