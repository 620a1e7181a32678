package dev.weir.api.state;

import dev.weir.api.AggregateFunction;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.time.Duration;

/**
 * Declares the state of one keyed function, while the function is created. Names are unique within
 * it.
 */
public interface StateRegistry {
  <V> ValueState<V> declareValueState(String name, Codec<V> codec);

  <K, V> MapState<K, V> declareMapState(String name, Codec<K> keyCodec, Codec<V> valueCodec);

  /**
   * Declares a map whose entry for {@code time} expires when {@code time + retention <= job
   * watermark}. An upgrade that raises {@code retention} is refused, unless the sources have {@link
   * dev.weir.api.source.EventTime#withRetention}.
   */
  <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention);

  /** Declares a list. It also uses the name {@code name + ".size"}. */
  default <V> ListState<V> declareListState(String name, Codec<V> codec) {
    return new IndexedListState<>(this, name, codec);
  }

  default <T, A> AggregatingState<T, A> declareAggregatingState(
      String name, AggregateFunction<? super T, A> function) {
    return new AggregatingState<>(
        declareValueState(name, function.getAccumulatorCodec()), function);
  }

  /** Declares a value with the codec of {@link Codecs#forClass}. */
  default <V> ValueState<V> declareValueState(String name, Class<V> type) {
    return declareValueState(name, Codecs.forClass(type));
  }

  /** Declares a map with the codecs of {@link Codecs#forClass}. */
  default <K, V> MapState<K, V> declareMapState(String name, Class<K> keyType, Class<V> valueType) {
    return declareMapState(name, Codecs.forClass(keyType), Codecs.forClass(valueType));
  }

  /** Declares a list with the codec of {@link Codecs#forClass}. */
  default <V> ListState<V> declareListState(String name, Class<V> type) {
    return declareListState(name, Codecs.forClass(type));
  }
}
