package dev.weir.meter;

import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A calendar month that a valid timestamp can fall in, in any time zone.
 *
 * @param index the number of months since 1999-12
 * @param name the month as {@code YYYY-MM}
 * @param archiveTime a time after the end of the month's last window in every time zone, so that
 *     the totals outlive every window of the month
 */
public record BillingPeriod(int index, String name, long archiveTime) {
  private static final YearMonth FIRST_MONTH = YearMonth.of(1999, 12);
  private static final YearMonth LAST_MONTH = YearMonth.of(2100, 1);
  private static final BillingPeriod[] PERIODS =
      IntStream.rangeClosed(0, computeIndex(LAST_MONTH))
          .mapToObj(BillingPeriod::createPeriod)
          .toArray(BillingPeriod[]::new);
  private static final Map<String, BillingPeriod> PERIODS_BY_NAME =
      Stream.of(PERIODS).collect(Collectors.toMap(BillingPeriod::name, period -> period));

  public static BillingPeriod fromIndex(int index) {
    return PERIODS[index];
  }

  /** Returns the period with this {@link #name}, or throws {@link IllegalArgumentException}. */
  static BillingPeriod parseName(String name) {
    BillingPeriod period = PERIODS_BY_NAME.get(name);
    if (period != null) return period;
    throw new IllegalArgumentException("period is not YYYY-MM from 1999-12 to 2100-01");
  }

  long computeStart(ZoneId timeZone) {
    return computeStart(index, timeZone);
  }

  long computeEnd(ZoneId timeZone) {
    return computeStart(index + 1, timeZone);
  }

  private static long computeStart(int index, ZoneId timeZone) {
    return FIRST_MONTH.plusMonths(index).atDay(1).atStartOfDay(timeZone).toInstant().toEpochMilli();
  }

  static Optional<BillingPeriod> findFirstUnexpired(long expiredTime) {
    return Stream.of(PERIODS).filter(period -> period.archiveTime() > expiredTime).findFirst();
  }

  static BillingPeriod fromMonth(YearMonth month) {
    return PERIODS[computeIndex(month)];
  }

  private static int computeIndex(YearMonth month) {
    return (int) FIRST_MONTH.until(month, ChronoUnit.MONTHS);
  }

  private static BillingPeriod createPeriod(int index) {
    YearMonth month = FIRST_MONTH.plusMonths(index);
    Instant archiveTime = month.plusMonths(1).atDay(2).atStartOfDay(ZoneOffset.UTC).toInstant();
    return new BillingPeriod(index, month.toString(), archiveTime.toEpochMilli());
  }
}
