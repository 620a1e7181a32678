package dev.weir.api.state;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One map for each key. Entries are stored separately, so a map may be larger than memory. */
public interface MapState<K, V> {
  @Nullable V getValue(K key);

  void putValue(K key, V value);

  void removeValue(K key);

  /**
   * Visits all entries in an unspecified order. A change of this map by {@code action} halts the
   * job.
   */
  void forEachEntry(BiConsumer<? super K, ? super V> action);

  void clearEntries();

  /** Announces a read of {@code key}; see {@link dev.weir.api.KeyedFunction#prefetchState}. */
  void prefetchValue(K key);
}
