package dev.weir.runtime.task;

/**
 * Estimates the range of sequences that one task of an ordered function applies in a target time,
 * and whose records fit into its heap. The sources stay within the smallest such range, so a
 * barrier waits about that long.
 */
final class OrderWindowEstimator {
  /** A slow function gets this many records for each task, so that its tasks run in parallel. */
  private static final int MIN_RECORD_COUNT = 2;

  /** The totals cover at least this many records, because keys reach a task at random. */
  private static final int SAMPLE_RECORD_COUNT = 8;

  private final long targetNanos;
  private double sequenceCount;
  private double recordCount;
  private double byteCount;
  private double elapsedNanos;
  private double busyNanos;

  OrderWindowEstimator(long targetNanos) {
    this.targetNanos = targetNanos;
  }

  void addBytes(long count) {
    byteCount += count;
  }

  /** Adds records that took {@code elapsed} nanoseconds, for {@code busy} of which the task ran. */
  void addRecords(long count, long elapsed, long busy) {
    recordCount += (double) count;
    elapsedNanos += (double) elapsed;
    busyNanos += (double) busy;
  }

  /** Adds the sequences that the added records have covered, and returns the window size. */
  long computeWindowSize(long coveredCount, long limitBytes) {
    sequenceCount += (double) coveredCount;
    double budgetNanos =
        Math.max((double) targetNanos, MIN_RECORD_COUNT * busyNanos / Math.max(1, recordCount));
    double load = Math.max(elapsedNanos / budgetNanos, byteCount / (double) limitBytes);
    long windowSize = (long) (sequenceCount / load);
    double weight = Math.max(1 / load, SAMPLE_RECORD_COUNT / recordCount);
    if (weight < 1) {
      sequenceCount *= weight;
      recordCount *= weight;
      byteCount *= weight;
      elapsedNanos *= weight;
      busyNanos *= weight;
    }
    return windowSize;
  }
}
