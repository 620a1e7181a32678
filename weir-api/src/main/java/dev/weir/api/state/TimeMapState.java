package dev.weir.api.state;

import org.jspecify.annotations.Nullable;

/**
 * One map from event time to value for each key: history that is written about once and rarely
 * read. Entries of all keys are stored together by time, so use times that keys share, such as
 * window ends. When an expired entry disappears depends on timing; compare its time with the
 * record's watermark or expiry limit before reading it.
 */
public interface TimeMapState<V> {
  @Nullable V getValue(long time);

  void putValue(long time, V value);

  /** Removes the entry of {@code time}, if there is one. It reads nothing. */
  void removeValue(long time);

  /** Announces a read of {@code time}; see {@link dev.weir.api.KeyedFunction#prefetchState}. */
  void prefetchValue(long time);

  /**
   * Returns whether all entries up to {@code time} are gone, which ends a search back through time.
   * That may be later than the retention requires.
   */
  default boolean hasExpired(long time) {
    return false;
  }

  /** Returns a time before which no key has an entry. It reads nothing. */
  default long getMinTime() {
    return Long.MIN_VALUE;
  }
}
