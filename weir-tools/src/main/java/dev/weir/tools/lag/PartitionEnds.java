package dev.weir.tools.lag;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The end offsets that one input partition has had, from the last covered one on. */
final class PartitionEnds {
  /** For each end offset, the latest time at which the partition is known not to have passed it. */
  private final NavigableMap<Long, Double> secondsByOffset = new TreeMap<>();

  /** Records the answer to a request that was sent at {@code requestSeconds}. */
  void addEnd(long offset, double requestSeconds) {
    secondsByOffset.put(offset, requestSeconds);
  }

  /**
   * Returns a time before which no record from {@code offset} on was appended, or 0. {@code offset}
   * must not be lower than in the previous call.
   */
  double findCoveredSeconds(long offset) {
    Map.Entry<Long, Double> covered = secondsByOffset.floorEntry(offset);
    if (covered == null) return 0;
    secondsByOffset.headMap(covered.getKey()).clear();
    return covered.getValue();
  }
}
