package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.OutputTag;
import dev.weir.api.sink.RowFormat;

/** A row of the {@code usage} stream. */
record UsageRow(
    long meterId,
    long windowStart,
    int revision,
    long importMilliwh,
    long exportMilliwh,
    int readingCount) {
  static final OutputTag<UsageRow> TAG = new OutputTag<>("usage");
  static final RowFormat<UsageRow> FORMAT =
      new RowFormat<UsageRow>()
          .withLong("meter_id", UsageRow::meterId)
          .withLong("window_start", UsageRow::windowStart)
          .withLong("revision", UsageRow::revision)
          .withLong("import_milliwh", UsageRow::importMilliwh)
          .withLong("export_milliwh", UsageRow::exportMilliwh)
          .withLong("reading_count", UsageRow::readingCount);
}
