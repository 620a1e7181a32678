package dev.weir.examples.nexmark;

import java.time.Duration;
import java.time.LocalTime;

/** Days in UTC, which count from the epoch. */
final class Days {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private Days() {}

  static long computeDay(long time) {
    return Math.floorDiv(time, DAY_MILLIS);
  }

  static long computeEnd(long day) {
    return (day + 1) * DAY_MILLIS;
  }

  static LocalTime computeTimeOfDay(long time) {
    return LocalTime.ofSecondOfDay(Math.floorMod(time, DAY_MILLIS) / 1000);
  }

  /** Returns {@code HH:mm}. */
  static String formatMinute(long time) {
    return computeTimeOfDay(time).withSecond(0).toString();
  }
}
