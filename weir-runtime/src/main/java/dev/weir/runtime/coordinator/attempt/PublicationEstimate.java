package dev.weir.runtime.coordinator.attempt;

import java.time.Duration;

/** Predicts the steps of a publication from the recent ones. Without any, they take no time. */
final class PublicationEstimate {
  /** The weight that earlier publications keep at each new one. */
  private static final double DECAY = 0.5;

  private double writeNanosSum;
  private double rowCountSum;
  private double commitNanosSum;
  private double publicationCountSum;

  void recordPublication(long rowCount, long writeNanos, long commitNanos) {
    writeNanosSum = DECAY * writeNanosSum + (double) writeNanos;
    rowCountSum = DECAY * rowCountSum + (double) rowCount;
    commitNanosSum = DECAY * commitNanosSum + (double) commitNanos;
    publicationCountSum = DECAY * publicationCountSum + 1;
  }

  long estimateWriteNanos(long rowCount) {
    return (long) (writeNanosSum * (double) rowCount / Math.max(1, rowCountSum));
  }

  /** Returns how many rows can be written in {@code duration}. Without a measurement, none can. */
  long estimateRowCount(Duration duration) {
    return (long) (rowCountSum * (double) duration.toMillis() * 1e6 / Math.max(1, writeNanosSum));
  }

  long estimateCommitNanos() {
    return (long) (commitNanosSum / Math.max(1, publicationCountSum));
  }
}
