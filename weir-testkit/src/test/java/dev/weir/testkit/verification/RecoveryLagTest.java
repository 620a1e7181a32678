package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.Report;
import dev.weir.testkit.simulation.Slowness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** No worker has a disk cache, so a restore without warm rows reads the snapshot store. */
  @Test
  void loadsStateWhileSilentWorkerUsesItsTimeout() {
    runSeeds(
        run -> {
          run.loop.sleepFor(OBSERVATION_TIME.toNanos());
          long epoch = run.getJobStatus().epoch();
          List<Report.Restored> reports = WarmSwitchTest.recordRestores(run);
          List<ProtocolStep> steps = new ArrayList<>();
          run.cluster.addObserver(steps::add);

          run.cluster.pauseNode("worker1", PERMANENT);
          run.waitForOutputAfterEpoch(epoch);

          assertThat(steps).containsSubsequence(ProtocolStep.WARMED_UP, ProtocolStep.EPOCH_RAISED);
          assertThat(reports).hasSize(3).allMatch(report -> report.timings().readCount() == 0);
        });
  }

  @Test
  void releasesLoadedStateIfSilentWorkerAnswersInTime() {
    runSeeds(
        run -> {
          run.loop.sleepFor(run.settings.duration().toNanos());
          run.waitForOutputOfReadableInput();
          long epoch = run.getJobStatus().epoch();
          long byteCount = run.cluster.getNativeByteCount();

          run.cluster.pauseNode("worker1", Duration.ofMillis(950));
          run.loop.sleepFor(Duration.ofMillis(940).toNanos());
          assertThat(run.cluster.getNativeByteCount()).isGreaterThan(byteCount);
          run.loop.sleepFor(Duration.ofSeconds(1).toNanos());

          assertThat(run.cluster.getNativeByteCount()).isLessThanOrEqualTo(byteCount);
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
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

  @Test
  void excludesOneEndOfOneWayCutUntilItHasEnded() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          scheduleFault(
              run,
              () -> run.cluster.cutRoute("worker1", "worker2", Duration.ofSeconds(30).toNanos()));

          assertThat(run.measureWorstLag(Duration.ofSeconds(30))).isLessThan(Duration.ofSeconds(6));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
          run.waitForOutputOfAllWorkers();
        });
  }

  /** The first timeout of a link would end in one of the later delays. */
  @Test
  void keepsAttemptWhileLinkDelaysGrowGradually() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          for (int delayMillis = 1500; delayMillis <= 3600; delayMillis += 100) {
            Duration delay = Duration.ofMillis(delayMillis);
            run.cluster.cutRoute("worker1", "worker2", delay.toNanos());
            run.loop.sleepFor(delay.plusSeconds(1).toNanos());
          }
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  /** Each cut begins as soon as both ends have tasks again. */
  @Test
  void excludesWorkerForLongerWhenItsLinkIsCutRepeatedly() {
    runSeeds(
        run -> {
          int cutCount = 0;
          for (int second = 0; second < 100; second++) {
            if (run.countTasks("worker1") > 0 && run.countTasks("worker2") > 0) {
              cutCount++;
              run.cluster.cutRoute("worker1", "worker2", Duration.ofSeconds(6).toNanos());
              run.loop.sleepFor(Duration.ofSeconds(6).toNanos());
              second += 6;
            }
            run.loop.sleepFor(Duration.ofSeconds(1).toNanos());
          }
          assertThat(cutCount).isBetween(3, 5);
        });
  }

  /** The workers become silent over more than one tick. */
  @Test
  void restoresOnceAfterSilenceOfSeveralWorkers() {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(8, 1, 3, INTERVAL, 1000),
        run -> {
          long epoch = run.getJobStatus().epoch();
          scheduleFault(
              run,
              () -> {
                for (String worker : run.workers.subList(0, 5)) {
                  run.cluster.pauseNode(worker, PERMANENT);
                  run.loop.sleepFor(Duration.ofMillis(100).toNanos());
                }
              });

          assertThat(run.measureWorstLag(Duration.ofSeconds(10)))
              .isLessThan(Duration.ofMillis(3500));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  @Test
  void keepsLagLowWhileWorkerIsLostEveryFiveSeconds() {
    runSeeds(
        run -> {
          for (int index = 0; index < 12; index++) {
            String worker = run.workers.get(index % run.workers.size());
            run.loop.scheduleAction(
                Duration.ofSeconds(5L * index).toNanos(),
                () -> run.cluster.pauseNode(worker, Duration.ofSeconds(4)));
          }

          assertThat(run.measureWorstLag(Duration.ofSeconds(65))).isLessThan(Duration.ofSeconds(4));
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

  @ParameterizedTest
  @EnumSource
  void evictsSlowWorkerUntilItIsFastAgain(Slowness kind) {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          Duration duration = Duration.ofSeconds(70);
          scheduleFault(run, () -> run.cluster.slowDownNode("worker2", kind, duration));
          assertThat(run.measureWorstLag(Duration.ofSeconds(30)))
              .isLessThan(Duration.ofSeconds(12));
          assertThat(run.measureWorstLag(Duration.ofSeconds(40)))
              .isLessThan(INTERVAL.multipliedBy(2));
          assertThat(run.countTasks("worker2")).isZero();
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
          assertThat(run.loop.waitUntil(() -> run.countTasks("worker2") > 0, duration)).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"PROCESSOR", "DISK"})
  void evictsNobodyIfAllWorkersAreSlow(Slowness kind) {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          Duration duration = Duration.ofSeconds(40);
          run.workers.forEach(worker -> run.cluster.slowDownNode(worker, kind, duration));
          assertThat(run.measureWorstLag(duration)).isGreaterThan(Duration.ofSeconds(3));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata", "objects", "source", "sink"})
  void keepsAttemptWhileServerIsFrozen(String server) {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          Duration duration = Duration.ofSeconds(8);
          scheduleFault(run, () -> run.cluster.getService(server).freezeServer(duration.toNanos()));
          assertThat(run.measureWorstLag(Duration.ofSeconds(25)))
              .isLessThan(duration.plus(INTERVAL.multipliedBy(2)));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch);
        });
  }

  /** The worker answers for longer than it is silent, but never for long. */
  @Test
  void keepsTasksOffWorkerThatIsSilentRepeatedly() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          for (int count = 0; count < 6; count++) {
            run.cluster.pauseNode("worker1", Duration.ofSeconds(2));
            run.loop.sleepFor(Duration.ofSeconds(5).toNanos());
            if (count == 2) run.cluster.crashNode("worker3", PERMANENT.toNanos());
          }
          assertThat(run.getJobStatus().epoch()).isLessThanOrEqualTo(epoch + 3);
          assertThat(run.countTasks("worker1")).isZero();
        });
  }

  @Test
  void givesJoiningWorkerNoTasksUntilItsLinksAreUp() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          run.cluster.crashNode("worker1", Duration.ofSeconds(1).toNanos());
          run.waitForOutputAfterEpoch(epoch);
          run.cluster.cutRoute("worker0", "worker1", Duration.ofSeconds(40).toNanos());
          assertThat(run.measureWorstLag(Duration.ofSeconds(70)))
              .isLessThan(INTERVAL.multipliedBy(2));
          assertThat(run.countTasks("worker1")).isOne();
        });
  }

  @Test
  void keepsLagLowThroughRollingRestart() {
    runSeeds(
        run -> {
          List<String> nodes = new ArrayList<>(run.workers);
          nodes.addAll(List.of("coordinator0", "coordinator1", "coordinator2"));
          for (int index = 0; index < nodes.size(); index++) {
            String node = nodes.get(index);
            run.loop.scheduleAction(
                Duration.ofSeconds(2 + 5L * index).toNanos(),
                () -> run.cluster.crashNode(node, Duration.ofSeconds(2).toNanos()));
          }
          assertThat(run.measureWorstLag(Duration.ofSeconds(50))).isLessThan(Duration.ofSeconds(5));
          assertThat(run.workers).allMatch(worker -> run.countTasks(worker) == 1);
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
