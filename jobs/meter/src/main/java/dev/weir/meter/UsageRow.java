package dev.weir.meter;

import dev.weir.api.OutputTag;
import dev.weir.api.sink.RowFormat;

/** A row of the {@code usage} stream. */
public record UsageRow(
    long meterId,
    long windowStart,
    int revision,
    long importMilliwh,
    long exportMilliwh,
    int readingCount) {
  public static final OutputTag<UsageRow> TAG = new OutputTag<>("usage");
  public static final RowFormat<UsageRow> FORMAT = RowFormat.forRecord(UsageRow.class);
}
