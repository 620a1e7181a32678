package dev.weir.api.read;

import java.time.Instant;
import java.util.stream.LongStream;

/** The epoch milliseconds from {@code firstTime} to {@code lastTime}, both inclusive. */
public record TimeRange(long firstTime, long lastTime) {
  /** The most times that {@link #listTimes} returns. */
  public static final int MAX_TIME_COUNT = 4096;

  public TimeRange {
    if (lastTime < firstTime) {
      throw new IllegalArgumentException(
          "The range ends at %s, before its start at %s"
              .formatted(Instant.ofEpochMilli(lastTime), Instant.ofEpochMilli(firstTime)));
    }
  }

  /**
   * Returns the multiples of {@code stepMillis} in this range, in ascending order.
   *
   * @throws IllegalArgumentException if there are more than {@link #MAX_TIME_COUNT}
   */
  public long[] listTimes(long stepMillis) {
    long firstIndex = Math.ceilDiv(firstTime, stepMillis);
    long lastIndex = Math.floorDiv(lastTime, stepMillis);
    if (lastIndex >= firstIndex
        && Long.compareUnsigned(lastIndex - firstIndex, MAX_TIME_COUNT) >= 0) {
      throw new IllegalArgumentException(
          "The range has more than %d steps of %d ms; request a shorter one"
              .formatted(MAX_TIME_COUNT, stepMillis));
    }
    return LongStream.rangeClosed(firstIndex, lastIndex).map(index -> index * stepMillis).toArray();
  }
}
