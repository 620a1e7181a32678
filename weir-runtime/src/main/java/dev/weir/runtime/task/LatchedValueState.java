package dev.weir.runtime.task;

import dev.weir.api.internal.ClassCopies;
import dev.weir.api.state.EncodedValue;
import dev.weir.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/**
 * Records the exceptions of a value state. It is a template of {@link ClassCopies}, with one copy
 * for each class of {@code state}, and has no lambda, so that the JIT still inlines that class into
 * the function.
 */
final class LatchedValueState<V> implements ValueState<V> {
  private final ValueState<V> state;
  private final FailureLatch latch;

  LatchedValueState(ValueState<V> state, FailureLatch latch) {
    this.state = state;
    this.latch = latch;
  }

  @Override
  public @Nullable V getValue() {
    latch.checkNoFailure();
    try {
      return state.getValue();
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public V getValueOrDefault(V defaultValue) {
    latch.checkNoFailure();
    try {
      return state.getValueOrDefault(defaultValue);
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public void setValue(V value) {
    latch.checkNoFailure();
    try {
      state.setValue(value);
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public void clearValue() {
    latch.checkNoFailure();
    try {
      state.clearValue();
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }

  @Override
  public @Nullable EncodedValue editInPlace() {
    latch.checkNoFailure();
    try {
      return state.editInPlace();
    } catch (Throwable thrown) {
      latch.recordFailure(thrown);
      throw thrown;
    }
  }
}
