package dev.weir.api.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One sorted map for each key, in the order of a {@link KeyEncoding}. A map may be larger than
 * memory. Each operation takes logarithmic time, plus that of the entries that it visits or
 * removes. An empty map stores nothing.
 *
 * <p>A range includes {@code fromKey} and excludes {@code toKey}. A null bound is no bound, and a
 * range whose {@code toKey} is not above its {@code fromKey} is empty.
 */
public interface OrderedState<K, V> {
  /** Starts the schema of the value state that has a map's root page. */
  String SCHEMA_PREFIX = "ordered<";

  /** Follows a map's name in the name of the map state that has its other pages. */
  String PAGES_SUFFIX = ".pages";

  /** A decoded copy of one entry. */
  record Entry<K, V>(K key, V value) {}

  /** Receives the entries of a scan. It may read the scanned map; a change of it halts the job. */
  @FunctionalInterface
  interface Visitor<K, V> {
    /** Returns true to continue the scan, and false to end it. */
    boolean visitEntry(K key, V value);
  }

  @Nullable V getValue(K key);

  void putValue(K key, V value);

  /**
   * Equals {@link #putValue} for each entry in turn, but is faster if their keys are close to each
   * other, because it writes each page once.
   */
  void putEntries(List<Entry<K, V>> entries);

  void removeValue(K key);

  @Nullable Entry<K, V> getFirstEntry();

  @Nullable Entry<K, V> getLastEntry();

  /** Returns the entry with the greatest key that is at most {@code key}. */
  @Nullable Entry<K, V> getFloorEntry(K key);

  /** Returns the entry with the least key that is at least {@code key}. */
  @Nullable Entry<K, V> getCeilingEntry(K key);

  /** Visits the entries of a range in ascending order. */
  void scanRange(@Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor);

  /** Visits the same entries as {@link #scanRange}, in descending order. */
  void scanRangeDescending(
      @Nullable K fromKey, @Nullable K toKey, Visitor<? super K, ? super V> visitor);

  void removeRange(@Nullable K fromKey, @Nullable K toKey);

  void clearEntries();

  boolean isEmpty();
}
