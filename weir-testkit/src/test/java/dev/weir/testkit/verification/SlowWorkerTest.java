package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.ClusterStatus.WorkerStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Workers whose host takes two thirds of their time. All durations are virtual. */
final class SlowWorkerTest {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PERIOD = Duration.ofMillis(150);
  private static final Duration LONG_FAULT = Duration.ofMinutes(6);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(30);

  private static final Duration INPUT_TIME = Duration.ofSeconds(45);
  private static final Duration RECORD_TIME = Duration.ofMillis(10);
  private static final int TASKS_PER_WORKER = 3;

  /** Records for each task and second. A task can process 100, and one on a slow worker 33. */
  private static final int HIGH_RATE = 70;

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
    for (long nanos = 0; nanos < duration.toNanos(); nanos += PERIOD.toNanos())
      run.loop.scheduleAction(nanos, () -> run.cluster.pauseNode(name, PAUSE));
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
