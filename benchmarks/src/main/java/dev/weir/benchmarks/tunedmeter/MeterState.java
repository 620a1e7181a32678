package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import dev.weir.api.state.EncodedValue;
import dev.weir.meter.Intervals;
import dev.weir.meter.TariffCalendar;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that an on-time reading changes: the totals of the meter's latest billing period, and its
 * latest open windows. With one open window, the usual case, it encodes to 61 bytes.
 */
final class MeterState {
  /** Bounds the cost of a reading while a stalled job watermark keeps every window open. */
  private static final int MAX_WINDOW_COUNT = 8;

  private static final int WINDOWS_OFFSET = BillingTotals.ENCODED_BYTES + Integer.BYTES + 1;

  private BillingTotals billing = new BillingTotals(0);
  private long maxArchivedWindowEnd;

  /** The first {@code windowCount} are the open windows, in insertion order; the rest are spare. */
  private final @Nullable Window[] windows = new Window[MAX_WINDOW_COUNT + 1];

  private int windowCount;

  /**
   * Returns a codec for one task. It decodes every value into the same objects, which saves half of
   * the job's allocation; a value is valid until the next read.
   */
  static Codec<MeterState> createReusingCodec() {
    MeterState reused = new MeterState();
    return new Codec<>() {
      @Override
      public void writeValue(MeterState state, BinaryOutput output) {
        state.writeTo(output);
      }

      @Override
      public MeterState readValue(BinaryInput input) {
        reused.readFrom(input);
        return reused;
      }

      @Override
      public String getSchema() {
        return "meter.MeterState/1";
      }
    };
  }

  /**
   * Adds a reading to an encoded state and returns true, if the last open window and the billing
   * period are the reading's, and the reading is no duplicate. Otherwise it changes nothing.
   */
  static boolean tryAddInPlace(EncodedValue state, Reading reading, TariffCalendar.Tariff tariff) {
    int windowOffset = state.getLength() - Window.OPEN_WINDOW_BYTES;
    if (windowOffset < WINDOWS_OFFSET
        || !BillingTotals.hasPeriod(state, tariff.period())
        || !Window.tryAddInPlace(state, windowOffset, reading)) {
      return false;
    }
    BillingTotals.addInPlace(state, reading, tariff.isPeak());
    return true;
  }

  BillingTotals getBilling() {
    return billing;
  }

  void setBilling(BillingTotals newBilling) {
    billing = newBilling;
  }

  @Nullable Window findWindow(long windowEnd) {
    int index = findWindowIndex(windowEnd);
    return index < 0 ? null : getWindow(index);
  }

  /**
   * Adds an open window unless it is present. Returns a window to archive if there are too many.
   */
  @Nullable Window putWindow(Window window) {
    if (findWindowIndex(window.getEnd()) >= 0) return null;
    windows[windowCount++] = window;
    return windowCount > MAX_WINDOW_COUNT ? getWindow(0) : null;
  }

  /** Returns false if the archive cannot hold the window, so that a new window costs no lookup. */
  boolean mayHaveArchived(long windowEnd) {
    return windowEnd <= maxArchivedWindowEnd;
  }

  /** Records that the archive now holds the window, and removes it from this state. */
  void markArchived(long windowEnd) {
    maxArchivedWindowEnd = Math.max(maxArchivedWindowEnd, windowEnd);
    int index = findWindowIndex(windowEnd);
    if (index < 0) return;
    Window removed = windows[index];
    windowCount--;
    System.arraycopy(windows, index + 1, windows, index, windowCount - index);
    windows[windowCount] = removed;
  }

  private int findWindowIndex(long windowEnd) {
    int index = windowCount - 1;
    while (index >= 0 && getWindow(index).getEnd() != windowEnd) index--;
    return index;
  }

  private Window getWindow(int index) {
    return Objects.requireNonNull(windows[index]);
  }

  private void writeTo(BinaryOutput output) {
    billing.writeTo(output);
    output.writeInt(Intervals.computeWindowIndex(maxArchivedWindowEnd));
    output.writeByte(windowCount);
    for (int index = 0; index < windowCount; index++) getWindow(index).writeOpenWindow(output);
  }

  private void readFrom(BinaryInput input) {
    billing.readFrom(input);
    maxArchivedWindowEnd = input.readInt() * Intervals.WINDOW_MILLIS;
    windowCount = input.readByte();
    for (int index = 0; index < windowCount; index++) {
      if (windows[index] == null) windows[index] = new Window(0);
      getWindow(index).readOpenWindow(input);
    }
  }
}
