package dev.weir.meter;

import java.time.Instant;

/**
 * The UTC-aligned periods of the job. All times are non-negative epoch milliseconds, and a window's
 * index is the number of windows before it since the epoch.
 */
public final class Intervals {
  public static final long READING_MILLIS = 15_000;
  public static final long MINUTE_MILLIS = 60_000;
  public static final long WINDOW_MILLIS = 900_000;

  static final long MIN_TIME = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  static final long END_TIME = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  private Intervals() {}

  static void checkTime(String fieldName, long time) {
    if (time < MIN_TIME || time >= END_TIME)
      throw new IllegalArgumentException(
          fieldName + " is absent or outside the years 2000 to 2099");
  }

  public static long computeMinuteEnd(long timestamp) {
    return (timestamp / MINUTE_MILLIS + 1) * MINUTE_MILLIS;
  }

  public static int computeWindowIndex(long timestamp) {
    return (int) (timestamp / WINDOW_MILLIS);
  }

  public static long computeWindowEnd(int windowIndex) {
    return (windowIndex + 1) * WINDOW_MILLIS;
  }
}
