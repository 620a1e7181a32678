package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.SimulatedSink;
import dev.weir.testkit.simulation.SimulatedSource;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The repetition of a submission succeeds if its first attempt does. */
final class RepeatedSubmissionTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;
  private static final String FORK_NAME = "fork";
  private static final JobSubmission SUBMISSION = CopyingCluster.createSubmission(2, Map.of());
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  private final CopyingCluster run = new CopyingCluster(1);

  @Test
  void acceptsRepetitionWhileRecordIsBeingWritten() {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          ClusterControl leader = run.getLeader();
          run.cluster.getService("metadata").freezeServer(OUTAGE.toNanos());
          CompletableFuture<?>[] attempts = {
            leader.submitJob(SUBMISSION), leader.submitJob(SUBMISSION), leader.submitJob(SUBMISSION)
          };
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(CompletableFuture.allOf(attempts)).isCompleted();
          run.waitForRows(10);
        });
  }

  @Test
  void acceptsRepetitionWhileLastCheckpointIsPublished() {
    SimulatedSource<Long> bounded = run.cluster.addSource(true);
    run.source = bounded;
    run.runScript(
        () -> {
          bounded.addPartition(CountingCluster.listEntries(0, 10), 1, 10);
          run.recordObserver = _ -> run.output.getService().freezeServer(OUTAGE.toNanos());
          run.submitJob(2);
          run.waitForStatus(status -> status.latestCheckpoint() > status.publishedCheckpoint());
          run.sleepFor(Duration.ofSeconds(5));

          run.submitJob(2);
          run.waitForRows(10);
        });
  }

  @Test
  void acceptsRepeatedForkAfterDeletionOfItsSavepoint() {
    run.runScript(
        () -> {
          long savepoint = startParent();
          JobSubmission fork = createFork(FORK_NAME, savepoint);
          run.sendRequest(control -> control.submitJob(fork));
          run.sendRequest(control -> control.deleteSavepoint(JOB_NAME, savepoint));
          run.sleepFor(Duration.ofMinutes(2));

          run.sendRequest(control -> control.submitJob(fork));
          assertThatThrownBy(
                  () ->
                      run.sendRequest(control -> control.submitJob(createFork("other", savepoint))))
              .hasMessageContaining("has no savepoint");
          run.sendRequest(control -> control.cancelJob(FORK_NAME));
          assertThatThrownBy(() -> run.sendRequest(control -> control.submitJob(fork)))
              .hasMessageContaining("has its own state");
        });
  }

  @Test
  void acceptsRepeatedForkWhoseSavepointWasDeletedDuringFirstAttempt() {
    run.runScript(
        () -> {
          long savepoint = startParent();
          JobSubmission fork = createFork(FORK_NAME, savepoint);
          ClusterControl leader = run.getLeader();
          run.cluster.getService("objects").freezeServer(OUTAGE.toNanos());
          CompletableFuture<Void> firstAttempt = leader.submitJob(fork);
          run.sleepFor(Duration.ofSeconds(2));
          run.sendRequest(control -> control.deleteSavepoint(JOB_NAME, savepoint));
          CompletableFuture<Void> repetition = leader.submitJob(fork);
          run.sleepFor(OUTAGE.multipliedBy(2));

          assertThat(firstAttempt).isCompleted();
          assertThat(repetition).isCompleted();
        });
  }

  @Test
  void ignoresRepetitionsAfterLaterRequests() {
    run.runScript(
        () -> {
          JobSubmission upgrade = CopyingCluster.createSubmission(3, Map.of());
          run.addNumbers(10, Duration.ofMillis(1));
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
          run.waitForRows(10);
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("unchanged")));
          run.sendRequest(control -> control.upgradeJob(upgrade, new RequestTag("upgrade")));
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 4, new RequestTag("rescale")));
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 1));

          for (JobState state : new JobState[] {JobState.RUNNING, JobState.STOPPED}) {
            if (state == JobState.STOPPED) run.sendRequest(control -> control.stopJob(JOB_NAME));
            run.sendRequest(control -> control.upgradeJob(upgrade, new RequestTag("upgrade")));
            run.sendRequest(control -> control.rescaleJob(JOB_NAME, 4, new RequestTag("rescale")));
            run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
            run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("unchanged")));
            run.sleepFor(OUTAGE);
            assertThat(run.getStatus().state()).isEqualTo(state);
            assertThat(run.getStatus().settings().parallelism()).isEqualTo(1);
          }
        });
  }

  @Test
  void acceptsRepeatedForkOnlyWithItsRequestId() {
    run.runScript(
        () -> {
          JobSubmission fork = createFork(FORK_NAME, startParent());
          run.sendRequest(control -> control.submitJob(fork, new RequestTag("fork")));
          run.sendRequest(control -> control.cancelJob(FORK_NAME));

          run.sendRequest(control -> control.submitJob(fork, new RequestTag("fork")));
          assertThatThrownBy(
                  () ->
                      run.sendRequest(control -> control.submitJob(fork, new RequestTag("other"))))
              .hasMessageContaining("has its own state");
        });
  }

  /** Returns the savepoint of the stopped parent, and replaces the output for the fork. */
  private long startParent() {
    run.addNumbers(10, Duration.ofMillis(1));
    run.submitJob(2);
    run.waitForRows(10);
    run.sendRequest(control -> control.stopJob(JOB_NAME));
    run.sink = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    return run.getStatus().savepoints().getLast();
  }

  private static JobSubmission createFork(String name, long savepoint) {
    return new JobSubmission(
        name,
        SUBMISSION.definition(),
        SUBMISSION.settings(),
        false,
        new SavepointOrigin(JOB_NAME, savepoint, false, false));
  }
}
