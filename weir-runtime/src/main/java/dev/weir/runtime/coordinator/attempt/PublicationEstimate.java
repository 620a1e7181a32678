package dev.weir.runtime.coordinator.attempt;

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

  long estimateCommitNanos() {
    return (long) (commitNanosSum / Math.max(1, publicationCountSum));
  }
}
