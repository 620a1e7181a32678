package dev.weir.api.internal.operator;

import dev.weir.api.codec.Codec;
import org.jspecify.annotations.Nullable;

/** What all joins share. {@code joiner} gets null only opposite an outer side. */
public record JoinDefinition<A, B, R>(
    Codec<A> leftCodec,
    Codec<B> rightCodec,
    boolean isLeftOuter,
    boolean isRightOuter,
    Joiner<A, B, R> joiner) {
  /** Builds the result of a pair, or of an unmatched record. */
  public interface Joiner<A, B, R> {
    R createResult(@Nullable A left, @Nullable B right);
  }
}
