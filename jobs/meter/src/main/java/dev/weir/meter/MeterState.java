package dev.weir.meter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;
import dev.weir.api.codec.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All that an on-time reading changes: the totals of the meter's latest billing period, and its
 * latest open windows. With one open window, the usual case, it encodes to 61 bytes.
 */
final class MeterState {
  /** Bounds the cost of a reading while a stalled job watermark keeps every window open. */
  private static final int MAX_WINDOW_COUNT = 8;

  static final Codec<MeterState> CODEC =
      new Codec<>() {
        @Override
        public void writeValue(MeterState state, BinaryOutput output) {
          state.billing.writeTo(output);
          Intervals.writeWindowEnd(state.maxArchivedWindowEnd, output);
          output.writeByte(state.windows.length);
          for (Window window : state.windows) window.writeOpenWindow(output);
        }

        @Override
        public MeterState readValue(BinaryInput input) {
          BillingTotals billing = BillingTotals.readFrom(input);
          long maxArchivedWindowEnd = Intervals.readWindowEnd(input);
          Window[] windows = new Window[input.readByte()];
          for (int index = 0; index < windows.length; index++)
            windows[index] = Window.readOpenWindow(input);
          return new MeterState(billing, maxArchivedWindowEnd, windows);
        }

        @Override
        public String getSchema() {
          return "meter.MeterState/1";
        }
      };

  private BillingTotals billing;
  private long maxArchivedWindowEnd;
  private Window[] windows; // In insertion order.

  MeterState() {
    this(new BillingTotals(0), 0, new Window[0]);
  }

  private MeterState(BillingTotals billing, long maxArchivedWindowEnd, Window[] windows) {
    this.billing = billing;
    this.maxArchivedWindowEnd = maxArchivedWindowEnd;
    this.windows = windows;
  }

  BillingTotals getBilling() {
    return billing;
  }

  void setBilling(BillingTotals newBilling) {
    billing = newBilling;
  }

  @Nullable Window findWindow(long windowEnd) {
    for (Window window : windows) {
      if (window.getEnd() == windowEnd) return window;
    }
    return null;
  }

  /**
   * Adds an open window unless it is present. Returns a window to archive if there are too many.
   */
  @Nullable Window putWindow(Window window) {
    if (findWindow(window.getEnd()) != null) return null;
    windows = Arrays.copyOf(windows, windows.length + 1);
    windows[windows.length - 1] = window;
    return windows.length > MAX_WINDOW_COUNT ? windows[0] : null;
  }

  /** Returns false if the archive cannot hold the window, so that a new window costs no lookup. */
  boolean mayHaveArchived(long windowEnd) {
    return windowEnd <= maxArchivedWindowEnd;
  }

  /** Records that the archive now holds the window, and removes it from this state. */
  void markArchived(long windowEnd) {
    maxArchivedWindowEnd = Math.max(maxArchivedWindowEnd, windowEnd);
    if (findWindow(windowEnd) == null) return;
    Window[] remaining = new Window[windows.length - 1];
    int count = 0;
    for (Window window : windows) {
      if (window.getEnd() != windowEnd) remaining[count++] = window;
    }
    windows = remaining;
  }
}
