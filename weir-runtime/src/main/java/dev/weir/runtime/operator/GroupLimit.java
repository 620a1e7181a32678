package dev.weir.runtime.operator;

import dev.weir.runtime.exchange.ShuffleWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How many groups a {@link GroupingOperator} may hold. They take no credit, but all precede the
 * next barrier. So they are limited by what a group of the latest emission cost: the time in this
 * task, and the bytes in each shuffle.
 */
public final class GroupLimit {
  private static final long MAX_EMISSION_NANOS = Duration.ofMillis(150).toNanos();

  /** With one window, a table would overflow several times in each flush period. */
  private static final int WINDOWS_PER_TABLE = 2;

  private final List<ShuffleWriter<?>> writers;
  private final LongSupplier clock;
  private double[] bytesPerGroupByWriter = new double[0];
  private double nanosPerGroup;

  /** {@code writers} is a view of all writers of the task, which is complete before any record. */
  public GroupLimit(List<ShuffleWriter<?>> writers, LongSupplier clock) {
    this.writers = writers;
    this.clock = clock;
  }

  /** Runs {@code emission}, which emits {@code groupCount} groups, and records their cost. */
  void measureEmission(int groupCount, Runnable emission) {
    long[] startByteCounts =
        writers.stream().mapToLong(ShuffleWriter::getWrittenByteCount).toArray();
    long startNanos = clock.getAsLong();
    emission.run();
    if (groupCount == 0) return;
    nanosPerGroup = (double) (clock.getAsLong() - startNanos) / groupCount;
    bytesPerGroupByWriter = new double[startByteCounts.length];
    for (int index = 0; index < startByteCounts.length; index++) {
      long byteCount = writers.get(index).getWrittenByteCount() - startByteCounts[index];
      bytesPerGroupByWriter[index] = (double) byteCount / groupCount;
    }
  }

  /** Returns the limit for the current send windows, or {@link Integer#MAX_VALUE} for none. */
  int computeMaxGroupCount() {
    double groupCount = nanosPerGroup > 0 ? MAX_EMISSION_NANOS / nanosPerGroup : Integer.MAX_VALUE;
    for (int index = 0; index < bytesPerGroupByWriter.length; index++) {
      if (bytesPerGroupByWriter[index] <= 0) continue;
      long maxBytes = WINDOWS_PER_TABLE * writers.get(index).getWindowShareBytes();
      groupCount = Math.min(groupCount, maxBytes / bytesPerGroupByWriter[index]);
    }
    return (int) groupCount;
  }
}
