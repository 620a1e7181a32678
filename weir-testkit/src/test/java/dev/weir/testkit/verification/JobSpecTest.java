package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestTag;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job has one pending command at a time, which any leader completes. */
final class JobSpecTest {
  private static final String JOB_NAME = CopyingCluster.JOB_NAME;
  private static final RequestTag TAG = new RequestTag("command");
  private static final Duration DELAY = Duration.ofSeconds(20);
  private static final JobSubmission CHANGE =
      new JobSubmission(
          JOB_NAME,
          new JobDefinition(JOB_NAME, null, Map.of(), "/next", Map.of()),
          CopyingCluster.createSubmission(3, Map.of()).settings(),
          false,
          null);

  private final CopyingCluster run = new CopyingCluster(1);

  @ParameterizedTest
  @CsvSource({
    "submit, RUNNING, 3",
    "resume, RUNNING, 3",
    "upgrade, RUNNING, 3",
    "stop, STOPPED, 2"
  })
  void completesPendingCommandAfterFailoverWithoutRepetition(
      String command, JobState expectedState, int expectedParallelism) {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          if (!command.equals("submit")) run.submitJob(2);
          if (command.equals("resume")) run.sendRequest(control -> control.stopJob(JOB_NAME));
          var _ = startWithoutWorker(command);
          run.cluster.restartNode(run.getLeaderName(), Duration.ofHours(1));
          run.sleepFor(DELAY.multipliedBy(3));

          assertThat(run.getStatus().state()).isEqualTo(expectedState);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(expectedParallelism);
          run.waitForRows(10);
          long generation = getGeneration();
          run.sendRequest(control -> sendCommand(control, command, TAG));
          assertThat(getGeneration()).isEqualTo(generation);
        });
  }

  @Test
  void reportsCauseOfRefusalByNextLeaderToRepetition() {
    run.runScript(
        () -> {
          startJob();
          SimulatedSink emptyOutput = run.cluster.addSink(new SimulatedSink.Settings(1, false, 1));
          run.sinksByDirectory.put("/next", emptyOutput);
          var _ = startWithoutWorker("upgrade");
          run.cluster.restartNode(run.getLeaderName(), Duration.ofHours(1));
          run.sleepFor(DELAY.multipliedBy(3));

          assertThatThrownBy(() -> run.sendRequest(control -> control.upgradeJob(CHANGE, TAG)))
              .hasMessageContaining("output");
          assertThat(run.getStatus().state()).isEqualTo(JobState.RUNNING);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "upgrade, rescale, being upgraded",
    "stop, rescale, being stopped",
    "stop, upgrade, being stopped",
    "resume, stop, is starting"
  })
  void refusesConcurrentCommand(String first, String second, String expectedMessage) {
    run.runScript(
        () -> {
          startJob();
          if (first.equals("resume")) run.sendRequest(control -> control.stopJob(JOB_NAME));
          CompletableFuture<?> pending = startWithoutWorker(first);
          long generation = getGeneration();

          assertThatThrownBy(
                  () -> run.sendRequest(control -> sendCommand(control, second, RequestTag.NONE)))
              .hasMessageContaining(expectedMessage);
          run.sleepFor(DELAY.multipliedBy(2));
          assertThat(pending).isCompleted();
          assertThat(getGeneration()).isEqualTo(generation);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"upgrade", "rescale", "stop", "cancel"})
  void appliesCommandOnlyToExpectedGeneration(String command) {
    run.runScript(
        () -> {
          startJob();
          RequestTag outdated = new RequestTag("outdated", getGeneration());
          run.sendRequest(control -> control.rescaleJob(JOB_NAME, 1));
          long generation = getGeneration();

          assertThatThrownBy(
                  () -> run.sendRequest(control -> sendCommand(control, command, outdated)))
              .hasMessage(JobSubmission.CONFLICT_MESSAGE);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(1);
          assertThat(run.getStatus().state().isActive()).isTrue();
          run.sendRequest(
              control -> sendCommand(control, command, new RequestTag("current", generation)));
          assertThat(getGeneration()).isEqualTo(generation + 1);
        });
  }

  /** The upgrade's savepoint is saved, so the sources have stopped at its barrier. */
  @Test
  void stopsJobWhoseUpgradeAwaitsPublication() {
    run.runScript(
        () -> {
          startJob();
          run.cluster.addFrameObserver(
              (_, frame) -> {
                if (RecordJson.readHeader(frame).equals(MessageCodec.VERSION_PREFIX + "Prepared"))
                  run.output.getService().freezeServer(DELAY.toNanos());
              });
          ClusterControl leader = run.getLeader();
          CompletableFuture<Void> upgrade = leader.upgradeJob(CHANGE);
          run.waitForStatus(status -> !status.savepoints().isEmpty());
          run.sendRequest(control -> control.stopJob(JOB_NAME));

          assertThat(upgrade.exceptionNow()).hasMessageContaining("withdrawn");
          assertThat(run.getStatus().state()).isEqualTo(JobState.STOPPED);
          assertThat(run.getStatus().settings().parallelism()).isEqualTo(2);
          run.waitForRows(10);
        });
  }

  private CompletableFuture<?> startWithoutWorker(String command) {
    run.cluster.restartNode("worker0", DELAY);
    run.sleepFor(Duration.ofSeconds(10));
    CompletableFuture<?> result = sendCommand(run.getLeader(), command, TAG);
    run.sleepFor(Duration.ofSeconds(1));
    assertThat(result).isNotDone();
    return result;
  }

  private static CompletableFuture<?> sendCommand(
      ClusterControl control, String command, RequestTag tag) {
    return switch (command) {
      case "upgrade" -> control.upgradeJob(CHANGE, tag);
      case "rescale" -> control.rescaleJob(JOB_NAME, 4, tag);
      case "stop" -> control.stopJob(JOB_NAME, tag);
      case "cancel" -> control.cancelJob(JOB_NAME, tag);
      default -> control.submitJob(CHANGE, tag);
    };
  }

  private long getGeneration() {
    return run.client
        .sendRequest(ClusterControl::getGenerations, DELAY)
        .orElseThrow()
        .get(JOB_NAME);
  }

  private void startJob() {
    run.addNumbers(10, Duration.ofMillis(1));
    run.submitJob(2);
    run.waitForRows(10);
  }
}
