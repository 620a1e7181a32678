package dev.weir.runtime.protocol;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the writes of old epochs that were refused in this process. Thread-safe. */
public final class StaleWriteCounter {
  private static final Logger LOG = LoggerFactory.getLogger(StaleWriteCounter.class);

  /** Where a stale write was refused. */
  public enum Boundary {
    FRAME,
    ACKNOWLEDGEMENT,
    COMMAND,
    METADATA,
    SINK
  }

  private final Map<String, Long> counts = new TreeMap<>();

  public StaleWriteCounter() {
    for (Boundary boundary : Boundary.values()) counts.put(getLabel(boundary), 0L);
  }

  public synchronized void countRefusal(Boundary boundary) {
    counts.merge(getLabel(boundary), 1L, Long::sum);
    LOG.debug("Refused a stale write: boundary={}", getLabel(boundary));
  }

  /** Adds the increase of another process's counts. */
  public synchronized void addIncrease(Map<String, Long> previous, Map<String, Long> current) {
    counts.replaceAll(
        (label, count) ->
            count + current.getOrDefault(label, 0L) - previous.getOrDefault(label, 0L));
  }

  public void subtractCounts(Map<String, Long> reportedCounts) {
    addIncrease(reportedCounts, Map.of());
  }

  public synchronized Map<String, Long> getCounts() {
    return new TreeMap<>(counts);
  }

  private static String getLabel(Boundary boundary) {
    return boundary.name().toLowerCase(Locale.ROOT);
  }
}
