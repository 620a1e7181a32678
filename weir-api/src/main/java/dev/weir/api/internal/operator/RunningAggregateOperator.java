package dev.weir.api.internal.operator;

import dev.weir.api.AggregateFunction;
import dev.weir.api.KeyedContext;
import dev.weir.api.internal.Pane;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.function.BiFunction;

/** Merges partial accumulators into one for each key. */
public final class RunningAggregateOperator<K, A, R> extends UpsertOperator<K, Pane<K, A>, R> {
  private final AggregateFunction<?, A> aggregate;
  private final BiFunction<? super K, ? super A, ? extends R> function;
  private final ValueState<A> accumulatorState;

  public RunningAggregateOperator(
      StateRegistry registry,
      GroupEnd<K> end,
      AggregateFunction<?, A> aggregate,
      BiFunction<? super K, ? super A, ? extends R> function) {
    super(end);
    this.aggregate = aggregate;
    this.function = function;
    accumulatorState =
        registry.declareValueState("accumulator", end.wrapCodec(aggregate.getAccumulatorCodec()));
  }

  @Override
  public void processRecord(Pane<K, A> pane, KeyedContext<K, R> context) {
    A stored = accumulatorState.getValue();
    A added = pane.getAccumulator();
    accumulatorState.setValue(stored == null ? added : aggregate.mergeAccumulators(stored, added));
    recordChange(stored == null, context);
  }

  @Override
  void emitRows(KeyedContext<K, R> context) {
    A accumulator = accumulatorState.getValue();
    if (accumulator != null) context.emitRecord(function.apply(context.getKey(), accumulator));
  }

  @Override
  void clearState() {
    accumulatorState.clearValue();
  }
}
