package dev.weir.api.internal.change;

import dev.weir.api.AggregateFunction;
import dev.weir.api.KeyedContext;
import dev.weir.api.KeyedFunction;
import dev.weir.api.TableChange;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.ValueState;
import java.util.Objects;

/** Folds the records of each key, and emits the changed accumulators at each checkpoint. */
public final class RunningAggregateFunction<K, T, A>
    implements KeyedFunction<K, T, TableChange<K, A>> {
  private final AggregateFunction<? super T, A> function;
  private final ValueState<A> state;

  public RunningAggregateFunction(
      StateRegistry registry, ChangeCodecs<K, A> codecs, AggregateFunction<? super T, A> function) {
    this.function = function;
    state =
        registry.declareValueState(
            "accumulator", codecs.createStateCodec(function.getAccumulatorCodec()));
  }

  @Override
  public void processRecord(T record, KeyedContext<K, TableChange<K, A>> context) {
    state.setValue(
        function.addRecord(
            Objects.requireNonNullElseGet(state.getValue(), function::createAccumulator), record));
    context.requestCheckpointCallback();
  }

  @Override
  public void processCheckpoint(KeyedContext<K, TableChange<K, A>> context) {
    context.emitRecord(
        new TableChange<>(context.getKey(), Objects.requireNonNull(state.getValue())));
  }
}
