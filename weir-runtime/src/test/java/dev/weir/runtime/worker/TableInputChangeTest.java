package dev.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.api.source.SourceReader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableInputChangeTest {
  @Test
  void advisesNewNameOnlyForTable() {
    assertThatThrownBy(() -> StartPositions.listPartitions(createNode(true), List.of()))
        .hasMessageContaining("has changed; give the table prices a new name")
        .hasMessageNotContaining("new job");
    assertThatThrownBy(() -> StartPositions.listPartitions(createNode(false), List.of()))
        .hasMessageEndingWith("start a new job");
  }

  private static SourceNode<Long> createNode(boolean isTable) {
    return new SourceNode<>(
        "prices",
        new ChangedSource(),
        EventTime.fromClock(Long::longValue, Duration.ZERO),
        isTable);
  }

  private record ChangedSource() implements Source<Long> {
    @Override
    public String describeLocation() {
      return "the input";
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public List<PartitionPosition> discoverPartitions(List<PartitionPosition> savedPositions) {
      throw new JobHaltedException("The input has changed; start a new job");
    }

    @Override
    public SourceReader<Long> openReader(List<PartitionPosition> positions, Runnable dataListener) {
      throw new UnsupportedOperationException();
    }
  }
}
