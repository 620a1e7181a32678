package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.testkit.simulation.ClusterSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A shutdown and an upgrade take effect at a checkpoint, and add little to the lag. */
final class PlannedChangeTest {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_LAG = INTERVAL.multipliedBy(2);
  private static final Duration DOWNTIME = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int PARALLELISM = 8;

  @Test
  void restartsEachWorkerWithoutUnplannedRecoveryAndReturnsItsTasks() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          run.loop.scheduleAction(0, () -> run.workers.forEach(name -> shutDownNode(run, name)));

          assertThat(run.measureWorstLag(Duration.ofSeconds(30))).isLessThan(MAX_LAG);
          assertThat(run.getJobStatus().recoveries()).allMatch(JobStatus.RecoveryStatus::isPlanned);
          assertThat(run.listTaskOwners()).isEqualTo(owners);
        });
  }

  @Test
  void handsLeadershipOverWithoutWaitingForTimeout() {
    runSeeds(
        run -> {
          String leader = run.getLeaderName();
          long epoch = run.getJobStatus().epoch();
          run.loop.scheduleAction(
              run.loop.getRandom().drawNanos(1000, 2000), () -> shutDownNode(run, leader));

          assertThat(run.measureWorstLag(Duration.ofSeconds(10))).isLessThan(MAX_LAG);
          assertThat(run.getLeaderName()).isNotEqualTo(leader);
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  @Test
  void stopsWorkerAlthoughItsCheckpointCannotBePublished() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.getService("sink").freezeServer(Duration.ofSeconds(20).toNanos());
          shutDownNode(run, "worker1");

          run.waitForOutputAfterEpoch(epoch);
        });
  }

  @Test
  void stopsWorkerWhileSinkStaysFrozen() {
    runSeeds(
        run -> {
          run.cluster.getService("sink").freezeServer(Duration.ofSeconds(50).toNanos());
          shutDownNode(run, "worker1");
        });
  }

  /** A checkpoint takes two requests to the store. */
  @Test
  void switchesWithoutRollbackWhileCheckpointsAreSlow() {
    runSeeds(
        run -> {
          run.cluster.getService("objects").setLatency(Duration.ofSeconds(2));
          run.loop.sleepFor(Duration.ofSeconds(10).toNanos());
          shutDownNode(run, "worker1");

          assertThat(run.getJobStatus().recoveries()).allMatch(JobStatus.RecoveryStatus::isPlanned);
        });
  }

  @Test
  void upgradesRunningJobAtSavepoint() {
    runSeeds(
        run -> {
          List<String> owners = run.listTaskOwners();
          long epoch = run.getJobStatus().epoch();
          run.loop.scheduleAction(
              0, () -> assertThat(run.operator.upgradeJob(PARALLELISM, "/next")).isTrue());

          assertThat(run.measureWorstLag(Duration.ofSeconds(10))).isLessThan(MAX_LAG);
          assertThat(getSubmission(run).definition().workingDirectory()).isEqualTo("/next");
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
          assertThat(run.getJobStatus().savepoints()).hasSize(1);
          assertThat(run.listTaskOwners()).isEqualTo(owners);
        });
  }

  @Test
  void refusesInvalidUpgradeWithoutRestart() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          JobSubmission previous = getSubmission(run);
          Map<String, String> flags = Map.of(Scenario.JOB_FLAG, "ledger", "unknown", "1");
          JobSubmission invalid =
              new JobSubmission(
                  "ledger",
                  new JobDefinition("ledger", null, flags, "/", Map.of()),
                  previous.settings(),
                  true,
                  null);

          assertThatThrownBy(
                  () -> run.client.sendRequest(c -> c.upgradeJob(invalid), REQUEST_TIMEOUT))
              .isInstanceOf(RequestException.class)
              .hasMessageContaining("--unknown");
          run.waitForOutputOfReadableInput();
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
          assertThat(getSubmission(run)).isEqualTo(previous);
        });
  }

  /** The output fails between the first check and the one at the savepoint. */
  @Test
  void continuesPreviousVersionIfLastCheckFails() {
    runSeeds(
        run -> {
          JobSubmission previous = getSubmission(run);
          long epoch = run.getJobStatus().epoch();
          run.cluster.addFrameObserver(
              (_, frame) -> {
                if (RecordJson.readHeader(frame).equals(MessageCodec.VERSION_PREFIX + "Cancel"))
                  run.workers.forEach(
                      worker ->
                          run.cluster
                              .getService("source")
                              .startOutage(worker, Duration.ofMinutes(2).toNanos()));
              });
          JobSubmission next =
              new JobSubmission(
                  "ledger",
                  previous.definition(),
                  previous.settings().withParallelism(3),
                  true,
                  null);

          assertThatThrownBy(
                  () -> run.client.sendRequest(c -> c.upgradeJob(next), Duration.ofMinutes(2)))
              .isInstanceOf(RequestException.class);
          run.workers.forEach(run.cluster.getService("source")::endOutage);
          run.waitForOutputAfterEpoch(epoch);
          assertThat(run.getJobStatus().state()).isEqualTo(JobState.RUNNING);
          assertThat(getSubmission(run)).isEqualTo(previous);
        });
  }

  private static JobSubmission getSubmission(ScriptedRun run) {
    return run.client
        .sendRequest(control -> control.getSubmission("ledger"), REQUEST_TIMEOUT)
        .orElseThrow();
  }

  /** Returns a little after the next process has started. */
  private static void shutDownNode(ScriptedRun run, String name) {
    CompletableFuture<Void> exited = run.cluster.shutDownNode(name, DOWNTIME);
    run.waitUntil("the exit of " + name, exited::isDone);
    run.loop.sleepFor(DOWNTIME.multipliedBy(2).toNanos());
  }

  private static void runSeeds(Consumer<ScriptedRun> script) {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(
            new ClusterSettings(2, 4, 1, 16 << 20, 16 << 20, 64 << 20),
            PARALLELISM,
            /* minWorkerCount= */ 1,
            /* partitionCount= */ 3,
            INTERVAL,
            /* entryCount= */ 2000),
        script);
  }
}
