package dev.weir.api.graph;

import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** How records are assigned to keys and encoded for a shuffle. */
public record Partitioning<K, T>(
    Function<? super T, ? extends K> keySelector, Codec<K> keyCodec, Codec<T> recordCodec) {
  public Partitioning {
    Codecs.checkKeyCodec(keyCodec);
  }

  /** Returns the unboxed form of {@code keySelector}, if it has one. */
  @SuppressWarnings(
      "unchecked") // A LongKeySelector accepts the same records as the function that it is.
  public Optional<ToLongFunction<? super T>> findLongKeySelector() {
    return keySelector instanceof LongKeySelector<?> unboxed
        ? Optional.of(((LongKeySelector<T>) unboxed).selector())
        : Optional.empty();
  }
}
