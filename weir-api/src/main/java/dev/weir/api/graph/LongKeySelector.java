package dev.weir.api.graph;

import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Selects a key that {@link dev.weir.api.codec.Codecs#LONG} encodes, which the runtime can read
 * without boxing.
 */
public record LongKeySelector<T>(ToLongFunction<? super T> selector) implements Function<T, Long> {
  @Override
  public Long apply(T record) {
    return selector.applyAsLong(record);
  }
}
