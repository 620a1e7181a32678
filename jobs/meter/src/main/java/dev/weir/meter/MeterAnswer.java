package dev.weir.meter;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer of the read {@code meter}; see docs/meter-job.md.
 *
 * @param bills the latest {@code billing} row of each retained period, oldest first
 * @param windows those with readings, oldest first
 * @param truncated whether windows at the start of the range have expired
 */
record MeterAnswer(List<BillingRow> bills, List<WindowUsage> windows, boolean truncated) {
  /** {@code revision} is that of the window's latest {@code usage} row, or null if it is open. */
  record WindowUsage(
      Instant windowStart,
      @Nullable Integer revision,
      long importMilliwh,
      long exportMilliwh,
      int readingCount) {}
}
