package dev.weir.testkit.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.control.JobStatus;
import dev.weir.testkit.simulation.LogEntry;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The input that the first checkpoints of a recovery cover. A save and a publication each take
 * about 0.7 s, and the backlog is over 5 s. All durations are virtual.
 */
final class ReplayTargetTest {
  private static final int PARTITION_COUNT = 3;
  private static final int RECORDS_PER_SECOND = 20;
  private static final Duration INPUT_TIME = Duration.ofSeconds(40);

  /** Event time passes ten times as fast as the input arrives. */
  private static final long CLOCK_STEP_MILLIS = 10 * 1000 / RECORDS_PER_SECOND;

  private final CopyingCluster run = new CopyingCluster(PARTITION_COUNT);
  private boolean isFirstPartitionStalled;

  @Test
  void coversLongerStepFirstAndThenTwiceAsMuch() {
    runRecovery(
        false,
        () -> {
          List<JobStatus.CheckpointStatus> checkpoints = awaitTwoCheckpoints();
          double rowsPerSecond = PARTITION_COUNT * RECORDS_PER_SECOND;
          assertThat(checkpoints.get(0).rowCount() / rowsPerSecond).isBetween(0.9, 1.4);
          assertThat(checkpoints.get(1).rowCount() / rowsPerSecond).isBetween(1.8, 2.8);
        });
  }

  /** The pace would allow 1 s of event time, which is two records. */
  @Test
  void readsTargetWhileAnotherPartitionHoldsThePace() {
    runRecovery(
        true,
        () ->
            assertThat(awaitTwoCheckpoints().getFirst().rowCount())
                .isGreaterThan((PARTITION_COUNT - 1) * RECORDS_PER_SECOND * 9 / 10));
  }

  private void runRecovery(boolean stallsFirstPartition, Runnable check) {
    run.hasEventTime = true;
    run.source = wrapSource();
    run.runScript(
        () -> {
          int recordCount = (int) INPUT_TIME.toSeconds() * RECORDS_PER_SECOND;
          for (int partition = 0; partition < PARTITION_COUNT; partition++)
            run.input.addPartition(
                LongStream.range(0, recordCount)
                    .<LogEntry<Long>>mapToObj(
                        index -> new LogEntry.Valid<>(index * CLOCK_STEP_MILLIS))
                    .toList(),
                INPUT_TIME.toNanos(),
                recordCount);
          run.submitJob(PARTITION_COUNT);
          run.cluster.getService("objects").setLatency(Duration.ofMillis(350));
          run.cluster.getService("sink").setLatency(Duration.ofMillis(30));
          run.cluster.getService("source").setLatency(Duration.ofMillis(100));
          run.sleepFor(Duration.ofSeconds(12));
          run.cluster.getService("metadata").freezeServer(Duration.ofMillis(2500).toNanos());
          run.cluster.pauseNode("worker1", Duration.ofDays(1));
          run.sleepFor(Duration.ofSeconds(2));
          isFirstPartitionStalled = stallsFirstPartition;
          check.run();
        });
  }

  /** Returns the first two that are saved in the next epoch. */
  private List<JobStatus.CheckpointStatus> awaitTwoCheckpoints() {
    long epoch = run.getStatus().epoch();
    long checkpoint =
        run.waitForStatus(status -> status.epoch() > epoch).checkpoints().getLast().checkpoint();
    return listCheckpointsAfter(
        run.waitForStatus(status -> listCheckpointsAfter(status, checkpoint).size() >= 2),
        checkpoint);
  }

  private static List<JobStatus.CheckpointStatus> listCheckpointsAfter(
      JobStatus status, long checkpoint) {
    return status.checkpoints().stream().filter(each -> each.checkpoint() > checkpoint).toList();
  }

  @SuppressWarnings("unchecked")
  private Source<Long> wrapSource() {
    return CopyingCluster.interceptMethod(
        Source.class,
        run.input,
        "openReader",
        (arguments, original) ->
            wrapReader(
                (SourceReader<Long>) original.call(), (List<PartitionPosition>) arguments[0]));
  }

  private SourceReader<Long> wrapReader(
      SourceReader<Long> reader, List<PartitionPosition> positions) {
    SourceReader<Long> withEnds =
        CopyingCluster.interceptMethod(
            SourceReader.class,
            reader,
            "listEndOffsets",
            (_, _) ->
                positions.stream()
                    .map(PartitionPosition::partition)
                    .map(index -> new EndOffset(index, run.input.getReadableEndOffset(index), 0))
                    .toList());
    return CopyingCluster.interceptMethod(
        SourceReader.class,
        withEnds,
        "readRecords",
        (arguments, original) ->
            isFirstPartitionStalled && arguments[0].equals(0)
                ? ReadStatus.FETCHING
                : original.call());
  }
}
