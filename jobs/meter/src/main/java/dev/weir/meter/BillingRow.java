package dev.weir.meter;

import dev.weir.api.OutputTag;
import dev.weir.api.sink.RowFormat;

/** A row of the {@code billing} stream. */
public record BillingRow(
    long meterId,
    String period,
    long importMilliwh,
    long peakImportMilliwh,
    long exportMilliwh,
    int readingCount) {
  public static final OutputTag<BillingRow> TAG = new OutputTag<>("billing");
  public static final RowFormat<BillingRow> FORMAT = RowFormat.forRecord(BillingRow.class);

  /** Makes each result of {@link #createDelete} a delete, for {@code --erasable}. */
  static final RowFormat<BillingRow> ERASABLE_FORMAT =
      FORMAT.withDeletes(row -> row.readingCount() < 0);

  static BillingRow createDelete(long meterId, BillingPeriod period) {
    return new BillingRow(meterId, period.name(), 0, 0, 0, -1);
  }
}
