package dev.weir.benchmarks.tunedmeter;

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
  static final RowFormat<BillingRow> FORMAT =
      new RowFormat<BillingRow>()
          .withLong("meter_id", BillingRow::meterId)
          .withString("period", BillingRow::period)
          .withLong("import_milliwh", BillingRow::importMilliwh)
          .withLong("peak_import_milliwh", BillingRow::peakImportMilliwh)
          .withLong("export_milliwh", BillingRow::exportMilliwh)
          .withLong("reading_count", BillingRow::readingCount);
}
