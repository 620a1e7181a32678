package dev.weir.api.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One list for each key. Elements are stored separately, so a list may be larger than memory. */
public interface ListState<V> {
  /** A list is stored as a map whose keys have this schema. */
  String INDEX_SCHEMA = "list-index";

  /** Follows a list's name in the name of the value state that has its size. */
  String SIZE_SUFFIX = ".size";

  /** Appends {@code value}, in constant time. */
  void addValue(V value);

  long getSize();

  /**
   * Visits the elements in the order of their addition. A change of the list by {@code action}
   * halts the job.
   */
  void forEachValue(Consumer<? super V> action);

  /** Returns a copy of the elements. */
  default List<V> getValues() {
    List<V> values = new ArrayList<>();
    forEachValue(values::add);
    return values;
  }

  void clearValues();
}
