package dev.weir.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Summation;
import dev.weir.api.graph.SummationNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupingOperatorTest {
  private static final class KeySummation implements Summation<Long> {
    @Override
    public long getKey(Long key) {
      return key;
    }

    @Override
    public long getTime(Long key) {
      return 0;
    }

    @Override
    public long getValue(Long key) {
      return 1;
    }

    @Override
    public Long createRecord(long key, long time, long value) {
      return key;
    }
  }

  @Test
  void forgetsWatermarkAtFlushOfTableThatHasJustOverflowed() {
    RecordPosition position = new RecordPosition();
    List<Long> watermarks = new ArrayList<>();
    SummationOperator<Long> operator =
        new SummationOperator<>(
            new SummationNode<>("sum", List.of(), new KeySummation()),
            position,
            _ -> watermarks.add(position.watermark),
            new BufferBudget(1 << 20));
    position.moveTo(0, 0, 100);
    for (long index = 1; index < GroupingOperator.RUN_LENGTH; index++)
      operator.processRecord(index % 16);
    operator.processRecord(16L);
    assertThat(watermarks).hasSize(17).containsOnly(100L);
    operator.flushGroups();

    position.moveTo(0, 1, 200);
    operator.processRecord(0L);
    operator.flushGroups();

    assertThat(watermarks).hasSize(18).endsWith(200L);
  }
}
