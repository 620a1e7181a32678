package dev.weir.api.internal.operator;

import dev.weir.api.ConfigurationException;
import java.time.Duration;

/** Limits times and durations, so that no sum of one time and a few durations overflows. */
public final class EventTimes {
  private static final long MAX_TIME = 1L << 62;
  private static final Duration MAX_DURATION = Duration.ofDays(365_000);
  private static final long MIN_CLEANUP_STEP_MILLIS = 1000;
  private static final int CLEANUP_STEPS_PER_RETENTION = 4;

  private EventTimes() {}

  /** Returns {@code duration} in milliseconds. It may be negative. */
  public static long convertToMillis(String name, Duration duration) {
    if (duration.compareTo(MAX_DURATION) > 0
        || duration.compareTo(MAX_DURATION.negated()) < 0
        || !Duration.ofMillis(duration.toMillis()).equals(duration)) {
      throw new ConfigurationException(
          "Invalid %s=%s: expected whole milliseconds, and at most %d days"
              .formatted(name, duration, MAX_DURATION.toDays()));
    }
    return duration.toMillis();
  }

  public static long convertToMillis(String name, Duration duration, long minMillis) {
    long millis = convertToMillis(name, duration);
    if (millis >= minMillis) return millis;
    throw new ConfigurationException(
        "Invalid %s=%s: expected at least %dms".formatted(name, duration, minMillis));
  }

  static void checkTime(long time) {
    if (time >= -MAX_TIME && time <= MAX_TIME) return;
    throw new IllegalArgumentException(
        "The time selector returned time=%d; expected epoch milliseconds from %d to %d"
            .formatted(time, -MAX_TIME, MAX_TIME));
  }

  /**
   * Returns a timestamp after {@code time + retentionMillis} for a timer that only removes state.
   * It is rounded up, so that many records and keys share it.
   */
  static long computeCleanupTime(long time, long retentionMillis) {
    long step = Math.max(MIN_CLEANUP_STEP_MILLIS, retentionMillis / CLEANUP_STEPS_PER_RETENTION);
    return (Math.floorDiv(time + retentionMillis, step) + 1) * step;
  }

  /**
   * Returns the last time of the tumbling window of {@code time}, or a {@code time} out of range.
   */
  public static long computeLastWindowTime(long time, long sizeMillis) {
    if (time < -MAX_TIME || time > MAX_TIME) return time;
    return time - Math.floorMod(time, sizeMillis) + sizeMillis - 1;
  }
}
