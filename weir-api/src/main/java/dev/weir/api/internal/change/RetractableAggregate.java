package dev.weir.api.internal.change;

import dev.weir.api.GroupAggregate;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.StateRegistry;
import java.util.function.Function;

/** An aggregate of one input, of type {@code T}, of each row. An input can be removed again. */
public interface RetractableAggregate<V, T, R> extends GroupAggregate<R> {
  /** The state of the current group. */
  interface Accumulator<T, R> {
    void addInput(T input);

    /** Removes an input that was added before. */
    void removeInput(T input);

    /** The group has at least one input. */
    R getResult(Object groupKey);

    /** Follows the removal of the last input. */
    void clearState();
  }

  String name();

  Function<? super V, ? extends T> getter();

  Codec<T> inputCodec();

  Accumulator<T, R> createAccumulator(StateRegistry registry);
}
