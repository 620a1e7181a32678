package dev.weir.runtime.publish;

import dev.weir.api.sink.ShardWriter;
import java.util.OptionalLong;

/** Measures how long one write takes to deliver {@link #WINDOW_BYTES}. One thread samples it. */
public final class DeliveryTimer {
  public static final int WINDOW_BYTES = 256 << 10;

  private final ShardWriter writer;
  private long windowStartBytes = Long.MAX_VALUE;
  private long windowStartNanos;
  private long previousWindowNanos;

  DeliveryTimer(ShardWriter writer, long startNanos) {
    this.writer = writer;
    windowStartNanos = startNanos;
  }

  /** Returns the longer of the current and the previous window, or 0 if the writer has no count. */
  long measureWindowNanos(long nowNanos) {
    OptionalLong deliveredBytes = writer.countDeliveredBytes();
    if (deliveredBytes.isEmpty()) return 0;
    // The count falls when the writer learns that bytes are still in a socket's buffer.
    windowStartBytes = Math.min(windowStartBytes, deliveredBytes.getAsLong());
    if (deliveredBytes.getAsLong() - windowStartBytes >= WINDOW_BYTES) {
      previousWindowNanos = nowNanos - windowStartNanos;
      windowStartNanos = nowNanos;
      windowStartBytes = deliveredBytes.getAsLong();
    }
    return Math.max(previousWindowNanos, nowNanos - windowStartNanos);
  }
}
