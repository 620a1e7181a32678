package dev.weir.api.internal.change;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.internal.OperatorSettings;
import dev.weir.api.state.KeyEncoding;
import dev.weir.api.state.MapState;
import dev.weir.api.state.OrderedState;
import dev.weir.api.state.StateRegistry;
import java.util.Objects;
import java.util.function.Function;

/**
 * A minimum or maximum. Any input may become the next one, so a group has all distinct ones in
 * order. Their counts are in a hash map, whose accesses cost a fraction of those of the sorted one.
 */
public record ExtremeAggregate<V, T>(
    String name, Function<? super V, ? extends T> getter, Class<T> type, boolean isMaximum)
    implements RetractableAggregate<V, T, T> {
  @Override
  public Codec<T> inputCodec() {
    return Codecs.forClass(type);
  }

  @Override
  public Accumulator<T, T> createAccumulator(StateRegistry registry) {
    OperatorSettings.declareSetting(
        registry, "aggregate " + name, isMaximum ? "maximum" : "minimum");
    MapState<T, Long> counts = registry.declareMapState("counts:" + name, type, Long.class);
    OrderedState<T, Boolean> inputs =
        registry.declareOrderedState(
            "inputs:" + name, KeyEncoding.forClass(type), ChangeCodecs.PRESENCE_CODEC);
    return new Accumulator<>() {
      @Override
      public void addInput(T input) {
        Long count = counts.getValue(input);
        counts.putValue(input, count == null ? 1 : count + 1);
        if (count == null) inputs.putValue(input, true);
      }

      @Override
      public void removeInput(T input) {
        long count = Objects.requireNonNull(counts.getValue(input));
        if (count > 1) {
          counts.putValue(input, count - 1);
        } else {
          counts.removeValue(input);
          inputs.removeValue(input);
        }
      }

      @Override
      public T getResult(Object groupKey) {
        return Objects.requireNonNull(isMaximum ? inputs.getLastEntry() : inputs.getFirstEntry())
            .key();
      }

      @Override
      public void clearState() {} // Both maps are empty.
    };
  }
}
