package dev.weir.benchmarks.tunedmeter;

import dev.weir.api.codec.BinaryInput;
import dev.weir.api.codec.BinaryOutput;

/** The UTC-aligned periods of the job. All times are non-negative epoch milliseconds. */
final class Intervals {
  static final long READING_MILLIS = 15_000;
  static final long MINUTE_MILLIS = 60_000;
  static final long WINDOW_MILLIS = 900_000;

  private Intervals() {}

  static long computeMinuteEnd(long timestamp) {
    return (timestamp / MINUTE_MILLIS + 1) * MINUTE_MILLIS;
  }

  static long computeWindowEnd(long timestamp) {
    return (timestamp / WINDOW_MILLIS + 1) * WINDOW_MILLIS;
  }

  /** Writes a window end, or 0, in four bytes. */
  static void writeWindowEnd(long windowEnd, BinaryOutput output) {
    output.writeInt((int) (windowEnd / WINDOW_MILLIS));
  }

  static long readWindowEnd(BinaryInput input) {
    return input.readInt() * WINDOW_MILLIS;
  }
}
