package dev.weir.state;

import dev.weir.api.internal.HeapBudget;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The resources of a {@link TieredStateBackend}, which all of its stores share.
 *
 * @param cacheDirectory holds local copies of snapshot objects; null disables the disk cache. No
 *     other backend may use it at the same time.
 * @param memoryBudgetBytes seven eighths are native memory for rows; the rest is heap for indexes
 * @param diskBudgetBytes the limit of {@code cacheDirectory}
 * @param timerHeapBytes the heap for the lists that order timers
 */
public record StateSettings(
    @Nullable Path cacheDirectory,
    long memoryBudgetBytes,
    long diskBudgetBytes,
    long timerHeapBytes) {
  /** Gives the timers their part of the heap. */
  public StateSettings(
      @Nullable Path cacheDirectory, long memoryBudgetBytes, long diskBudgetBytes) {
    this(
        cacheDirectory, memoryBudgetBytes, diskBudgetBytes, HeapBudget.TIMER_LISTS.getLimitBytes());
  }

  public StateSettings {
    if (memoryBudgetBytes <= 0 || diskBudgetBytes < 0) {
      throw new IllegalArgumentException(
          "memoryBudgetBytes=%d must be positive, and diskBudgetBytes=%d must not be negative"
              .formatted(memoryBudgetBytes, diskBudgetBytes));
    }
  }
}
