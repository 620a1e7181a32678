package dev.weir.api.window;

import java.time.Instant;

/** The event times from {@code start}, inclusive, to {@code end}, exclusive. */
public record TimeWindow(long start, long end) {
  /** Returns the highest time in the window. A result with this time is never late downstream. */
  public long getMaxTimestamp() {
    return end - 1;
  }

  public Instant getStartInstant() {
    return Instant.ofEpochMilli(start);
  }

  public Instant getEndInstant() {
    return Instant.ofEpochMilli(end);
  }
}
