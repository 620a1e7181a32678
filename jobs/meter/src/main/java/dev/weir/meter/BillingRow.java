package dev.weir.meter;

import dev.weir.api.OutputTag;
import dev.weir.api.sink.RowFormat;

/** A row of the {@code billing} stream. */
record BillingRow(
    long meterId,
    String period,
    long importMilliwh,
    long peakImportMilliwh,
    long exportMilliwh,
    int readingCount) {
  static final OutputTag<BillingRow> TAG = new OutputTag<>("billing");
  static final RowFormat<BillingRow> FORMAT = RowFormat.forRecord(BillingRow.class);
}
