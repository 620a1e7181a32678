package dev.weir.testkit.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.platform.ProtocolStep;
import dev.weir.runtime.protocol.MessageCodec;
import dev.weir.runtime.protocol.Report;
import dev.weir.testkit.simulation.ClusterSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No worker has a disk cache, so a task that takes over no rows reads the snapshot store. */
final class WarmSwitchTest {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration DOWNTIME = Duration.ofSeconds(3);
  private static final int PARALLELISM = 8;

  @Test
  void keepsRowsOfTasksThatStay() {
    runSeeds(
        run -> {
          List<Report.Restored> reports = recordRestores(run);

          rescaleJob(run, PARALLELISM);

          assertThat(reports).hasSize(4).allMatch(report -> report.timings().readCount() == 0);
        });
  }

  @Test
  void keepsSinkSessionWhilePrimaryStays() {
    runSeeds(
        run -> {
          List<ProtocolStep> steps = new ArrayList<>();
          run.cluster.addObserver(steps::add);
          String primary = run.job.getProtocolChecker().getPrimaryName();

          rescaleJob(run, PARALLELISM + 2);
          drainWorker(
              run,
              run.workers.stream().filter(name -> !name.equals(primary)).findFirst().orElseThrow());
          assertThat(steps).doesNotContain(ProtocolStep.SESSION_OPENING);

          drainWorker(run, primary);
          assertThat(steps).containsOnlyOnce(ProtocolStep.SESSION_OPENING);
        });
  }

  @Test
  void loadsMovedTasksWhileTheirOwnerRuns() {
    runSeeds(
        run -> {
          List<ProtocolStep> steps = new ArrayList<>();
          run.cluster.addObserver(steps::add);

          drainWorker(run, "worker1");

          assertThat(steps)
              .containsSubsequence(
                  ProtocolStep.WARMED_UP,
                  ProtocolStep.WARMED_UP,
                  ProtocolStep.SWITCH_DECIDED,
                  ProtocolStep.CHECKPOINT_SAVED,
                  ProtocolStep.ATTEMPT_RETIRED);
        });
  }

  @Test
  void publishesLastCheckpointWhileNextAttemptRuns() {
    runSeeds(
        run -> {
          long epoch = run.getJobStatus().epoch();
          List<ProtocolStep> steps = new ArrayList<>();
          run.cluster.addObserver(
              step -> {
                if (step == ProtocolStep.ATTEMPT_RETIRED)
                  run.cluster.getService("sink").freezeServer(DOWNTIME.toNanos());
                if (step == ProtocolStep.ATTEMPT_RETIRED || !steps.isEmpty()) steps.add(step);
              });
          long savedCount = run.job.getProtocolChecker().getSavedCommits().size();

          rescaleJob(run, PARALLELISM + 2);

          assertThat(steps.indexOf(ProtocolStep.CHECKPOINT_SAVED))
              .isBetween(0, steps.indexOf(ProtocolStep.TRANSACTION_COMMITTED));
          assertThat(run.job.getSink().getPublications())
              .map(publication -> publication.commit().epoch())
              .as("each checkpoint is published by its own epoch")
              .endsWith(
                  run.job.getProtocolChecker().getSavedCommits().stream()
                      .limit(run.job.getSink().getPublications().size())
                      .skip(savedCount)
                      .map(commit -> commit.epoch())
                      .toArray(Long[]::new));
          assertThat(run.getJobStatus().epoch()).isEqualTo(epoch + 1);
        });
  }

  /** The worker has settled 10 s after its return. The lag has then been high for about 4 s. */
  @Test
  void postponesRebalanceUntilHighLagProvesNotToFall() {
    runSeeds(
        run -> {
          run.waitUntil("the exit", run.cluster.shutDownNode("worker3", DOWNTIME)::isDone);
          AtomicBoolean isRequested = observeWarmUpRequest(run);
          run.loop.sleepFor(DOWNTIME.plusSeconds(4).toNanos());
          run.cluster.getService("sink").freezeServer(Duration.ofSeconds(40).toNanos());

          run.loop.sleepFor(Duration.ofSeconds(10).toNanos());
          assertThat(isRequested).isFalse();

          run.loop.sleepFor(Duration.ofSeconds(15).toNanos());
          assertThat(isRequested).isTrue();
        });
  }

  @Test
  void switchesAlthoughWarmUpHangs() {
    runSeeds(
        run -> {
          returnWorkerWithHangingWarmUp(run);
          run.cluster.addObserver(
              step -> {
                if (step == ProtocolStep.SWITCH_DECIDED) endReadDelay(run);
              });

          assertThat(run.measureWorstLag(Duration.ofSeconds(20))).isLessThan(Duration.ofSeconds(3));
          assertThat(run.countTasks("worker3")).isEqualTo(2);
          assertThat(run.getJobStatus().recoveries()).allMatch(JobStatus.RecoveryStatus::isPlanned);
        });
  }

