package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Bounds the output lag, in virtual time, through each fault of a single process. */
final class RecoveryLagTest {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration PERMANENT = Duration.ofDays(1);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(15);

  @Test
  void replacesSilentWorkerWithinThreeSecondsOfLag() {
    runSeeds(
        run -> {
          scheduleFault(run, () -> run.cluster.pauseNode("worker1", PERMANENT));
          assertThat(run.measureWorstLag(OBSERVATION_TIME)).isLessThan(Duration.ofSeconds(3));
        });
  }

  @Test
  void replacesSilentLeaderAndKeepsTasksOnTheirWorkers() {
    runSeeds(
        run -> {
          String leader = run.getLeaderName();
          long epoch = run.getJobStatus().epoch();
          scheduleFault(run, () -> run.cluster.pauseNode(leader, PERMANENT));
          assertThat(run.measureWorstLag(OBSERVATION_TIME)).isLessThan(Duration.ofMillis(3500));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
          assertThat(run.workers).allMatch(worker -> run.countTasks(worker) == 1);
        });
  }

  /** Each loss comes before the previous recovery has saved a checkpoint. */
  @Test
  void doesNotBackOffAfterLossesOfWorkers() {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(12, 1, 3, INTERVAL, 3000),
        run -> {
          run.workers.forEach(
              worker -> run.cluster.getService("objects").startOutage(worker, PERMANENT.toNanos()));
          for (String worker : run.workers.subList(1, run.workers.size())) {
            long epoch = run.getJobStatus().epoch();
            run.cluster.crashNode(worker, PERMANENT.toNanos());
            run.loop.sleepFor(Duration.ofMillis(500).toNanos());
            assertThat(run.getJobStatus().epoch()).isGreaterThan(epoch);
          }
        });
  }

  /** As in a cold start, delays grow, and differ between the workers. */
  @Test
  void toleratesPausesLikeThoseThatPeersHaveSurvived() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          int index = 0;
          for (int millis : new int[] {800, 1600, 3200}) {
            run.cluster.pauseNode(run.workers.get(index++), Duration.ofMillis(millis));
            run.loop.sleepFor(Duration.ofMillis(millis + 500).toNanos());
          }
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);

          run.loop.sleepFor(Duration.ofSeconds(100).toNanos());
          run.cluster.pauseNode("worker0", Duration.ofMillis(1600));
          run.waitForOutputAfterEpoch(epoch);
        });
  }

  @Test
  void toleratesDelayThatAllWorkersShare() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          String leader = run.getLeaderName();
          run.workers.forEach(
              worker -> run.cluster.cutRoute(worker, leader, Duration.ofSeconds(3).toNanos()));
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  /** Schedules {@code fault} at a random phase of the checkpoint interval. */
  private static void scheduleFault(ScriptedRun run, Runnable fault) {
    run.loop.scheduleAction(run.loop.getRandom().drawNanos(2000, 4000), fault);
  }

  private static void runSeeds(Consumer<ScriptedRun> script) {
    ScriptedRun.runSeeds(ScriptedRun.createSettings(4, 1, 4, INTERVAL, 3000), script);
  }
}
