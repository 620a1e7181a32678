package dev.weir.meter;

/**
 * One meter's usage in 15 minutes. It is closed once its revision 0 is emitted or skipped.
 *
 * @param readingMask one bit for each of the 60 timestamps
 */
record Window(long readingMask, long importMilliwh, long exportMilliwh, byte nextRevision) {
  static final Window EMPTY = new Window(0, 0, 0, (byte) 0);

  boolean isEmpty() {
    return readingMask == 0;
  }

  boolean isClosed() {
    return nextRevision > 0;
  }

  boolean hasReading(Reading reading) {
    return (readingMask & computeReadingBit(reading)) != 0;
  }

  Window addReading(Reading reading) {
    return new Window(
        readingMask | computeReadingBit(reading),
        importMilliwh + reading.getImportMilliwh(),
        exportMilliwh + reading.getExportMilliwh(),
        nextRevision);
  }

  Window advanceRevision() {
    return new Window(readingMask, importMilliwh, exportMilliwh, (byte) (nextRevision + 1));
  }

  /** Returns the row of the next revision. */
  UsageRow createRow(long meterId, int windowIndex) {
    return new UsageRow(
        meterId,
        windowIndex * Intervals.WINDOW_MILLIS,
        nextRevision,
        importMilliwh,
        exportMilliwh,
        Long.bitCount(readingMask));
  }

  private static long computeReadingBit(Reading reading) {
    return 1L << (reading.timestamp() % Intervals.WINDOW_MILLIS / Intervals.READING_MILLIS);
  }
}