  @Test
  void recoversWithoutWaitingForWarmUp() {
    runSeeds(
        run -> {
          returnWorkerWithHangingWarmUp(run);
          endReadDelay(run);
          run.cluster.crashNode("worker2", Duration.ofMinutes(1).toNanos());

          assertThat(run.measureWorstLag(Duration.ofSeconds(8))).isLessThan(Duration.ofSeconds(3));
          assertThat(run.countTasks("worker3")).isPositive();
        });
  }

  /**
   * The seed selects the kind of fault, and whether the job is rescaled too. The fault hits the
   * first process that takes the step in it.
   */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GARBAGE_LISTED")
  void keepsOutputExactThroughFaultAtStep(ProtocolStep faultStep) {
    runSeeds(
        run -> {
          AtomicBoolean isArmed = new AtomicBoolean(faultStep == ProtocolStep.WARMED_UP);
          AtomicBoolean hasFault = new AtomicBoolean();
          run.cluster.addObserver(
              step -> {
                if (step == ProtocolStep.SWITCH_DECIDED) isArmed.set(true);
                if (isArmed.get() && step == faultStep && !hasFault.getAndSet(true))
                  injectFault(run);
              });
          // The primary changes, so a session opens.
          String primary = run.job.getProtocolChecker().getPrimaryName();
          var _ = run.cluster.shutDownNode(primary, DOWNTIME);
          if (run.loop.getRandom().nextBoolean())
            run.client.sendRequest(control -> control.rescaleJob("ledger", 10), REQUEST_TIMEOUT);

          run.waitUntil("the fault", hasFault::get);
          run.loop.sleepFor(Duration.ofSeconds(20).toNanos());
          run.waitForOutputOfAllWorkers();
          run.waitForOutputOfReadableInput();
          Scenario.checkLeaks(run.cluster, run.settings, List.of());
        });
  }

  private static void injectFault(ScriptedRun run) {
    String node = run.loop.getCurrentProcess().getNodeName();
    if (run.loop.getRandom().nextBoolean()) run.cluster.crashNode(node, DOWNTIME.toNanos());
    else run.cluster.pauseNode(node, DOWNTIME);
    run.loop.sleepFor(0);
  }

  /** Returns when the first reads of the warm-up have begun. */
  private static void returnWorkerWithHangingWarmUp(ScriptedRun run) {
    run.waitUntil("the exit", run.cluster.shutDownNode("worker3", DOWNTIME)::isDone);
    run.cluster.getService("objects").setReadDelay("worker3", Duration.ofMinutes(10));
    run.waitUntil("the warm-up", observeWarmUpRequest(run)::get);
    run.loop.sleepFor(Duration.ofSeconds(1).toNanos());
    assertThat(run.countTasks("worker3")).isZero();
  }

  private static AtomicBoolean observeWarmUpRequest(ScriptedRun run) {
    AtomicBoolean isRequested = new AtomicBoolean();
    run.cluster.addFrameObserver(
        (_, frame) -> {
          if (hasType(frame, "WarmUp")) isRequested.set(true);
        });
    return isRequested;
  }

  private static void endReadDelay(ScriptedRun run) {
    run.cluster.getService("objects").setReadDelay("worker3", Duration.ZERO);
  }

  static List<Report.Restored> recordRestores(ScriptedRun run) {
    List<Report.Restored> reports = new ArrayList<>();
    run.cluster.addFrameObserver(
        (_, frame) -> {
          if (hasType(frame, "Restored"))
            reports.add((Report.Restored) MessageCodec.REPORTS.decodeMessage(frame));
        });
    return reports;
  }

  private static boolean hasType(byte[] frame, String type) {
    byte[] header = (MessageCodec.VERSION_PREFIX + type + "\n").getBytes(UTF_8);
    return Arrays.equals(Arrays.copyOf(frame, header.length), header);
  }

  private static void rescaleJob(ScriptedRun run, int parallelism) {
    long epoch = run.getJobStatus().epoch();
    run.client.sendRequest(control -> control.rescaleJob("ledger", parallelism), REQUEST_TIMEOUT);
    run.waitForOutputAfterEpoch(epoch);
  }

  private static void drainWorker(ScriptedRun run, String name) {
    long epoch = run.getJobStatus().epoch();
    run.client.sendRequest(control -> control.drainWorker(name), REQUEST_TIMEOUT);
    run.waitForOutputAfterEpoch(epoch);
  }

  /** The job has saved state of all tasks when {@code script} starts. */
  private static void runSeeds(Consumer<ScriptedRun> script) {
    ScriptedRun.runSeeds(
        ScriptedRun.createSettings(
            new ClusterSettings(2, 4, 1, 16 << 20, 0, 64 << 20),
            PARALLELISM,
            /* minWorkerCount= */ 1,
            /* partitionCount= */ 3,
            Duration.ofSeconds(1),
            /* entryCount= */ 2000),
        run -> {
          run.loop.sleepFor(Duration.ofSeconds(10).toNanos());
          script.accept(run);
        });
  }
}
