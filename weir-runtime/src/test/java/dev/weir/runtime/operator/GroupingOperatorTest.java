package dev.weir.runtime.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Summation;
import dev.weir.api.graph.SummationNode;
import dev.weir.runtime.exchange.RecordPosition;
import dev.weir.runtime.spill.BufferBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupingOperatorTest {
  private final RecordPosition position = new RecordPosition();
  private long nowNanos;
  private long emittedCount;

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
    List<Long> watermarks = new ArrayList<>();
    SummationOperator<Long> operator = createOperator(_ -> watermarks.add(position.watermark));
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

  @Test
  void holdsNoMoreDistinctGroupsThanSlowConsumerProcessesInOneSecond() {
    SummationOperator<Long> operator = createTimedOperator(Duration.ofMillis(1));

    for (long key = 1; key <= 300_000; key++) {
      operator.processRecord(key);
      assertThat(key - emittedCount).isLessThan(1000);
    }
  }

  @Test
  void lowersLimitWhileInputIsIdle() {
    SummationOperator<Long> operator = createTimedOperator(Duration.ZERO);
    for (long key = 0; key < 300_000; key++) operator.processRecord(key);
    operator.flushGroups();
    nowNanos += Duration.ofHours(1).toNanos();

    for (long key = 300_000; key < 301_000; key++) operator.processRecord(key);

    assertThat(emittedCount).isGreaterThan(300_300);
  }

  /** The consumer needs 20 s for one record of each key. */
  @Test
  void mergesRecurringGroupsBeyondLimit() {
    SummationOperator<Long> operator = createTimedOperator(Duration.ofMillis(1));

    for (long index = 0; index < 2_000_000; index++) operator.processRecord(index % 20_000);

    assertThat(emittedCount).isLessThan(3 * 20_000);
  }

  private SummationOperator<Long> createTimedOperator(Duration callTime) {
    return createOperator(
        _ -> {
          emittedCount++;
          nowNanos += callTime.toNanos();
        });
  }

  private SummationOperator<Long> createOperator(Operator<Object> consumer) {
    return new SummationOperator<>(
        new SummationNode<>("sum", List.of(), new KeySummation()),
        position,
        consumer,
        new BufferBudget(64 << 20),
        new NewGroupLimit(() -> nowNanos, Duration.ofMillis(250)));
  }
}
