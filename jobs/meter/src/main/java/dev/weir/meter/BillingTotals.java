package dev.weir.meter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;

/** One meter's running totals in one billing period. */
final class BillingTotals {
  static final Codec<BillingTotals> CODEC =
      Codecs.createCodec(
          "meter.BillingTotals/1",
          BillingTotals::writeTo,
          input -> new BillingTotals(0).readFrom(input));

  /** A period has fewer than 2^18 timestamps, so its index and count share an {@code int}. */
  private static final int READING_COUNT_BITS = 18;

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
    int importedMilliwh = Math.max(reading.energyMilliwh(), 0);
    importMilliwh += importedMilliwh;
    peakImportMilliwh += isPeak ? importedMilliwh : 0;
    exportMilliwh += Math.max(-reading.energyMilliwh(), 0);
    readingCount++;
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
