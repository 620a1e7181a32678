package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.state.StateRegistry;

/** Emits each record from the timer that follows its time, so that it has that as its watermark. */
public final class SortOperator<K, T> implements KeyedFunction<K, TaggedValue<T>, T> {
  private final TimedInput<T> input;
  private final RecordBuffer<T> buffer;

  public SortOperator(StateRegistry registry, TimedInput<T> input) {
    this.input = input;
    buffer = new RecordBuffer<>(registry, "records", "sort", input.codec());
  }

  @Override
  public void processRecord(TaggedValue<T> record, KeyedContext<K, T> context) {
    long time = input.timeSelector().applyAsLong(record.value());
    if (input.divertIfLate(record.value(), time, context)) return;
    buffer.addOrdered(time, record, context);
    context.registerTimer(time + 1);
  }

  @Override
  public void processTimer(long timestamp, KeyedContext<K, T> context) {
    long time = timestamp - 1;
    buffer.forEachEntry(time, time, (_, record) -> context.emitRecord(record.value()));
    buffer.removeThrough(time);
  }
}
