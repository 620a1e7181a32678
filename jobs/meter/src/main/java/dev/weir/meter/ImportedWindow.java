package dev.weir.meter;

import static dev.weir.meter.Reading.checkArgument;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code --windows}: the old system's last revision of one meter's 15 minutes.
 *
 * @param readingMask as in {@link Window}; null only if the window has all its readings
 */
record ImportedWindow(
    long meterId,
    long windowStart,
    int revision,
    long importMilliwh,
    long exportMilliwh,
    int readingCount,
    @Nullable Long readingMask) {
  private static final int MAX_READING_COUNT = 60;
  private static final long FULL_MASK = (1L << MAX_READING_COUNT) - 1;

  ImportedWindow {
    checkArgument(meterId > 0, "meter_id is not positive");
    Intervals.checkTime("window_start", windowStart);
    checkArgument(
        windowStart % Intervals.WINDOW_MILLIS == 0, "window_start is not a multiple of 900000");
    checkArgument(revision >= 0 && revision <= 60, "revision is not between 0 and 60");
    checkArgument(
        readingCount >= 1 && readingCount <= MAX_READING_COUNT,
        "reading_count is not between 1 and 60");
    Reading.checkEnergySums(importMilliwh, exportMilliwh, readingCount);
    if (readingMask == null) {
      checkArgument(
          readingCount == MAX_READING_COUNT,
          "reading_mask is absent although reading_count is below 60, so a duplicate could not be told from a late reading");
    } else {
      checkArgument(
          (readingMask & ~FULL_MASK) == 0 && Long.bitCount(readingMask) == readingCount,
          "reading_mask does not have exactly reading_count of its bits 0 to 59 set, and no other");
    }
  }

  Window createWindow() {
    return new Window(
        readingMask == null ? FULL_MASK : readingMask,
        importMilliwh,
        exportMilliwh,
        (byte) (revision + 1));
  }
}
