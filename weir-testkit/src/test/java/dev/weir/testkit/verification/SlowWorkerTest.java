package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobDefinition;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.testkit.simulation.SimulatedSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Workers whose host takes two thirds of their time. All durations are virtual. */
final class SlowWorkerTest {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PERIOD = Duration.ofMillis(150);
  private static final Duration STARVING_PAUSE = Duration.ofMillis(660);
  private static final Duration STARVING_PERIOD = Duration.ofMillis(700);
  private static final Duration LONG_FAULT = Duration.ofMinutes(6);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  private static final Duration INPUT_TIME = Duration.ofSeconds(45);
  private static final Duration RECORD_TIME = Duration.ofMillis(10);
  private static final int TASKS_PER_WORKER = 3;

  /** Records for each task and second. A task can process 100, and one on a slow worker 33. */
  private static final int HIGH_RATE = 70;

  private static final int MEDIUM_RATE = 18;
  private static final int LOW_RATE = 5;

  @Test
  void movesTasksByOnePlannedSwitchUntilWorkerIsFastAgain() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          throttleWorker(run, "worker2", LONG_FAULT);
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(listSlowWorkers(run)).containsExactly("worker2");
          assertThat(getWorker(run, "worker2").taskCount()).isZero();

          run.waitForRows(countRecords(4, HIGH_RATE));
          run.sleepFor(LONG_FAULT.minusMinutes(1));
          assertThat(getWorker(run, "worker2").taskCount()).isZero();
          assertThat(run.getStatus().recoveries())
              .singleElement()
              .matches(RecoveryStatus::isPlanned)
              .extracting(RecoveryStatus::cause)
              .isEqualTo("Worker worker2 gets too little processor time");

