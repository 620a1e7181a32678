package dev.weir.state.snapshot;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The objects that a read or a listing has found missing or damaged. It belongs to the worker, so
 * it outlives the attempt that a failed read ends. Thread-safe.
 */
public final class SuspectObjects {
  /** A name that is evicted, and is still referenced, is reported again by the next listing. */
  private static final int MAX_NAME_COUNT = 50_000;

  private final SequencedMap<String, Long> reportNumbersByName = new LinkedHashMap<>();
  private long reportCount;

  public synchronized void reportNames(Collection<String> names) {
    reportCount++;
    for (String name : names) {
      reportNumbersByName.putLast(name, reportCount);
      if (reportNumbersByName.size() > MAX_NAME_COUNT) reportNumbersByName.pollFirstEntry();
    }
  }

  synchronized long getReportCount() {
    return reportCount;
  }

  /** Returns whether a report after the first {@code checkedCount} ones has {@code name}. */
  synchronized boolean isReportedAfter(String name, long checkedCount) {
    return reportNumbersByName.getOrDefault(name, 0L) > checkedCount;
  }
}
