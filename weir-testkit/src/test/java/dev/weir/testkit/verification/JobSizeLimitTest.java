package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.JobState;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import dev.weir.testkit.simulation.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is too large for a frame or for the job's record is refused, or halts only its job. */
final class JobSizeLimitTest {
  private final CopyingCluster run = new CopyingCluster(1);

  @Test
  void refusesInputWhosePositionsExceedTheLimit() {
    String details = "x".repeat(1 << 20);
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "discoverPartitions",
            (_, _) ->
                IntStream.range(0, 41)
                    .mapToObj(index -> new PartitionPosition(index, 0, false, details))
                    .toList());
    run.runScript(
        () ->
            assertThatThrownBy(() -> run.submitJob(1))
                .isInstanceOf(RequestException.class)
                .hasMessageContaining("41 files or partitions"));
  }

  @Test
  void haltsJobWhoseAcknowledgementCannotBeSent() {
    run.source =
        CopyingCluster.interceptMethod(
            Source.class,
            run.source,
            "openReader",
            (_, original) ->
                CopyingCluster.interceptMethod(
                    SourceReader.class,
                    (SourceReader<?>) original.call(),
                    "getPosition",
                    (_, _) -> new PartitionPosition(0, 0, false, "x".repeat(65 << 20))));
    run.runScript(
        () -> {
          run.addNumbers(1, Duration.ofMillis(1));
          run.submitJob(1);

          assertThat(run.waitForStatus(status -> status.state() == JobState.HALTED).message())
              .contains("Acknowledged message");
          assertThat(run.client.findStatus().orElseThrow().lostProcesses()).isEmpty();
        });
  }

  @Test
  void keepsPositionAndNextStepOfLongHaltMessage() {
    run.runScript(
        () -> {
          run.input.addPartition(
              List.of(new LogEntry.Valid<>(0L), new LogEntry.Invalid<>("\0".repeat(200_000))),
              1,
              1);
          run.submitJob(1);

          String message = run.waitForStatus(status -> status.state() == JobState.HALTED).message();
          assertThat(message.length()).isLessThan(2100);
          assertThat(message).contains("partition=0 offset=1").endsWith("getInvalidRecords().");
          run.waitForRows(1);
        });
  }

  @Test
  void refusesStopWhoseSavepointWouldFillTheRecord() {
    Map<String, Boolean> decisions = new TreeMap<>();
    for (int index = 0; index < 46_600; index++)
      decisions.put("0:" + (1_000_000_000 + index), false);
    JobSubmission submission = CopyingCluster.createSubmission(1, decisions);
    run.runScript(
        () -> {
          run.addNumbers(1, Duration.ofMillis(1));
          assertThatThrownBy(
                  () -> {
                    for (int cycle = 0; cycle < 30; cycle++) {
                      run.sendRequest(control -> control.submitJob(submission));
                      run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
                    }
                  })
              .isInstanceOf(RequestException.class)
              .hasMessageContaining("Delete savepoints");

          assertThat(run.getStatus().savepoints()).hasSizeGreaterThan(2);
          for (long savepoint : run.getStatus().savepoints())
            run.sendRequest(control -> control.deleteSavepoint(CopyingCluster.JOB_NAME, savepoint));
          run.sendRequest(control -> control.submitJob(submission));
          run.sendRequest(control -> control.stopJob(CopyingCluster.JOB_NAME));
        });
  }
}
