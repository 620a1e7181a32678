package dev.weir.tools.verify;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Map;

/** The parameters of the job that is verified. */
public record Rules(
    ZoneId timeZone,
    Duration allowedDelay,
    Duration retention,
    Duration clockConfirmation,
    Duration maxClockJump,
    boolean hasIdleTimeout,
    long defaultLimitW,
    Map<Long, Long> limitsByFeederId,
    ClockDecisions clockDecisions) {
  public static final Duration DEFAULT_CLOCK_CONFIRMATION = Duration.ofMinutes(1);

  static final long READING_MILLIS = 15_000;
  static final long MINUTE_MILLIS = 60_000;
  static final long WINDOW_MILLIS = 900_000;

  /** The billing period of a timestamp as {@code YYYYMM}, and whether it is in the peak hours. */
  public record Tariff(long period, boolean isPeak) {}

  Tariff computeTariff(long timestamp) {
    return computeTariff(timestamp, timeZone);
  }

  public static Tariff computeTariff(long timestamp, ZoneId timeZone) {
    ZonedDateTime time = Instant.ofEpochMilli(timestamp).atZone(timeZone);
    boolean isWeekend =
        time.getDayOfWeek() == DayOfWeek.SATURDAY || time.getDayOfWeek() == DayOfWeek.SUNDAY;
    return new Tariff(
        time.getYear() * 100L + time.getMonthValue(),
        !isWeekend && time.getHour() >= 16 && time.getHour() <= 18);
  }

  static long computeLoadW(long energyMilliwh) {
    return Math.floorDiv(energyMilliwh * 60, 1000);
  }

  /** Returns whether the feeder's alarm is raised after a minute with {@code loadW}. */
  boolean isRaisedAfter(long feederId, long loadW, boolean wasRaised) {
    long limitW = limitsByFeederId.getOrDefault(feederId, defaultLimitW);
    return wasRaised ? 10 * Math.abs(loadW) > 9 * limitW : Math.abs(loadW) > limitW;
  }
}
