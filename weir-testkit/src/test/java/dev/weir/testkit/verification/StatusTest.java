package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobHaltedException;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EndOffset;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.ClusterControl;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.runtime.control.JobSettings;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.control.JobStatus.RecoveryStatus;
import dev.weir.runtime.control.JobSubmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag, rate, history and counters of the status agree with what happened. */
final class StatusTest {
  private static final Duration DOWNTIME = Duration.ofSeconds(45);

  private final CopyingCluster run = new CopyingCluster(2);
  private Supplier<EndOffset> endSupplier =
      () -> new EndOffset(0, run.input.getReadableEndOffset(0), 0);

  @Test
  void resumedLeaderNeverAnswersAsLeader() {
    runJob(
        () -> {
          ClusterControl replaced = run.getLeader();
          run.cluster.pauseNode(run.getLeaderName(), Duration.ofSeconds(8));
          List<CompletableFuture<ClusterStatus>> answers = new ArrayList<>();
          for (int index = 0; index < 1000; index++) {
            answers.add(replaced.getStatus());
            run.sleepFor(Duration.ofMillis(10));
          }
          run.sleepFor(Duration.ofSeconds(3));
          assertThat(answers.stream().filter(answer -> answer.resultNow().isLeader()).count())
              .isZero();
        });
  }

  @Test
  void reportsSteadyRateOfInputThatArrivesInBursts() {
    runJob(
        () -> {
          run.sleepFor(Duration.ofSeconds(10));
          for (int index = 0; index < 20; index++) {
            run.sleepFor(Duration.ofMillis(500));
            assertThat(run.getStatus().stages().getFirst().recordsPerSecond())
                .isBetween(90.0, 110.0);
          }
        });
  }

  @Test
  void datesRecoveryFromLossOfAllCoordinators() {
    runJob(
        () -> {
          long killMillis = getClusterStatus().epochMillis();
          run.cluster.restartNode("coordinator0", DOWNTIME);
          run.cluster.restartNode("coordinator1", DOWNTIME);
          run.sleepFor(Duration.ofSeconds(80));
          RecoveryStatus recovery = run.getStatus().recoveries().getLast();
          assertThat(recovery.durationMillis()).isBetween(45_000L, 60_000L);
          assertThat(recovery.epochMillis()).isBetween(killMillis - 1000, killMillis + 1000);
          assertThat(recovery.isPlanned()).isFalse();
        });
  }

  @Test
  void listsNoLossAfterHandover() {
    runJob(
        () -> {
          var _ = run.cluster.shutDownNode(run.getLeaderName(), DOWNTIME);
          run.sleepFor(Duration.ofSeconds(30));
          assertPlannedHistory();
        });
  }

  @Test
  void listsNoLossAfterShutdownsOfStandby() {
    runJob(
        () -> {
          String standby = getClusterStatus().coordinators().getLast().name();
          // The steps cover each phase of the standby's and the leader's ticks.
          for (int index = 0; index < 25; index++) {
            var _ = run.cluster.shutDownNode(standby, Duration.ofSeconds(1));
            run.sleepFor(Duration.ofMillis(4000 + 10 * index));
          }
          assertThat(getClusterStatus().lostProcesses()).isEmpty();
        });
  }

  @Test
  void listsNoLossAfterShutdownOfAllProcesses() {
    runJob(
        () -> {
          String leader = run.getLeaderName();
          var _ =
              run.cluster.shutDownNode(
                  getClusterStatus().coordinators().getLast().name(), DOWNTIME);
          var _ = run.cluster.shutDownNode(leader, Duration.ofHours(1));
          run.sleepFor(Duration.ofSeconds(5));
          var _ = run.cluster.shutDownNode("worker0", DOWNTIME);
          var _ = run.cluster.shutDownNode("worker1", Duration.ofHours(1));
          run.sleepFor(Duration.ofSeconds(90));
          assertPlannedHistory();
        });
  }

  @Test
  void newLeaderCountsNoEarlierStaleWrite() {
    runJob(
        () -> {
          for (int index = 0; index < 3; index++) {
            run.cluster.cutRoute("worker0", "worker1", Duration.ofSeconds(3).toNanos());
            run.cluster.cutRoute("worker1", "worker0", Duration.ofSeconds(3).toNanos());
            run.sleepFor(Duration.ofSeconds(1));
            run.cluster.resetConnections("worker0", run.getLeaderName());
            run.sleepFor(Duration.ofSeconds(25));
          }
          assertThat(getClusterStatus().staleWriteCounts().get("frame")).isPositive();
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
          run.cluster.restartNode(run.getLeaderName(), DOWNTIME);
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(getClusterStatus().staleWriteCounts().get("frame")).isZero();
        });
  }

