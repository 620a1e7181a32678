package dev.weir.api;

/**
 * Adds up a number by key and time before a shuffle. It does what a {@link Combiner} could, in a
 * table of primitives that keeps no record. The engine may add any subset of a group, and emits a
 * sum before it would overflow. A sum has the lowest watermark of its parts: decide lateness before
 * summing.
 */
public interface Summation<T> {
  long getKey(T record);

  /** Returns the second part of the group, such as the end of a window, or a constant. */
  long getTime(T record);

  long getValue(T record);

  /** Returns the record that stands for some records of one group. */
  T createRecord(long key, long time, long sum);
}
