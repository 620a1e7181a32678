package dev.weir.api.graph;

import dev.weir.api.codec.Codec;
import java.util.function.Function;

/** How records are assigned to keys and encoded for a shuffle. */
public record Partitioning<K, T>(
    Function<? super T, ? extends K> keySelector, Codec<K> keyCodec, Codec<T> recordCodec) {}
