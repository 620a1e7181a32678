package dev.weir.api.internal.operator;

import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;

/**
 * Stores, for one value of one key, a bit for each filter that a record with that value has passed.
 * It emits an increment of a count when the count's bit is first set.
 */
public final class DistinctValueOperator<K, V, A>
    implements KeyedFunction<
        KeyAndValue<K, V>,
        Pane<KeyAndValue<K, V>, Long>,
        Pane<K, CountingAggregate.Accumulator<A>>> {
  private final GroupEnd<K> end;
  private final CountingAggregate<?, A> aggregate;
  private final int firstCountIndex;
  private final ValueState<Long> maskState;

  public DistinctValueOperator(
      StateRegistry registry,
      GroupEnd<K> end,
      CountingAggregate<?, A> aggregate,
      int firstCountIndex) {
    this.end = end;
    this.aggregate = aggregate;
    this.firstCountIndex = firstCountIndex;
    maskState = registry.declareValueState("filters", Codecs.LONG);
  }

  @Override
  public void processRecord(
      Pane<KeyAndValue<K, V>, Long> pane,
      KeyedContext<KeyAndValue<K, V>, Pane<K, CountingAggregate.Accumulator<A>>> context) {
    long storedMask = maskState.getValueOrDefault(0L);
    long addedMask = pane.getAccumulator() & ~storedMask;
    if (addedMask == 0) return;
    maskState.setValue(storedMask | addedMask);
    K key = context.getKey().key();
    if (storedMask == 0) end.registerTimer(key, context);
    context.emitRecord(
        Pane.createUntimed(key, aggregate.createIncrement(firstCountIndex, addedMask)));
  }

  @Override
  public void processTimer(
      long timestamp,
      KeyedContext<KeyAndValue<K, V>, Pane<K, CountingAggregate.Accumulator<A>>> context) {
    end.checkTimer(context.getKey().key(), timestamp);
    maskState.clearValue();
  }
}
