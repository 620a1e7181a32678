package dev.weir.api.internal;

import dev.weir.api.state.MapState;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** A map state that can visit a large list with less I/O than one lookup for each element. */
public interface SortableMapState<K, V> extends MapState<K, V> {
  /**
   * Visits the values of the first indexes in order, and returns their count, which may be 0. The
   * caller looks up the others.
   *
   * @param indexFunction maps the keys to the indexes from 0, without gaps
   */
  long visitLeadingValues(ToLongFunction<? super K> indexFunction, Consumer<? super V> action);
}
