package dev.weir.state;

import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The expected state of one key. */
final class StateModel {
  final String[] values = new String[2];
  final SortedMap<Long, String> map = new TreeMap<>();
  final SortedMap<Long, String> history = new TreeMap<>();
  final SortedSet<Long> timers = new TreeSet<>();
  boolean isMarked;

  StateModel copyModel() {
    StateModel copy = new StateModel();
    System.arraycopy(values, 0, copy.values, 0, values.length);
    copy.map.putAll(map);
    copy.history.putAll(history);
    copy.timers.addAll(timers);
    return copy;
  }
}
