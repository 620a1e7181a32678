package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Sink;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.LogEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure that recurs, or a step that never ends, does not hold a job up without end. */
final class JobProgressTest {
  private final CopyingCluster run = new CopyingCluster(2);

  @Test
  void haltsAtThrowingRecordAlthoughEachAttemptSavesItsTables() {
    run.hasTable = true;
    run.recordObserver =
        _ -> {
          run.sleepFor(Duration.ofMillis(500));
          throw new IllegalStateException("Invalid number");
        };
    run.runScript(
        () -> {
          run.addNumbers(1, Duration.ofMillis(1));
          run.submitJob(2);

          JobStatus halted = run.waitForStatus(status -> status.state() == JobState.HALTED);
          assertThat(halted.epoch()).isEqualTo(3);
          assertThat(halted.message()).contains("partition=0 offset=0");
        });
  }

  @Test
  void haltsAtThrowingRecordAlthoughAnotherPartitionAdvances() {
    run.recordObserver = JobProgressTest::rejectNegativeNumber;
    verifyHaltAtDelayedPartition(ReadStatus.CAUGHT_UP);
  }

  @ParameterizedTest
  @CsvSource({"FETCHING", "CAUGHT_UP"})
  void haltsAtThrowingCallbackAlthoughAnotherPartitionAdvances(ReadStatus delayStatus) {
    run.callbackObserver = JobProgressTest::rejectNegativeNumber;
    verifyHaltAtDelayedPartition(delayStatus);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void continuesAfterTransientCallbackFailuresBesideIdlePartition(boolean hasEventTime) {
    Set<Long> failingKeys = new HashSet<>(List.of(100L, 250L, 400L, 550L, 700L));
    run.hasEventTime = hasEventTime;
    run.callbackObserver =
        key -> {
          if (failingKeys.remove(key)) throw new IllegalStateException("Service unavailable");
        };
    run.runScript(
        () -> {
          run.addNumbers(1, Duration.ofMillis(1));
          run.input.addPartition(
              CountingCluster.listEntries(1, 800), Duration.ofSeconds(80).toNanos(), 799);
          run.submitJob(1);

          run.waitForRows(800);
          assertThat(run.getStatus().epoch()).isEqualTo(6);
        });
  }

  /** The idle partition never reports its end, so no checkpoint passes a failure. */
  @Test
  void continuesAfterTransientCallbackFailuresOfDifferentKeys() {
    Set<Long> failingKeys = new HashSet<>(List.of(20L, 50L, 80L, 110L, 140L));
    run.callbackObserver =
        key -> {
          if (failingKeys.remove(key)) throw new IllegalStateException("Service unavailable");
        };
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, open) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) open.call(),
                    "readRecords",
                    (arguments, read) ->
                        arguments[0].equals(1) ? ReadStatus.FETCHING : read.call()));
    run.runScript(
        () -> {
          run.addNumbers(200, Duration.ofSeconds(40));
          run.input.addPartition(List.of(), 1, 1);
          run.submitJob(1);

          run.waitForRows(200);
          assertThat(run.getStatus().epoch()).isEqualTo(6);
        });
  }

  @ParameterizedTest
  @CsvSource({"getPosition, 1", "getPosition, 3000", "findOutage, 1", "findOutage, 100"})
  void haltsAtThrowingReaderMethod(String methodName, int recordCount) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, open) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) open.call(),
                    methodName,
                    (_, _) -> {
                      throw new IllegalStateException("The reader is defective");
                    }));
    run.runScript(
        () -> {
          run.addNumbers(recordCount, Duration.ofMillis(100L * recordCount));
          run.submitJob(1);

          assertThat(run.waitForStatus(status -> status.state() == JobState.HALTED).message())
              .contains("The reader is defective");
        });
  }

  private static void rejectNegativeNumber(long number) {
    if (number < 0) throw new IllegalStateException("Invalid number");
  }

  /** The reader returns {@code delayStatus} for 3 s, and then the partition's negative number. */
  private void verifyHaltAtDelayedPartition(ReadStatus delayStatus) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, open) -> {
              long firstFetchNanos = run.loop.getNanos() + Duration.ofSeconds(3).toNanos();
              return CopyingCluster.interceptMethod(
                  SourceReader.class,
                  (SourceReader<?>) open.call(),
                  "readRecords",
                  (arguments, read) ->
                      arguments[0].equals(1) && run.loop.getNanos() < firstFetchNanos
                          ? delayStatus
                          : read.call());
            });
    run.runScript(
        () -> {
          run.addNumbers(3000, Duration.ofMinutes(5));
          run.input.addPartition(List.of(new LogEntry.Valid<>(-1L)), 1, 1);
          run.submitJob(1);

          assertThat(run.waitForStatus(status -> status.state() == JobState.HALTED).epoch())
              .isEqualTo(3);
        });
  }

  @Test
  void excludesWorkerWhoseLinkBreaksBetweenCheckpoints() {
    run.runScript(
        () -> {
          run.addNumbers(300, Duration.ofSeconds(30));
          run.submitJob(2);
          for (int count = 0; count < 6; count++) {
            run.sleepFor(Duration.ofSeconds(5));
            run.cluster.resetConnections("worker0", "worker1");
          }

          run.waitForRows(300);
          assertThat(run.getStatus().epoch()).isEqualTo(3);
        });
  }

  @Test
  void namesAndReplacesWorkerWhoseRestoreHangs() {
    hangCalls("openReader", "worker1");
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.input.addPartition(List.of(), 1, 1);
          run.submitJob(2);
          run.sleepFor(Duration.ofMinutes(9));
          assertThat(run.getStatus().message()).contains("worker worker1");

          run.waitForRows(10);
        });
  }

  @Test
  void passesHangingPreparationToAnotherWorker() {
    hangCalls("discoverPartitions", "worker0");
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          assertThat(
                  run.client.sendRequest(
                      control ->
                          control
                              .submitJob(CopyingCluster.createSubmission(1, Map.of()))
                              .thenApply(_ -> true),
                      Duration.ofMinutes(3)))
              .isPresent();

          run.waitForRows(10);
        });
  }

  @ParameterizedTest
  @CsvSource({"0", "60"})
  void acceptsSubmissionAlthoughFirstWorkerIsCutOff(int failureDelaySeconds) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, original) -> {
              if (!run.loop.getCurrentProcess().getNodeName().equals("worker0"))
                return original.call();
              run.sleepFor(Duration.ofSeconds(failureDelaySeconds));
              throw new IOException("Connection reset");
            });
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.sleepFor(Duration.ofSeconds(10));
          assertThat(
                  run.client.sendRequest(
                      control ->
                          control
                              .submitJob(CopyingCluster.createSubmission(1, Map.of()))
                              .handle((_, failure) -> failure == null),
                      Duration.ofSeconds(12)))
              .contains(true);

          run.waitForRows(10);
        });
  }

  @Test
  void beginsEpochAboveTheOneThatHasOpenedTheOutput() {
    run.sink =
        CopyingCluster.interceptMethod(
            Sink.class,
            run.sink,
            "openSession",
            (arguments, original) -> {
              if (((SessionContext) arguments[0]).getEpoch() < 500)
                throw new FencedException("Epoch 500 has opened the output");
              return original.call();
            });
    run.runScript(
        () -> {
          run.addNumbers(100, Duration.ofSeconds(10));
          run.submitJob(2);

          run.waitForRows(100);
        });
  }

  @ParameterizedTest
  @CsvSource({"objects, false", "metadata, false", "source, true"})
  void waitsThroughOutageForAllWithoutRecovery(String serverName, boolean isRestoring) {
    run.runScript(
        () -> {
          run.addNumbers(300, Duration.ofSeconds(30));
          run.submitJob(2);
          run.sleepFor(Duration.ofSeconds(5));
          for (String node : List.of("coordinator0", "coordinator1", "worker0", "worker1"))
            run.cluster.getService(serverName).startOutage(node, Duration.ofMinutes(12).toNanos());
          if (isRestoring) run.cluster.resetConnections("worker0", "worker1");
          run.sleepFor(Duration.ofMinutes(11));
          assertThat(run.getStatus().state())
              .isEqualTo(isRestoring ? JobState.RESTORING : JobState.RUNNING);

          run.waitForRows(300);
          assertThat(run.getStatus().epoch()).isEqualTo(isRestoring ? 2 : 1);
        });
  }

  @Test
  void replacesWorkerWhoseRestoreFailsAlthoughProbesPass() {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, original) -> {
              if (run.loop.getCurrentProcess().getNodeName().equals("worker1"))
                throw new IOException("The reply was lost");
              return original.call();
            });
    run.runScript(
        () -> {
          run.addNumbers(10, Duration.ofMillis(1));
          run.input.addPartition(List.of(), 1, 1);
          run.submitJob(2);
          run.sleepFor(Duration.ofMinutes(9));
          assertThat(run.getStatus().message()).contains("The reply was lost", "worker worker1");

          run.waitForRows(10);
        });
  }

  private void hangCalls(String methodName, String workerName) {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            methodName,
            (_, original) -> {
              if (run.loop.getCurrentProcess().getNodeName().equals(workerName))
                run.sleepFor(Duration.ofHours(1));
              return original.call();
            });
  }
}