  @Test
  void countsLagFromLastObservedEnd() {
    reportEndOffsets();
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(run.getStatus().lagMillis()).isLessThan(2000);

          // The reader finds out that its connection has been dead for 10 s.
          long observedNanos = run.loop.getNanos() - Duration.ofSeconds(10).toNanos();
          endSupplier =
              () -> new EndOffset(0, 10, (run.loop.getNanos() - observedNanos) / 1_000_000);
          run.sleepFor(Duration.ofSeconds(20));
          assertThat(run.getStatus().lagMillis()).isBetween(29_000L, 31_000L);

          endSupplier = () -> new EndOffset(0, EndOffset.UNKNOWN_OFFSET, 0);
          run.cluster.restartNode(run.getLeaderName(), DOWNTIME);
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(run.getStatus().lagMillis()).isBetween(58_000L, 62_000L);

          endSupplier = () -> new EndOffset(0, 10, 0);
          run.sleepFor(Duration.ofSeconds(2));
          assertThat(run.getStatus().lagMillis()).isLessThan(2000);
        });
  }

  /** Each simulated node has its own clock skew. */
  @ParameterizedTest
  @CsvSource({"0, 30000", "1, 60000"})
  void continuesLagOfWaitingJobUnderANewLeader(int missingWorkerCount, long expectedMillis) {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          JobSubmission submission = CopyingCluster.createSubmission(2, Map.of());
          JobSettings settings =
              new JobSettings(
                  2, 1000, getClusterStatus().workers().size() + missingWorkerCount, Map.of());
          run.sendRequest(
              control ->
                  control.submitJob(
                      new JobSubmission(
                          CopyingCluster.JOB_NAME,
                          submission.definition(),
                          settings,
                          false,
                          null)));
          run.sleepFor(Duration.ofSeconds(30));
          run.cluster.restartNode("worker0", Duration.ofHours(1));
          run.cluster.restartNode(run.getLeaderName(), Duration.ofHours(1));
          run.sleepFor(Duration.ofSeconds(30));

          assertThat(run.getStatus().lagMillis())
              .isBetween(expectedMillis - 1000, expectedMillis + 3000);
        });
  }

  @Test
  void countsLagBehindOpenTransactionThroughRecovery() {
    reportEndOffsets();
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(2);
          for (long expectedMillis : List.of(0L, 30_000L)) {
            run.sleepFor(Duration.ofSeconds(30));
            assertThat(run.getStatus().lagMillis())
                .isBetween(expectedMillis, expectedMillis + 2000);
            // In the second pass, it is a new reader that observes the transaction.
            long observedNanos = run.loop.getNanos();
            endSupplier =
                () -> new EndOffset(0, 10, (run.loop.getNanos() - observedNanos) / 1_000_000, true);
          }
          run.cluster.restartNode(run.getLeaderName(), DOWNTIME);
          run.sleepFor(Duration.ofSeconds(30));
          assertThat(run.getStatus().lagMillis()).isBetween(58_000L, 62_000L);
          assertThat(run.getStatus().message())
              .contains("open transaction", "partition 0")
              .doesNotContain("backlog");

          endSupplier = () -> new EndOffset(0, 10, 0);
          run.sleepFor(Duration.ofSeconds(2));
          assertThat(run.getStatus().lagMillis()).isLessThan(2000);
        });
  }

  @Test
  void namesBacklogBesideOpenTransaction() {
    reportEndOffsets();
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(30));
          endSupplier = () -> new EndOffset(0, 20, 10_000, true);
          run.sleepFor(Duration.ofSeconds(1));
          endSupplier = () -> new EndOffset(0, 30, 6_000, true);
          run.sleepFor(Duration.ofSeconds(30));

          assertThat(run.getStatus().message()).contains("backlog", "open transaction");
        });
  }

  @Test
  void keepsLagOfResumedJobUntilEndIsKnown() {
    reportEndOffsets();
    runJob(
        () -> {
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
          long checkpoint = run.getStatus().publishedCheckpoint();
          run.sleepFor(Duration.ofSeconds(30));
          endSupplier = () -> new EndOffset(0, EndOffset.UNKNOWN_OFFSET, 0);
          run.submitJob(2);
          JobStatus status = run.waitForStatus(job -> job.publishedCheckpoint() > checkpoint);
          assertThat(status.lagMillis()).isGreaterThanOrEqualTo(30_000);
          assertThat(status.isDegraded()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesSavedCheckpointsBeforeAHaltInAFunction(boolean isInCallback) {
    runJob(
        () -> {
          run.cluster.getService("sink").freezeServer(Duration.ofSeconds(6).toNanos());
          run.sleepFor(Duration.ofSeconds(3));
          assertThat(run.getStatus().publishedCheckpoint())
              .isLessThan(run.getStatus().latestCheckpoint());
          LongConsumer haltingObserver =
              _ -> {
                throw new JobHaltedException("Invalid tariff");
              };
          if (isInCallback) run.callbackObserver = haltingObserver;
          else run.recordObserver = haltingObserver;

          JobStatus halted = run.waitForStatus(job -> job.state() == JobState.HALTED);
          assertThat(halted.publishedCheckpoint()).isEqualTo(halted.latestCheckpoint());
        });
  }

  @Test
  void namesNextStepAfterRecurringFailure() {
    runJob(
        () -> {
          run.recordObserver =
              _ -> {
                throw new IllegalStateException("invalid number");
              };
          assertThat(run.waitForStatus(job -> !job.halts().isEmpty()).message())
              .contains("invalid number", "then resume the job");
        });
  }

  @Test
  void keepsStopsInHistoryAndNamesNextStep() {
    runJob(
        () -> {
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
          assertThat(run.getStatus().message()).contains("savepoint", "weir resume");
          run.submitJob(2);
          run.sendRequest(control -> control.cancelJob(CopyingCluster.JOB_NAME));
          run.sleepFor(Duration.ofSeconds(5));
          run.cluster.restartNode(run.getLeaderName(), DOWNTIME);
          run.sleepFor(Duration.ofSeconds(20));

          assertThat(run.getStatus().stops())
              .extracting(stop -> stop.cause().split(" ", 2)[0])
              .containsExactly("Stopped", "Cancelled");
          assertThat(run.getStatus().halts()).isEmpty();
        });
  }

  @Test
  void namesHotKey() {
    run.graph =
        pipeline ->
            pipeline
                .readSource("input", run.source)
                .partitionByKey(
                    number -> number % 10 == 0 ? "rare" + number : "frequent",
                    Codecs.STRING,
                    Codecs.LONG)
                .<Long>applyFunction("copy", _ -> (number, context) -> context.emitRecord(number))
                .mapRecords(CopyingCluster.Row::new)
                .writeAppends("rows", CopyingCluster.Row.class);
    run.runScript(
        () -> {
          run.addNumbers(2000, Duration.ofMinutes(5));
          run.submitJob(1);
          run.sleepFor(Duration.ofMinutes(4));

          assertThat(run.getStatus().stages().getLast().hotKey()).isEqualTo("frequent");
        });
  }

  @Test
  void reportsSilentInput() {
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(70));

          assertThat(run.getStatus().message()).startsWith("No input has arrived since");
          assertThat(run.getStatus().isDegraded()).isFalse();
        });
  }

  @Test
  void countsManyLostWorkersInOneSentence() {
    CopyingCluster large = new CopyingCluster(8);
    large.runScript(
        () -> {
          large.addNumbers(10, Duration.ofMillis(1));
          large.submitJob(8);
          large.sleepFor(Duration.ofSeconds(30));
          for (int index = 0; index < 5; index++)
            large.cluster.restartNode("worker" + index, Duration.ofHours(1));
          large.sleepFor(Duration.ofSeconds(30));

          assertThat(large.getStatus().recoveries().getLast().cause())
              .isEqualTo("5 workers were lost, among them worker0, worker1, worker2");
        });
  }

  private void assertPlannedHistory() {
    assertThat(getClusterStatus().lostProcesses()).isEmpty();
    assertThat(run.getStatus().recoveries()).isNotEmpty().allMatch(RecoveryStatus::isPlanned);
  }

  private ClusterStatus getClusterStatus() {
    return run.client.findStatus().orElseThrow();
  }

  private void reportEndOffsets() {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, original) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) original.call(),
                    "listEndOffsets",
                    (_, _) -> List.of(endSupplier.get())));
  }

  /** Runs {@code script} while the job reads 100 records/s, in bursts of 40. */
  private void runJob(Runnable script) {
    run.runScript(
        () -> {
          run.input.addPartition(
              CountingCluster.listEntries(0, 12_000), Duration.ofMinutes(2).toNanos(), 300);
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(5));
          script.run();
        });
  }
}
