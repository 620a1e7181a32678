package dev.weir.meter;

/** One meter's running totals in one billing period. */
record BillingTotals(
    int periodIndex,
    int readingCount,
    long importMilliwh,
    long peakImportMilliwh,
    long exportMilliwh) {

  static BillingTotals createEmpty(int periodIndex) {
    return new BillingTotals(periodIndex, 0, 0, 0, 0);
  }

  BillingTotals addReading(Reading reading, boolean isPeak) {
    return new BillingTotals(
        periodIndex,
        readingCount + 1,
        importMilliwh + reading.getImportMilliwh(),
        peakImportMilliwh + (isPeak ? reading.getImportMilliwh() : 0),
        exportMilliwh + reading.getExportMilliwh());
  }

  BillingRow createRow(long meterId) {
    return new BillingRow(
        meterId,
        BillingPeriod.fromIndex(periodIndex).name(),
        importMilliwh,
        peakImportMilliwh,
        exportMilliwh,
        readingCount);
  }
}
