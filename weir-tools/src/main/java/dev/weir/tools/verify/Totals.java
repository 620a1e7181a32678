package dev.weir.tools.verify;

import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;

/** The sums of a set of readings. */
class Totals {
  long importMilliwh;
  long peakImportMilliwh;
  long exportMilliwh;
  long readingCount;

  void addEnergy(long energyMilliwh, boolean isPeak) {
    if (energyMilliwh < 0) exportMilliwh -= energyMilliwh;
    if (energyMilliwh > 0) importMilliwh += energyMilliwh;
    if (energyMilliwh > 0 && isPeak) peakImportMilliwh += energyMilliwh;
    readingCount++;
  }

  /** One meter's totals in a billing period. */
  static final class Bill extends Totals {
    final long meterId;
    final long period;
    boolean isChanged;
    int lastCommitIndex;

    long latestTimestamp;

    /** The last commit that published it without a change, as a scan of saved bills does once. */
    int repeatIndex = SavedBills.NO_COMMIT;

    Bill(long meterId, long period) {
      this.meterId = meterId;
      this.period = period;
    }

    Row createRow() {
      return new Row(
          RowStream.BILLING,
          meterId,
          period,
          importMilliwh,
          peakImportMilliwh,
          exportMilliwh,
          readingCount);
    }
  }

  /** One meter's totals in a window. */
  static final class Window extends Totals {
    final long meterId;
    final long start;
    long timestampMask;
    int revision;
    boolean isRevisionZeroPending;

    Window(long meterId, long start) {
      this.meterId = meterId;
      this.start = start;
    }

    /** Returns false if the window already has {@code timestamp}. */
    boolean addTimestamp(long timestamp) {
      long previousMask = timestampMask;
      timestampMask |= 1L << ((timestamp - start) / Rules.READING_MILLIS);
      return timestampMask != previousMask;
    }

    Row createRow() {
      return new Row(
          RowStream.USAGE, meterId, start, revision, importMilliwh, exportMilliwh, readingCount);
    }
  }
}
