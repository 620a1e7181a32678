package dev.weir.runtime.task;

import java.time.Duration;

/**
 * The number of records that a source task reads at a time. The task checks its credit only between
 * reads, so one read can exceed a window by its whole size, and a barrier then waits behind those
 * records. The limit therefore stays near what recent reads have used, and does not grow without
 * credit (journal/alignment.md).
 */
final class ReadLimit {
  static final int MAX_RECORD_COUNT = 2048;
  private static final long MAX_READ_NANOS = Duration.ofMillis(10).toNanos();

  private int recordCount = 64;

  int getRecordCount() {
    return recordCount;
  }

  /**
   * Adapts the limit to a read of {@code readCount} records. After it, some channel had no credit
   * if {@code isBlocked}, and far more in flight than its window if {@code isOverdrawn}.
   */
  void recordRead(int readCount, long durationNanos, boolean isBlocked, boolean isOverdrawn) {
    if (isOverdrawn) {
      recordCount = Math.max(1, recordCount / 4);
    } else if (durationNanos > MAX_READ_NANOS || (readCount > 0 && readCount < recordCount / 4)) {
      recordCount = Math.max(1, recordCount / 2);
    } else if (readCount >= recordCount && !isBlocked) {
      recordCount = Math.min(MAX_RECORD_COUNT, recordCount * 2);
    }
  }
}
