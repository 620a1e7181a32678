package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.state.EncodedValue;
import dev.weir.meter.BillingPeriod;
import dev.weir.meter.BillingRow;

/** One meter's running totals in one billing period. */
final class BillingTotals {
  static final Codec<BillingTotals> CODEC =
      Codecs.createCodec(
          "meter.BillingTotals/1",
          BillingTotals::writeTo,
          input -> new BillingTotals(0).readFrom(input));

  /** A period has fewer than 2^18 timestamps, so its index and count share an {@code int}. */
  private static final int READING_COUNT_BITS = 18;

  private static final int IMPORT_OFFSET = Integer.BYTES;
  private static final int PEAK_IMPORT_OFFSET = IMPORT_OFFSET + Long.BYTES;
  private static final int EXPORT_OFFSET = PEAK_IMPORT_OFFSET + Long.BYTES;
  static final int ENCODED_BYTES = EXPORT_OFFSET + Long.BYTES;

  private int periodIndex;
  private int readingCount;
  private long importMilliwh;
  private long peakImportMilliwh;
  private long exportMilliwh;

  BillingTotals(int periodIndex) {
    this.periodIndex = periodIndex;
  }

  int getPeriodIndex() {
    return periodIndex;
  }

  boolean isEmpty() {
    return readingCount == 0;
  }

  void addReading(Reading reading, boolean isPeak) {
    int importedMilliwh = reading.getImportMilliwh();
    importMilliwh += importedMilliwh;
    peakImportMilliwh += isPeak ? importedMilliwh : 0;
    exportMilliwh += reading.getExportMilliwh();
    readingCount++;
  }

  /** Returns whether the totals at the start of {@code value} are those of {@code period}. */
  static boolean hasPeriod(EncodedValue value, BillingPeriod period) {
    return value.getInt(0) >>> READING_COUNT_BITS == period.index();
  }

  /** Equals {@link #addReading} on the totals at the start of {@code value}. */
  static void addInPlace(EncodedValue value, Reading reading, boolean isPeak) {
    value.putInt(0, value.getInt(0) + 1);
    int energyMilliwh = reading.getEnergyMilliwh();
    value.addLong(energyMilliwh < 0 ? EXPORT_OFFSET : IMPORT_OFFSET, Math.abs(energyMilliwh));
    if (isPeak) value.addLong(PEAK_IMPORT_OFFSET, reading.getImportMilliwh());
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

  void writeTo(BinaryOutput output) {
    output.writeInt(periodIndex << READING_COUNT_BITS | readingCount);
    output.writeLong(importMilliwh);
    output.writeLong(peakImportMilliwh);
    output.writeLong(exportMilliwh);
  }

  /** Overwrites these totals and returns them. */
  BillingTotals readFrom(BinaryInput input) {
    int periodAndCount = input.readInt();
    periodIndex = periodAndCount >>> READING_COUNT_BITS;
    readingCount = periodAndCount & ((1 << READING_COUNT_BITS) - 1);
    importMilliwh = input.readLong();
    peakImportMilliwh = input.readLong();
    exportMilliwh = input.readLong();
    return this;
  }
}
