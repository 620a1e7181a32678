package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated request id has the result of its first attempt, on every leader. */
final class RequestIdTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;
  private static final JobSubmission SUBMISSION = CopyingCluster.createSubmission(2, Map.of());
  private static final Duration DELAY = Duration.ofSeconds(20);

  private final CopyingCluster run = new CopyingCluster(1);

  @Test
  void ignoresRepetitionsAfterFailover() {
    run.runScript(
        () -> {
          JobSubmission upgrade = CopyingCluster.createSubmission(3, Map.of());
          startJob();
          run.sendRequest(control -> control.upgradeJob(upgrade, new RequestTag("upgrade")));
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 4, new RequestTag("rescale")));
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 1));
          replaceLeader();

          run.sendRequest(control -> control.upgradeJob(upgrade, new RequestTag("upgrade")));
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 4, new RequestTag("rescale")));
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
          run.sleepFor(DELAY);

          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRepetitionOfCancelledSubmission(boolean hasFailover) {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.cluster.restartNode("worker0", Duration.ofSeconds(4));
          CompletableFuture<Void> firstAttempt =
              run.getLeader().submitJob(SUBMISSION, new RequestTag("submit"));
          run.sleepFor(Duration.ofSeconds(2));
          run.sendRequest(control -> control.cancelJob(JOB_NAME));
          run.sleepFor(DELAY);
          assertThat(firstAttempt).isCompletedExceptionally();
          if (hasFailover) replaceLeader();

          assertWithdrawn(SUBMISSION, new RequestTag("submit"));
          assertThat(run.client.findJobStatus(JOB_NAME)).isEmpty();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("other")));
          run.waitForRows(10);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRepetitionOfWithdrawnResume(boolean isCancel) {
    run.runScript(
        () -> {
          startJob();
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          ClusterControl leader = run.getLeader();
          String leaderName = run.getLeaderName();
          JobDefinition unstored = new JobDefinition(JOB_NAME, null, Map.of(), "/next", Map.of());
          JobSubmission resume =
              new JobSubmission(JOB_NAME, unstored, SUBMISSION.settings(), false, null);
          run.cluster.getService("objects").startWriteOutage(leaderName);
          CompletableFuture<Void> firstAttempt = leader.submitJob(resume, new RequestTag("resume"));
          run.sleepFor(Duration.ofSeconds(1));
          run.cluster.getService("objects").endOutage(leaderName);
          var _ = isCancel ? leader.cancelJob(JOB_NAME) : leader.stopJob(JOB_NAME);
          run.sleepFor(Duration.ofSeconds(90));
          assertThat(firstAttempt).isCompletedExceptionally();
          replaceLeader();

          assertWithdrawn(resume, new RequestTag("resume"));
          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesRepetitionOfQueuedResume(boolean isCancel, boolean hasFailover) {
    run.runScript(
        () -> {
          startJob();
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          RequestTag queued = createTagWithGeneration("resume");
          endJob(isCancel, "end");
          if (hasFailover) replaceLeader();

          assertWithdrawn(SUBMISSION, queued);
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsQueuedResumeAfterRepetitionOfEarlierStopOrCancel(boolean isCancel) {
    run.runScript(
        () -> {
          startJob();
          endJob(isCancel, "end");
          RequestTag queued = createTagWithGeneration("resume");
          endJob(isCancel, "end");

          run.sendRequest(control -> control.submitJob(SUBMISSION, queued));
          run.sleepFor(DELAY);
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
        });
  }

  @Test
  void refusesFirstSubmissionCancelledBeforeItsSpecIsWritten() {
    run.runScript(
        () -> {
          run.sleepFor(DELAY);
          RequestTag tag = createTagWithGeneration("queued");
          run.cluster.getService("objects").freezeServer(Duration.ofSeconds(5).toNanos());
          CompletableFuture<Void> firstAttempt = run.getLeader().submitJob(SUBMISSION, tag);
          endJob(true, "end");
          assertThat(firstAttempt).isNotDone();
          replaceLeader();

          assertWithdrawn(SUBMISSION, tag);
          assertThat(run.client.findJobStatus(JOB_NAME)).isEmpty();
          startJob();
        });
  }

  @Test
  void createsNoRecordForCancelOfUnknownJob() {
    run.runScript(
        () -> {
          run.sleepFor(DELAY);
          assertThatThrownBy(() -> endJob(true, "end")).hasMessageContaining("There is no job");

          assertThat(run.cluster.getMetadata().createBackup())
              .doesNotContainKey(JobRecord.getKey(JOB_NAME));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancel", "stop", "earlier stop"})
  void refusesRepetitionOfWithdrawnUpgrade(String operation) {
    run.runScript(
        () -> {
          JobSubmission upgrade = CopyingCluster.createSubmission(3, Map.of());
          startJob();
          ClusterControl leader = run.getLeader();
          run.cluster.restartNode("worker0", DELAY);
          run.sleepFor(Duration.ofSeconds(10));
          if (operation.equals("earlier stop")) {
            var _ = leader.stopJob(JOB_NAME);
          }
          CompletableFuture<Void> firstAttempt =
              leader.upgradeJob(upgrade, new RequestTag("upgrade"));
          run.sleepFor(Duration.ofSeconds(2));
          if (!operation.equals("earlier stop")) {
            var _ =
                operation.equals("cancel") ? leader.cancelJob(JOB_NAME) : leader.stopJob(JOB_NAME);
          }
          run.sleepFor(DELAY.multipliedBy(2));
          assertThat(firstAttempt).isCompletedExceptionally();
          replaceLeader();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));

          assertThatThrownBy(
                  () ->
                      run.sendRequest(
                          control -> control.upgradeJob(upgrade, new RequestTag("upgrade"))))
              .hasMessageContaining("withdrawn");
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(2);
          run.sendRequest(control -> control.upgradeJob(upgrade, new RequestTag("other")));
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(3);
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void ignoresRepeatedStopOrCancelAfterResume(boolean isCancel, boolean isStoppedFirst) {
    run.runScript(
        () -> {
          startJob();
          if (isStoppedFirst) run.sendRequest(control -> control.stopJob(JOB_NAME));
          long firstResult = endJob(isCancel, "end");
          replaceLeader();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));
          run.sleepFor(DELAY);

          assertThat(endJob(isCancel, "end")).isEqualTo(firstResult);
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
          endJob(isCancel, "other");
          assertThat(run.getStatus().state())
              .isEqualTo(isCancel ? JobState.CANCELLED : JobState.STOPPED);
        });
  }

  /** The leader fails between the save and the publication of the stop's savepoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersRepeatedStopOnlyAfterPublication(boolean isResumed) {
    run.runScript(
        () -> {
          startJob();
          run.output.getService().freezeServer(DELAY.multipliedBy(2).toNanos());
          var _ = run.getLeader().stopJob(JOB_NAME, new RequestTag("end"));
          run.sleepFor(Duration.ofSeconds(2));
          long savepoint = run.getStatus().savepoints().getFirst();
          replaceLeader();
          if (isResumed) {
            run.sleepFor(DELAY.multipliedBy(3));
            run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));
          }

          CompletableFuture<Long> repetition =
              run.getLeader().stopJob(JOB_NAME, new RequestTag("end"));
          run.sleepFor(Duration.ofSeconds(2));
          assertThat(repetition.isDone()).isEqualTo(isResumed);
          run.sleepFor(DELAY.multipliedBy(3));
          assertThat(repetition).isCompletedWithValue(savepoint);
          assertThat(run.getStatus().state())
              .isEqualTo(isResumed ? JobState.RUNNING : JobState.STOPPED);
        });
  }

  /** Returns the savepoint of a stop, or 0 for a cancel. */
  private long endJob(boolean isCancel, String requestId) {
    return run.client
        .sendRequest(
            control ->
                isCancel
                    ? control.cancelJob(JOB_NAME, new RequestTag(requestId)).thenApply(_ -> 0L)
                    : control.stopJob(JOB_NAME, new RequestTag(requestId)),
            DELAY)
        .orElseThrow();
  }

  @Test
  void restartsOnceForRepeatedRescale() {
    run.runScript(
        () -> {
          startJob();
          long epoch = run.getStatus().epoch();
          ClusterControl leader = run.getLeader();
          run.output.getService().freezeServer(Duration.ofSeconds(3).toNanos());
          CompletableFuture<Void> firstAttempt =
              leader.rescaleJob(JOB_NAME, 4, new RequestTag("rescale"));
          CompletableFuture<Boolean> repetition =
              leader
                  .rescaleJob(JOB_NAME, 4, new RequestTag("rescale"))
                  .thenApply(_ -> firstAttempt.isDone());
          run.sleepFor(DELAY);
          assertThat(repetition).isCompletedWithValue(true);

          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 4, new RequestTag("rescale")));
          run.sleepFor(DELAY);
          assertThat(run.getStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  /** The job "fork" has the origin of the parameters, and another request asks for its name. */
  @ParameterizedTest
  @CsvSource({
    "fork, , 0, false",
    "fork, other, 0, false",
    "fork, copy, 1, false",
    "fork, copy, 0, true",
    "submit, copy, 0, false"
  })
  void refusesOtherRequestIdForJobOfAnyOrigin(
      String operation, @Nullable String parentName, int savepointIndex, boolean isInputReplaced) {
    run.runScript(
        () -> {
          startJob();
          run.sendRequest(control -> control.createSavepoint(JOB_NAME));
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          submitWithNewOutput(createSubmission("other", 2, null));
          run.sendRequest(control -> control.stopJob("other"));
          submitWithNewOutput(
              createSubmission(
                  "fork",
                  2,
                  parentName == null
                      ? null
                      : createOrigin(parentName, savepointIndex, isInputReplaced)));

          // A submission without an origin and with equal settings is a resume, which is valid.
          boolean isFork = operation.equals("fork");
          JobSubmission request =
              isFork
                  ? createSubmission("fork", 2, createOrigin(JOB_NAME, 0, false))
                  : createSubmission("fork", 3, null);
          assertThatThrownBy(
                  () ->
                      run.sendRequest(
                          control -> control.submitJob(request, new RequestTag("second"))))
              .hasMessageContaining(isFork ? "has its own state" : "is already running");
        });
  }

  /** A submission that equals the running job succeeds without a change, whatever its id. */
  @Test
  void acceptsOtherRequestIdForSameOriginOnlyWhileEqualJobRuns() {
    run.runScript(
        () -> {
          startJob();
          run.sendRequest(control -> control.stopJob(JOB_NAME));
          SavepointOrigin origin = createOrigin(JOB_NAME, 0, false);
          JobSubmission fork = createSubmission("fork", 2, origin);
          submitWithNewOutput(fork);
          run.sleepFor(DELAY);
          long epoch = run.client.findJobStatus("fork").orElseThrow().epoch();

          run.sendRequest(control -> control.submitJob(fork, new RequestTag("second")));
          run.sleepFor(DELAY);
          assertThat(run.client.findJobStatus("fork").orElseThrow().epoch()).isEqualTo(epoch);
          JobSubmission changed = createSubmission("fork", 3, origin);
          assertThatThrownBy(
                  () ->
                      run.sendRequest(
                          control -> control.submitJob(changed, new RequestTag("third"))))
              .hasMessageContaining("is already running");
          run.sendRequest(control -> control.stopJob("fork"));
          assertThatThrownBy(
                  () ->
                      run.sendRequest(control -> control.submitJob(fork, new RequestTag("fourth"))))
              .hasMessageContaining("has its own state");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsSavepointDuringCancelOfStoppedJob(boolean isStop) {
    run.runScript(
        () -> {
          startJob();
          long savepoint = endJob(false, "first");
          ClusterControl leader = run.getLeader();
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME, new RequestTag("cancel"));
          CompletableFuture<Long> result =
              isStop
                  ? leader.stopJob(JOB_NAME, new RequestTag("stop"))
                  : leader.createSavepoint(JOB_NAME);
          run.sleepFor(DELAY);

          assertThat(cancel).isCompleted();
          assertThat(result).isCompletedWithValue(savepoint);
        });
  }

  @Test
  void startsFromJobIdAfterRefusedCancelOfThatId() {
    run.runScript(
        () -> {
          startJob();
          long savepoint = endJob(false, "stop");
          String jobId = run.getStatus().id();
          assertThatThrownBy(
                  () -> run.sendRequest(control -> control.cancelJob(jobId, new RequestTag("end"))))
              .hasMessageContaining("There is no job");

          JobSubmission fork =
              createSubmission("fork", 2, new SavepointOrigin(jobId, savepoint, false, true));
          submitWithNewOutput(fork);
          run.sleepFor(DELAY);
          assertThat(run.client.findJobStatus("fork").orElseThrow().state())
              .isEqualTo(JobState.RUNNING);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRepetitionOfCancelledStop(boolean hasFailover) {
    run.runScript(
        () -> {
          startJob();
          run.cluster.restartNode("worker0", DELAY);
          run.sleepFor(Duration.ofSeconds(10));
          CompletableFuture<Long> firstAttempt =
              run.getLeader().stopJob(JOB_NAME, new RequestTag("stop"));
          run.sleepFor(Duration.ofSeconds(1));
          endJob(true, "cancel");
          run.sleepFor(DELAY);
          assertThat(firstAttempt).isCompletedExceptionally();
          if (hasFailover) replaceLeader();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));
          run.sleepFor(DELAY);

          assertThatThrownBy(() -> endJob(false, "stop")).hasMessageContaining("withdrawn");
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
        });
  }

  /** The leader fails between the save and the publication of the stop's savepoint. */
  @Test
  void keepsWithdrawalAfterFailoverDuringStop() {
    run.runScript(
        () -> {
          startJob();
          run.output.getService().freezeServer(DELAY.multipliedBy(2).toNanos());
          RequestTag queued = createTagWithGeneration("queued");
          var _ = run.getLeader().stopJob(JOB_NAME, new RequestTag("stop"));
          run.sleepFor(Duration.ofSeconds(2));
          replaceLeader();
          run.waitForStatus(status -> status.state() == JobState.STOPPED);
          endJob(false, "stop");

          assertWithdrawn(SUBMISSION, queued);
        });
  }

  @Test
  void appliesStopOnceAfterPendingCancelWrite() {
    run.runScript(
        () -> {
          startJob();
          run.sleepFor(DELAY);
          ClusterControl leader = run.getLeader();
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME, new RequestTag("cancel"));
          CompletableFuture<Long> firstAttempt = leader.stopJob(JOB_NAME, new RequestTag("stop"));
          run.sleepFor(DELAY);
          assertThat(cancel).isCompleted();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));
          run.sleepFor(DELAY);

          long savepoint = endJob(false, "stop");
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
          assertThat(firstAttempt).isCompletedWithValue(savepoint);
        });
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "stop")
  void refusesStopWithdrawnDuringStateRead(@Nullable String requestId) {
    run.runScript(
        () -> {
          startJob();
          run.sleepFor(DELAY);
          run.cluster.getService("objects").freezeServer(Duration.ofSeconds(4).toNanos());
          CompletableFuture<Long> firstAttempt =
              run.getLeader().stopJob(JOB_NAME, new RequestTag(requestId));
          run.sleepFor(Duration.ofSeconds(2));
          assertThat(firstAttempt).isNotDone();
          endJob(true, "cancel");
          run.sleepFor(DELAY);

          assertThat(run.getStatus().state()).isEqualTo(JobState.CANCELLED);
          assertThat(run.getStatus().savepoints()).isEmpty();
          assertThat(firstAttempt).isCompletedExceptionally();
          assertThatThrownBy(firstAttempt::join).hasMessageContaining("withdrawn");
        });
  }

  /** The cancel leaves unpublished output, so each of the operations is refused. */
  @ParameterizedTest
  @CsvSource({"stop, false", "stop, true", "upgrade, true", "rescale, true"})
  void refusesRepetitionOfRequestRefusedAfterCancel(String operation, boolean hasFailover) {
    Function<ClusterControl, CompletableFuture<?>> request =
        control ->
            switch (operation) {
              case "stop" -> control.stopJob(JOB_NAME, new RequestTag("refused"));
              case "rescale" -> control.rescaleJob(JOB_NAME, 3, new RequestTag("refused"));
              default ->
                  control.upgradeJob(
                      CopyingCluster.createSubmission(3, Map.of()), new RequestTag("refused"));
            };
    run.runScript(
        () -> {
          startJob();
          run.output.getService().freezeServer(DELAY.toNanos());
          run.sleepFor(Duration.ofSeconds(3));
          ClusterControl leader = run.getLeader();
          CompletableFuture<Void> cancel = leader.cancelJob(JOB_NAME, new RequestTag("cancel"));
          if (hasFailover) run.sleepFor(Duration.ofSeconds(1));
          CompletableFuture<?> firstAttempt = request.apply(leader);
          run.sleepFor(DELAY);
          assertThat(cancel).isCompleted();
          assertThat(firstAttempt).isCompletedExceptionally();
          if (hasFailover) replaceLeader();
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("resume")));
          run.sleepFor(DELAY);

          assertThatThrownBy(() -> run.sendRequest(request)).hasMessageContaining("was refused");
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(2);
          run.waitForRows(10);
        });
  }

  @Test
  void keepsRefusedSubmissionsWithoutEvictingAcceptedIds() {
    run.runScript(
        () -> {
          startJob();
          JobSubmission changed = CopyingCluster.createSubmission(3, Map.of());
          for (int index = 0; index < 70; index++) {
            String requestId = "refused-" + index;
            assertThatThrownBy(
                    () ->
                        run.sendRequest(
                            control -> control.submitJob(changed, new RequestTag(requestId))))
                .hasMessageContaining("is already running");
          }
          endJob(false, "stop");

          assertWithdrawn(changed, new RequestTag("refused-6"));
          run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
          run.sendRequest(control -> control.submitJob(changed, new RequestTag("refused-5")));
        });
  }

  /** The first attempt has stored its definition, and waits for a worker. */
  @Test
  void sharesResultOfPendingAttemptDuringStoreOutage() {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.cluster.restartNode(run.getLeaderName(), Duration.ofHours(1));
          run.cluster.restartNode("worker0", Duration.ofMinutes(6));
          run.sleepFor(DELAY);
          ClusterControl leader = run.getLeader();
          String leaderName = run.getLeaderName();
          CompletableFuture<Void> firstAttempt =
              leader.submitJob(SUBMISSION, new RequestTag("submit"));
          run.sleepFor(Duration.ofSeconds(2));
          run.cluster.getService("objects").startWriteOutage(leaderName);
          CompletableFuture<Void> repetition =
              leader.submitJob(SUBMISSION, new RequestTag("submit"));
          run.sleepFor(Duration.ofMinutes(5));
          run.cluster.getService("objects").endOutage(leaderName);
          run.sleepFor(Duration.ofMinutes(2));

          assertThat(firstAttempt).isCompleted();
          assertThat(repetition).isCompleted();
        });
  }

  private void submitWithNewOutput(JobSubmission submission) {
    run.sink = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
    run.sendRequest(control -> control.submitJob(submission, new RequestTag("first")));
  }

  private SavepointOrigin createOrigin(String jobName, int index, boolean isInputReplaced) {
    List<Long> savepoints = run.client.findJobStatus(jobName).orElseThrow().savepoints();
    return new SavepointOrigin(jobName, savepoints.get(index), isInputReplaced, false);
  }

  private static JobSubmission createSubmission(
      String name, int parallelism, @Nullable SavepointOrigin origin) {
    JobSubmission base = CopyingCluster.createSubmission(parallelism, Map.of());
    return new JobSubmission(name, base.definition(), base.settings(), false, origin);
  }

  /** Reads the generation before the first attempt, as the command line does. */
  private RequestTag createTagWithGeneration(String requestId) {
    Map<String, Long> generations =
        run.client.sendRequest(ClusterControl::getGenerations, DELAY).orElseThrow();
    return new RequestTag(requestId, generations.getOrDefault(JOB_NAME, 0L));
  }

  private void assertWithdrawn(JobSubmission submission, RequestTag tag) {
    assertThatThrownBy(() -> run.sendRequest(control -> control.submitJob(submission, tag)))
        .hasMessageContaining("withdrawn");
  }

  private void startJob() {
    run.addNumbers(10, Duration.ofMillis(1));
    run.sendRequest(control -> control.submitJob(SUBMISSION, new RequestTag("submit")));
    run.waitForRows(10);
  }

  private void replaceLeader() {
    String leaderName = run.getLeaderName();
    run.cluster.restartNode(leaderName, Duration.ofHours(1));
    run.sleepFor(DELAY);
    assertThat(run.getLeaderName()).isNotEqualTo(leaderName);
  }
}
