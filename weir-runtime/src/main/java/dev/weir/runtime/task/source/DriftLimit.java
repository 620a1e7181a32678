package dev.weir.runtime.task.source;

/**
 * Decides how far in event time a partition may run ahead of the {@link
 * dev.weir.runtime.exchange.Pace}.
 *
 * <p>Saturated sources get equal shares of the job's capacity, so a partition with six times the
 * traffic would replay at a sixth of the speed, and output lag is that of the slowest partition.
 * During a replay, a partition therefore advances only a little more than the pace does. The lead
 * grows with the pace's advance, so a long backlog soon has the job's own limit (journal/scale.md).
 *
 * <p>Invariant: the limit is positive in a replay, so the partition that sets the pace never waits.
 *
 * @param maxDriftMillis the job's limit, which always applies
 * @param restoredWatermark the job watermark of the restored checkpoint, or {@link Long#MIN_VALUE}
 * @param replayDriftMillis the limit at the start of a replay
 */
record DriftLimit(long maxDriftMillis, long restoredWatermark, long replayDriftMillis) {
  private static final int ADVANCE_PER_EXTRA_DRIFT = 4;

  /**
   * Returns the limit of a replaying partition that was restored at {@code partitionWatermark}. It
   * keeps the lead that it had in the checkpoint, because the partitions' clocks may differ.
   */
  long computeReplayLimit(long partitionWatermark, long paceWatermark) {
    if (restoredWatermark == Long.MIN_VALUE || partitionWatermark < restoredWatermark)
      return maxDriftMillis;
    // Doubles do not overflow with the sentinel watermarks.
    double leadMillis = (double) partitionWatermark - restoredWatermark;
    double advanceMillis = Math.max(0, (double) paceWatermark - restoredWatermark);
    return (long)
        Math.min(
            (double) maxDriftMillis,
            leadMillis + replayDriftMillis + advanceMillis / ADVANCE_PER_EXTRA_DRIFT);
  }

  /** Returns the job's limit alone. */
  DriftLimit withoutReplayLimit() {
    return new DriftLimit(maxDriftMillis, Long.MIN_VALUE, replayDriftMillis);
  }

  /** Returns the advance from {@code paceWatermark} after which other tasks must be told. */
  long computeReportStep(long paceWatermark, boolean isReplaying) {
    return (isReplaying ? computeReplayLimit(restoredWatermark, paceWatermark) : maxDriftMillis)
        / 4;
  }
}
