package dev.weir.examples.nexmark;

import java.time.Duration;
import java.time.LocalTime;

/** Days in UTC, which count from the epoch. */
final class Days {
  static final Duration DAY = Duration.ofDays(1);
  private static final long DAY_MILLIS = DAY.toMillis();

  private Days() {}

  static long computeDay(long time) {
    return Math.floorDiv(time, DAY_MILLIS);
  }

  static long computeStart(long day) {
    return day * DAY_MILLIS;
  }

  static LocalTime computeTimeOfDay(long time) {
    return LocalTime.ofSecondOfDay(Math.floorMod(time, DAY_MILLIS) / 1000);
  }

  /** Returns {@code HH:mm}. */
  static String formatMinute(long time) {
    return computeTimeOfDay(time).withSecond(0).toString();
  }
}
