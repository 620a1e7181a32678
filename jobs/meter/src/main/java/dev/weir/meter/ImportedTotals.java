package dev.weir.meter;

import static dev.weir.meter.Reading.checkArgument;

/** A row of {@code --totals}: the old system's bill of one meter in one month. */
record ImportedTotals(
    long meterId,
    String period,
    long importMilliwh,
    long peakImportMilliwh,
    long exportMilliwh,
    int readingCount) {
  /** The timestamps of 31 days, and of one more for a change of the time zone's offset. */
  private static final int MAX_READING_COUNT = 32 * 24 * 240;

  ImportedTotals {
    checkArgument(meterId > 0, "meter_id is not positive");
    var _ = BillingPeriod.parseName(period);
    checkArgument(
        readingCount >= 1 && readingCount <= MAX_READING_COUNT,
        "reading_count is not between 1 and " + MAX_READING_COUNT);
    Reading.checkEnergySums(importMilliwh, exportMilliwh, readingCount);
    checkArgument(
        peakImportMilliwh >= 0 && peakImportMilliwh <= importMilliwh,
        "peak_import_milliwh is not between 0 and import_milliwh");
  }

  BillingTotals createTotals() {
    return new BillingTotals(
        BillingPeriod.parseName(period).index(),
        readingCount,
        importMilliwh,
        peakImportMilliwh,
        exportMilliwh);
  }
}
