package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;

/**
 * Emits a key's first record in event time, and drops those less than {@code retentionMillis} after
 * it. Which record is first is known only at its timer, so candidates wait in a buffer.
 */
public final class DeduplicationOperator<K, T> implements KeyedFunction<K, TaggedValue<T>, T> {
  private final TimedInput<T> input;
  private final long retentionMillis;
  private final RecordBuffer<T> candidates;

  /** The highest time that the last emitted record suppresses. */
  private final ValueState<Long> suppressedTimeState;

  public DeduplicationOperator(StateRegistry registry, TimedInput<T> input, long retentionMillis) {
    this.input = input;
    this.retentionMillis = retentionMillis;
    candidates = new RecordBuffer<>(registry, "records", "deduplicate", input.codec());
    suppressedTimeState = registry.declareValueState("suppressed-time", Codecs.LONG);
  }

  @Override
  public void processRecord(TaggedValue<T> record, KeyedContext<K, T> context) {
    long time = input.timeSelector().applyAsLong(record.value());
    if (input.divertIfLate(record.value(), time, context)) return;
    if (time <= suppressedTimeState.getValueOrDefault(Long.MIN_VALUE)) return;
    candidates.addOrdered(time, record, context);
    context.registerTimer(time + 1);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, T> context) {
    long time = timestamp - 1;
    T first = candidates.findFirstThrough(time);
    if (first == null) {
      if (suppressedTimeState.getValueOrDefault(Long.MAX_VALUE) <= time)
        suppressedTimeState.clearValue();
      return;
    }
    long suppressedTime = time + retentionMillis - 1;
    candidates.removeThrough(suppressedTime);
    suppressedTimeState.setValue(suppressedTime);
    context.registerTimer(EventTimes.computeCleanupTime(time, retentionMillis));
    context.emitRecord(first);
  }
}
