package dev.weir.api.state;

import dev.weir.api.AggregateFunction;

/** One accumulator for each key. Records are added in the order of the calls. */
public final class AggregatingState<T, A> {
  private final ValueState<A> state;
  private final AggregateFunction<? super T, A> function;

  AggregatingState(ValueState<A> state, AggregateFunction<? super T, A> function) {
    this.state = state;
    this.function = function;
  }

  /** Adds {@code record} and returns the new accumulator. */
  public A addRecord(T record) {
    A accumulator = function.addRecord(getAccumulator(), record);
    state.setValue(accumulator);
    return accumulator;
  }

  /** Returns the accumulator, which is that of no records before the first {@link #addRecord}. */
  public A getAccumulator() {
    A accumulator = state.getValue();
    return accumulator == null ? function.createAccumulator() : accumulator;
  }

  public void clearAccumulator() {
    state.clearValue();
  }
}
