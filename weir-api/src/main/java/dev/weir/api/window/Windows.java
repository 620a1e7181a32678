package dev.weir.api.window;

import dev.weir.api.ConfigurationException;
import java.time.Duration;

/**
 * Assigns event times to windows. A window is complete, and its one result is emitted, when the job
 * watermark reaches its end. A window with no records has no result.
 *
 * <p>A record is late if, going by its own watermark, a window that it could belong to may be
 * complete. A late record counts in no window.
 */
public sealed interface Windows {
  /** The highest ratio of a sliding window's size to its slide. */
  int MAX_PANE_COUNT = 3600;

  /**
   * Returns consecutive windows, aligned to the epoch. A record is late if its window has ended.
   */
  static Windows ofTumbling(Duration size) {
    return ofSliding(size, size);
  }

  /**
   * Returns windows that start at each multiple of {@code slide}, which must divide {@code size}. A
   * record is late if the first of its windows has ended.
   */
  static Windows ofSliding(Duration size, Duration slide) {
    return new Sliding(convertToMillis("size", size), convertToMillis("slide", slide));
  }

  /**
   * Returns sessions: records less than {@code gap} apart share one, which ends {@code gap} after
   * its last record. A record is late if its time is below its watermark.
   */
  static Windows ofSessions(Duration gap) {
    return new Sessions(convertToMillis("gap", gap));
  }

  /** Tumbling or sliding windows. */
  record Sliding(long sizeMillis, long slideMillis) implements Windows {
    public Sliding {
      if (slideMillis <= 0
          || sizeMillis < slideMillis
          || sizeMillis % slideMillis != 0
          || sizeMillis / slideMillis > MAX_PANE_COUNT) {
        throw new ConfigurationException(
            ("Invalid window size=%dms and slide=%dms: expected a positive slide, and a size of 1"
                    + " to %d whole slides")
                .formatted(sizeMillis, slideMillis, MAX_PANE_COUNT));
      }
    }
  }

  /** Session windows. */
  record Sessions(long gapMillis) implements Windows {
    public Sessions {
      if (gapMillis <= 0) {
        throw new ConfigurationException(
            "Invalid session gap=%dms: expected a positive gap".formatted(gapMillis));
      }
    }
  }

  private static long convertToMillis(String name, Duration duration) {
    long millis = duration.toMillis();
    if (!Duration.ofMillis(millis).equals(duration)) {
      throw new ConfigurationException(
          "Invalid window %s=%s: expected whole milliseconds".formatted(name, duration));
    }
    return millis;
  }
}
