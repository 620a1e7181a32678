package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import java.time.Duration;
import java.time.Instant;

/**
 * The event times of a load: round {@code r} has one reading of each meter at {@code start + r *
 * step}.
 */
public record Schedule(Instant start, Duration step) {
  public static final String DEFAULT_START = "2027-01-04T15:50:00Z";
  static final long READING_MILLIS = 15_000;

  public Schedule {
    if (start.toEpochMilli() % READING_MILLIS != 0) {
      throw new ConfigurationException("start=%s must be a multiple of 15s".formatted(start));
    }
    if (step.isZero() || step.toMillis() % READING_MILLIS != 0) {
      throw new ConfigurationException(
          "step=%s must be a positive multiple of 15s".formatted(Durations.formatDuration(step)));
    }
  }

  public long computeTimestamp(long round) {
    return start.toEpochMilli() + round * step.toMillis();
  }

  /** Returns the first round whose timestamp is at least {@code time}; it may be negative. */
  public long findFirstRound(long time) {
    return Math.ceilDiv(time - start.toEpochMilli(), step.toMillis());
  }

  /**
   * Spreads the arrivals of a round's {@code count} readings over the 15 s after their interval.
   */
  static long computeReceivedAt(long timestamp, int index, int count) {
    return timestamp + READING_MILLIS + READING_MILLIS * index / count;
  }
}
