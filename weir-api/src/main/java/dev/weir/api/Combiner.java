package dev.weir.api;

/**
 * Merges records of one group before a shuffle, so that a hot key costs its task little. The engine
 * may merge any subset of a group in any order, so the merge must be associative and commutative. A
 * merged record has the lowest watermark of its parts: decide lateness before combining.
 */
public interface Combiner<T> {
  /** Returns a hash that is equal for records of one group. */
  long hashGroup(T record);

  boolean isSameGroup(T first, T second);

  /**
   * Returns the merged record. It may be {@code accumulated}, changed in place, if the combiner is
   * the stream's only consumer.
   */
  T mergeRecords(T accumulated, T record);

  /** Returns whether {@code accumulated} is to be emitted instead of merged with another record. */
  default boolean isFull(T accumulated) {
    return false;
  }
}
