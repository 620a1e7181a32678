package dev.weir.api.internal.change;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import java.util.function.Function;

/** A minimum or maximum. Any input may become the next one, so a group counts each distinct one. */
public record ExtremeAggregate<V, T>(
    String name, Function<? super V, ? extends T> getter, Class<T> type, boolean isMaximum)
    implements RetractableAggregate<V, T, T> {
  @Override
  public Codec<T> inputCodec() {
    return Codecs.forClass(type);
  }

  @Override
  public Accumulator<T, T> createAccumulator(StateRegistry registry) {
    OrderedState<T, Long> counts = registry.createOrderedState("counts:" + name, type, Long.class);
    return new Accumulator<>() {
      @Override
      public void addInput(T input) {
        counts.putValue(input, Objects.requireNonNullElse(counts.getValue(input), 0L) + 1);
      }

      @Override
      public void removeInput(T input) {
        long count = Objects.requireNonNull(counts.getValue(input));
        if (count == 1) counts.removeValue(input);
        else counts.putValue(input, count - 1);
      }

      @Override
      public T getResult(Object groupKey) {
        return Objects.requireNonNull(isMaximum ? counts.getLastEntry() : counts.getFirstEntry())
            .key();
      }

      @Override
      public void clearState() {} // The map is empty.
    };
  }
}