          run.sleepFor(Duration.ofMinutes(6));
          assertThat(listSlowWorkers(run)).isEmpty();
          assertThat(getWorker(run, "worker2").taskCount()).isPositive();
          assertThat(run.getStatus().recoveries()).hasSize(2).allMatch(RecoveryStatus::isPlanned);
        });
  }

  @Test
  void movesNothingWhileJobKeepsUp() {
    runJob(
        4,
        LOW_RATE,
        run -> {
          throttleWorker(run, "worker2", LONG_FAULT);
          assertNoSwitch(run);
        });
  }

  @Test
  void movesNothingForShortSlowdownsInOverload() {
    runJob(
        4,
        2 * HIGH_RATE,
        run -> {
          for (int count = 0; count < 6; count++) {
            throttleWorker(run, "worker2", Duration.ofSeconds(3));
            run.sleepFor(Duration.ofSeconds(5));
          }
          assertNoSwitch(run);
        });
  }

  @Test
  void movesNothingIfAllWorkersAreSlow() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          for (int index = 0; index < 4; index++) throttleWorker(run, "worker" + index, LONG_FAULT);
          assertNoSwitch(run);
        });
  }

  @Test
  void marksOnlyOneOfFewWorkers() {
    runJob(
        6,
        HIGH_RATE,
        run -> {
          throttleWorker(run, "worker1", LONG_FAULT);
          throttleWorker(run, "worker2", LONG_FAULT);
          run.sleepFor(Duration.ofSeconds(100));
          assertThat(listSlowWorkers(run)).hasSize(1);
          assertThat(run.getStatus().recoveries()).hasSize(1);
        });
  }

  @Test
  void movesSeveralWorkersInOneSwitchAndLaterOneWithinSeconds() {
    runJob(
        24,
        HIGH_RATE,
        run -> {
          throttleWorker(run, "worker1", LONG_FAULT);
          throttleWorker(run, "worker2", LONG_FAULT);
          run.waitForStatus(status -> !status.recoveries().isEmpty());
          assertThat(listSlowWorkers(run)).containsExactly("worker1", "worker2");

          throttleWorker(run, "worker9", LONG_FAULT);
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(getWorker(run, "worker9").taskCount()).isZero();
          assertThat(run.getStatus().recoveries()).hasSize(2).allMatch(RecoveryStatus::isPlanned);
        });
  }

  /** The slow worker is busy and acknowledges last, but keeps up. */
  @Test
  void movesNothingWhileJobWaitsForSlowSink() {
    runJob(
        4,
        MEDIUM_RATE,
        run -> {
          run.cluster.getService("sink").setLatency(Duration.ofMillis(700));
          throttleWorker(run, "worker2", LONG_FAULT);
          assertNoSwitch(run);
        });
  }

  /** The task of the hot key limits the job, so it would gain nothing. */
  @Test
  void movesNothingWhileJobWaitsForHotKeyOnAnotherWorker() {
    CopyingCluster run = new CopyingCluster(4);
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", run.source)
                .partitionByKey(number -> number % 4 == 0 ? number : -1, Codecs.LONG, Codecs.LONG)
                .applyFunction("wait", _ -> createDelayingFunction(run))
                .writeAppends("rows", CopyingCluster.Row.class);
    run.runScript(
        () -> {
          run.addNumbers(200 * (int) INPUT_TIME.toSeconds(), INPUT_TIME);
          run.submitJob(4 * TASKS_PER_WORKER);
          String message =
              run.waitForStatus(status -> status.message().contains("is saturated")).message();
          throttleWorker(run, message.contains("worker2") ? "worker1" : "worker2", LONG_FAULT);
          assertNoSwitch(run);
        });
  }

  private static KeyedFunction<Long, Long, CopyingCluster.Row> createDelayingFunction(
      CopyingCluster run) {
    return (_, _) -> run.sleepFor(RECORD_TIME);
  }

  /** The probes would take 3 s, after the lag has become high. */
  @Test
  void excludesWorkerThatHardlyRunsWithinThreeSeconds() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          throttleWorker(run, "worker2", LONG_FAULT, STARVING_PAUSE, STARVING_PERIOD);
          run.sleepFor(Duration.ofSeconds(3));
          assertThat(getWorker(run, "worker2").taskCount()).isZero();

          run.waitForRows(countRecords(4, HIGH_RATE));
          assertThat(run.getStatus().recoveries())
              .singleElement()
              .extracting(RecoveryStatus::cause, STRING)
              .startsWith("Worker worker2 is slow: its host has paused it");
        });
  }

  @Test
  void excludesWorkerThatHardlyRunsFromEachJob() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          run.sinksByDirectory.put(
              "/second", run.cluster.addSink(new SimulatedSink.Settings(1, false, 1)));
          JobSubmission second =
              new JobSubmission(
                  "second",
                  new JobDefinition("second", null, Map.of(), "/second", Map.of()),
                  new JobSettings(4 * TASKS_PER_WORKER, 1000, 1, Map.of()),
                  false,
                  null);
          run.sendRequest(control -> control.submitJob(second));
          run.sleepFor(Duration.ofSeconds(5));
          assertThat(getWorker(run, "worker2").taskCount()).isEqualTo(2 * TASKS_PER_WORKER);

          throttleWorker(run, "worker2", LONG_FAULT, STARVING_PAUSE, STARVING_PERIOD);
          run.sleepFor(Duration.ofSeconds(3));
          assertThat(getWorker(run, "worker2").taskCount()).isZero();
        });
  }

  /** The worker fails the probes that lead to a restart too, but still completes checkpoints. */
  @Test
  void movesTasksByPlannedSwitchFromWorkerThatRunsForOneSixthOfTime() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          throttleWorker(run, "worker2", LONG_FAULT, Duration.ofMillis(125), PERIOD);
          run.sleepFor(OBSERVATION_TIME);
          assertThat(run.getStatus().recoveries())
              .singleElement()
              .matches(RecoveryStatus::isPlanned);
        });
  }

  @Test
  void excludesNoWorkerForTwoPausesInSuccession() {
    runJob(
        4,
        HIGH_RATE,
        run -> {
          for (int count = 0; count < 6; count++) {
            throttleWorker(
                run,
                "worker2",
                Duration.ofSeconds(1),
                Duration.ofMillis(900),
                Duration.ofMillis(940));
            run.sleepFor(Duration.ofMillis(6100));
          }
          assertNoSwitch(run);
        });
  }

  /** No few workers cause the waits, so a move would gain nothing. */
  @Test
  void movesNothingIfAllHostsWithholdVaryingShares() {
    runJob(
        24,
        HIGH_RATE,
        run -> {
          SplittableRandom random = new SplittableRandom(1);
          Duration duration = Duration.ofSeconds(10);
          for (int count = 0; count < 4; count++) {
            for (int index = 0; index < 24; index++)
              throttleWorker(
                  run,
                  "worker" + index,
                  duration,
                  PERIOD.multipliedBy(random.nextInt(5, 61)).dividedBy(100),
                  PERIOD);
            run.sleepFor(duration);
          }
          assertThat(run.getStatus().recoveries()).isEmpty();
        });
  }

  private static void assertNoSwitch(CopyingCluster run) {
    run.sleepFor(OBSERVATION_TIME);
    assertThat(listSlowWorkers(run)).isEmpty();
    assertThat(run.getStatus().recoveries()).isEmpty();
  }

  private static void runJob(int workerCount, int rate, Consumer<CopyingCluster> script) {
    CopyingCluster run = new CopyingCluster(workerCount);
    run.recordObserver = _ -> run.sleepFor(RECORD_TIME);
    run.runScript(
        () -> {
          run.addNumbers(countRecords(workerCount, rate), INPUT_TIME);
          run.submitJob(TASKS_PER_WORKER * workerCount);
          run.waitForStatus(status -> status.publishedCheckpoint() > 0);
          script.accept(run);
        });
  }

  private static int countRecords(int workerCount, int rate) {
    return workerCount * TASKS_PER_WORKER * rate * (int) INPUT_TIME.toSeconds();
  }

  private static void throttleWorker(CopyingCluster run, String name, Duration duration) {
    throttleWorker(run, name, duration, PAUSE, PERIOD);
  }

  private static void throttleWorker(
      CopyingCluster run, String name, Duration duration, Duration pause, Duration period) {
    for (long nanos = 0; nanos < duration.toNanos(); nanos += period.toNanos())
      run.loop.scheduleAction(nanos, () -> run.cluster.pauseNode(name, pause));
  }

  private static List<String> listSlowWorkers(CopyingCluster run) {
    return run.client.findStatus().orElseThrow().workers().stream()
        .filter(WorkerStatus::isSlow)
        .map(WorkerStatus::name)
        .toList();
  }

  private static WorkerStatus getWorker(CopyingCluster run, String name) {
    return run.client.findStatus().orElseThrow().workers().stream()
        .filter(worker -> worker.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
