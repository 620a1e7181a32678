package dev.weir.api.internal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.AggregateFunction;
import dev.weir.api.Aggregates;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.MapState;
import dev.weir.api.state.StateRegistry;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tests the schemas by which the engine accepts or refuses the saved state of a window. */
@SuppressWarnings("UnusedVariable") // The records are read by reflection.
class WindowUpgradeTest {
  private record Total(long sum) {}

  private record TotalV2(long sum, long count) {}

  private static final AggregateFunction<Total, Total> OLD_AGGREGATE =
      createAggregate(Total.class, new Total(0));
  private static final AggregateFunction<TotalV2, TotalV2> NEW_AGGREGATE =
      createAggregate(TotalV2.class, new TotalV2(0, 0));

  @Test
  void acceptsANewAccumulatorFieldButNoOtherWindows() {
    Windows[] allWindows = {
      new Windows.Sliding(10, 10),
      new Windows.Sliding(10, 5),
      new Windows.Sliding(20, 5),
      new Windows.Sliding(1000, 5),
      new Windows.Sessions(1),
      new Windows.Sessions(10)
    };
    for (Windows savedWindows : allWindows) {
      Declaration saved = new Declaration(savedWindows, OLD_AGGREGATE);
      for (Windows windows : allWindows) {
        assertThat(new Declaration(windows, NEW_AGGREGATE).canRead(saved))
            .as("%s after %s", windows, savedWindows)
            .isEqualTo(windows.equals(savedWindows));
      }
      assertThat(saved.canRead(new Declaration(savedWindows, NEW_AGGREGATE))).isFalse();
    }
  }

  private static <A> AggregateFunction<A, A> createAggregate(Class<A> type, A identity) {
    return Aggregates.reduceRecords(type, identity, record -> record, (first, _) -> first);
  }

  /** The states that a window operator declares. */
  private static final class Declaration implements StateRegistry {
    private final Map<String, String> keySchemasByName = new HashMap<>();
    private final Map<String, Codec<?>> valueCodecsByName = new HashMap<>();

    Declaration(Windows windows, AggregateFunction<?, ?> aggregate) {
      var _ =
          switch (windows) {
            case Windows.Sliding sliding ->
                new SlidingWindowOperator<>(this, sliding, aggregate, (_, _, _) -> "");
            case Windows.Sessions sessions ->
                new SessionWindowOperator<>(this, sessions, aggregate, (_, _, _) -> "");
          };
    }

    boolean canRead(Declaration saved) {
      return saved.valueCodecsByName.keySet().stream().allMatch(name -> canReadState(name, saved));
    }

    private boolean canReadState(String name, Declaration saved) {
      return saved.keySchemasByName.get(name).equals(keySchemasByName.get(name))
          && valueCodecsByName
              .get(name)
              .canReadSchema(saved.valueCodecsByName.get(name).getSchema());
    }

    @Override
    public <V> ValueState<V> declareValueState(String name, Codec<V> codec) {
      keySchemasByName.put(name, "");
      valueCodecsByName.put(name, codec);
      return null;
    }

    @Override
    public <K, V> MapState<K, V> declareMapState(String name, Codec<K> keyCodec, Codec<V> codec) {
      keySchemasByName.put(name, keyCodec.getSchema());
      valueCodecsByName.put(name, codec);
      return null;
    }

    @Override
    public <V> TimeMapState<V> declareTimeMapState(
        String name, Codec<V> codec, Duration retention) {
      throw new UnsupportedOperationException();
    }
  }
}
