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
  void reportsNothingAfterItsEpochWasReplaced() {
    List<Map<Integer, Long>> reports = new CopyOnWriteArrayList<>();
    SourceNode<Long> node =
        new SourceNode<>(
            "input",
            new ListenedSource(reports::add),
            EventTime.fromClock(Long::longValue, Duration.ZERO),
            /* isTable= */ false);
    AtomicBoolean isReplaced = new AtomicBoolean();
    try (ThreadScheduler scheduler = new ThreadScheduler(1)) {
      OffsetReporter reporter =
          new OffsetReporter(
              List.of(node),
              scheduler,
              () -> {
                if (isReplaced.get()) throw new FencedException("Epoch 1 was replaced");
              });
      reporter.recordPublication(new CommitRecord(1, Map.of("0", 100L), List.of(0), "job", 1));
      isReplaced.set(true);
      reporter.recordPublication(new CommitRecord(2, Map.of("0", 110L), List.of(0), "job", 1));

      assertThat(reports).containsExactly(Map.of(0, 100L));
      assertThat(reporter.findFailure()).isEmpty();
    }
  }
}
