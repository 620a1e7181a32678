package dev.weir.runtime.publish;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import dev.weir.runtime.platform.ThreadScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class OffsetReporterTest {
  private record ListenedSource(OffsetListener listener) implements Source<Long> {
    @Override
    public Optional<OffsetListener> findOffsetListener() {
      return Optional.of(listener);
    }

    @Override
    public String describeLocation() {
      return "the test input";
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
      return savedPositions;
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      throw new UnsupportedOperationException();
    }
  }

  /** The commit of finished input is reported at once. */
  @Test
  void reportsNothingAfterItsEpochWasReplaced() throws Exception {
    List<Map<Integer, Long>> reports = new CopyOnWriteArrayList<>();
    SourceNode<Long> node = createNode("input", reports::add);
    AtomicBoolean isReplaced = new AtomicBoolean();
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      OffsetReporter reporter =
          new OffsetReporter(
              List.of(node),
              /* firstCheckpoint= */ 1,
              scheduler,
              () -> {
                if (isReplaced.get()) throw new FencedException("Epoch 1 was replaced");
              },
              _ -> true,
              /* isFirstSink= */ true);
      reporter.recordPublication(
          new CommitRecord(1, Map.of("0", 100L), List.of(0), "job", 1), true);
      isReplaced.set(true);
      reporter.recordPublication(
          new CommitRecord(2, Map.of("0", 110L), List.of(0), "job", 1), true);

      assertThat(reports).containsExactly(Map.of(0, 100L));
      assertThat(reporter.findFailure()).isEmpty();
    }
  }

  @Test
  void omitsTheOffsetsOfAnUnreadSourceInTheCheckpointOfAnEarlierAttempt() throws Exception {
    List<Map<Integer, Long>> reports = new CopyOnWriteArrayList<>();
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      OffsetReporter reporter =
          new OffsetReporter(
              List.of(createNode("input", _ -> {}), createNode("added", reports::add)),
              /* firstCheckpoint= */ 3,
              scheduler,
              () -> {},
              _ -> true,
              /* isFirstSink= */ true);
      reporter.recordPublication(createCommit(1, 500, 500), true);
      reporter.recordPublication(createCommit(2, 500, 501), true);
      reporter.recordPublication(createCommit(3, 7, 7), true);

      assertThat(reports).containsExactly(Map.of(0, 501L), Map.of(0, 7L));
    }
  }

  @Test
  void reportsOnlyWhatTheOtherSinksHave() throws Exception {
    for (boolean isFirstSink : List.of(false, true)) {
      List<Map<Integer, Long>> reports = new CopyOnWriteArrayList<>();
      AtomicInteger checkCount = new AtomicInteger();
      try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
        new OffsetReporter(
                List.of(createNode("input", reports::add)),
                /* firstCheckpoint= */ 1,
                scheduler,
                () -> {},
                _ -> checkCount.incrementAndGet() > 2,
                isFirstSink)
            .recordPublication(createCommit(1, 0, 0), true);
        assertThat(reports).hasSize(isFirstSink ? 1 : 0);
        assertThat(checkCount).hasValue(isFirstSink ? 3 : 1);
      }
    }
  }

  /** The first source is finished, and the offsets are those of the source "added". */
  private static CommitRecord createCommit(long checkpoint, long startOffset, long offset) {
    return new CommitRecord(
        checkpoint,
        Map.of("0", 1L, "added/0", offset),
        Map.of("added/0", startOffset),
        List.of(0),
        "job",
        null,
        1);
  }

  private static SourceNode<Long> createNode(String name, OffsetListener listener) {
    return new SourceNode<>(
        name,
        new ListenedSource(listener),
        EventTime.fromClock(Long::longValue, Duration.ZERO),
        /* isTable= */ false);
  }
}
