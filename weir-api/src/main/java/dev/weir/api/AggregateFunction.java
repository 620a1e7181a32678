package dev.weir.api;

import dev.weir.api.codec.Codec;

/**
 * Folds records of type {@code T} into an accumulator of type {@code A}, which is never null. See
 * {@link Aggregates} for common ones. One instance may serve several threads.
 *
 * <p>A window accumulates any subsets of its records in any order and merges them, so the result
 * must not depend on that order. A method may change and return its first argument.
 */
public interface AggregateFunction<T, A> {
  /** Returns the accumulator of no records; a new object each time, unless it is immutable. */
  A createAccumulator();

  /** Returns {@code accumulator} with {@code record} added. It must not change {@code record}. */
  A addRecord(A accumulator, T record);

  /** Returns the accumulator of the records of both. It must be associative and commutative. */
  A mergeAccumulators(A first, A second);

  Codec<A> getAccumulatorCodec();
}
