package dev.weir.runtime.task;

import static dev.weir.runtime.checkpoint.HeldRecords.STEP_MILLIS;

import dev.weir.runtime.checkpoint.HeldRecords;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Lets a keyed task's watermark trail that of its input, so that no checkpoint fires the timers of
 * many earlier ones. It also counts the records from which the leader derives the next limits.
 *
 * <p>Invariant: a checkpoint's limit depends only on the leader's list and on the previous
 * barrier's watermark, so all tasks of a function end the checkpoint at one watermark.
 */
final class WatermarkLimiter {
  private final NavigableMap<Long, Long> countsByLastTime = new TreeMap<>();
  private long limit;
  private long currentLastTime = -1;
  private long currentCount;

  /** Starts a checkpoint that follows {@code watermark}. {@code limits} are in ascending order. */
  void beginCheckpoint(long watermark, List<Long> limits) {
    limit =
        limits.stream()
            .filter(time -> time - STEP_MILLIS >= watermark)
            .findFirst()
            .orElse(Long.MAX_VALUE);
  }

  long getLimit() {
    return limit;
  }

  void countRecords(long recordWatermark, int count) {
    if (recordWatermark > currentLastTime || recordWatermark <= currentLastTime - STEP_MILLIS) {
      // The sentinels belong to no step.
      if (recordWatermark < Long.MIN_VALUE + 2 * STEP_MILLIS
          || recordWatermark > Long.MAX_VALUE - STEP_MILLIS) return;
      closeStep();
      currentLastTime = (Math.floorDiv(recordWatermark, STEP_MILLIS) + 1) * STEP_MILLIS - 1;
    }
    currentCount += count;
  }

  /** Returns the records since the last call that are still ahead of {@code watermark}. */
  HeldRecords takeHeldRecords(long watermark) {
    closeStep();
    NavigableMap<Long, Long> held = countsByLastTime.tailMap(watermark, false);
    HeldRecords records =
        HeldRecords.fromCounts(held, held.values().stream().mapToLong(Long::longValue).sum());
    countsByLastTime.clear();
    return records;
  }

  private void closeStep() {
    if (currentCount > 0) countsByLastTime.merge(currentLastTime, currentCount, Long::sum);
    currentCount = 0;
    if (countsByLastTime.size() <= HeldRecords.MAX_STEP_COUNT) return;
    HeldRecords joined = HeldRecords.fromCounts(countsByLastTime, 0);
    countsByLastTime.clear();
    joined.addTo(countsByLastTime);
  }
}
