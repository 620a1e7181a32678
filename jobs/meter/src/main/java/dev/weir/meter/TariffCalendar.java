package dev.weir.meter;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the billing period and the peak status of a timestamp. All meters share few timestamps, so
 * a direct-mapped cache avoids calendar arithmetic for nearly every reading. Not thread-safe.
 */
public final class TariffCalendar {
  private static final int CACHE_SIZE = 512;
  private static final int PEAK_START_HOUR = 16;
  private static final int PEAK_END_HOUR = 19;

  private final ZoneId timeZone;
  private final @Nullable Tariff[] cache = new Tariff[CACHE_SIZE];

  private Tariff latest = new Tariff(-1, BillingPeriod.fromIndex(0), false);

  public record Tariff(long timestamp, BillingPeriod period, boolean isPeak) {}

  public TariffCalendar(ZoneId timeZone) {
    this.timeZone = timeZone;
  }

  public Tariff getTariff(long timestamp) {
    if (latest.timestamp() != timestamp) latest = findTariff(timestamp);
    return latest;
  }

  private Tariff findTariff(long timestamp) {
    int index = (int) (timestamp / Intervals.READING_MILLIS) & (CACHE_SIZE - 1);
    Tariff tariff = cache[index];
    if (tariff == null || tariff.timestamp() != timestamp) {
      tariff = computeTariff(timestamp);
      cache[index] = tariff;
    }
    return tariff;
  }

  private Tariff computeTariff(long timestamp) {
    LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochMilli(timestamp), timeZone);
    boolean isWeekday = time.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0;
    boolean isPeak =
        isWeekday && time.getHour() >= PEAK_START_HOUR && time.getHour() < PEAK_END_HOUR;
    return new Tariff(timestamp, BillingPeriod.fromMonth(YearMonth.from(time)), isPeak);
  }
}
