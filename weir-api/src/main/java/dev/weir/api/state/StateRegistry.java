package dev.weir.api.state;

import dev.weir.api.codec.Codec;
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
   * watermark}.
   */
  <V> TimeMapState<V> declareTimeMapState(String name, Codec<V> codec, Duration retention);
}
