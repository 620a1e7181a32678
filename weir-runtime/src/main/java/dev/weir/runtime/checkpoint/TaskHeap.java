package dev.weir.runtime.checkpoint;

import java.util.Collection;

/**
 * Estimates the heap that tasks hold without any load. The sizes are lower bounds, so that no job
 * waits that could run. See journal/bug-high-parallelism-ends-worker.md.
 */
public final class TaskHeap {
  private static final long SOURCE_BYTES = 5 << 10;
  private static final long FUNCTION_BYTES = 34 << 10;
  private static final long TIME_MAP_BYTES = 6 << 10;

  /** The arrays of a shuffle writer have an element for each receiving task. */
  private static final long CHANNEL_BYTES = 12;

  private static final long IDLE_WORKER_BYTES = 14 << 20;

  private TaskHeap() {}

  /** Returns the size of one task of each stage together. */
  public static long estimateTaskBytes(CheckpointManifest manifest, int parallelism) {
    return estimateTaskBytes(
        manifest.sources().size(), manifest.shape().operators().values(), parallelism);
  }

  public static long estimateTaskBytes(
      int sourceCount, Collection<JobShape.OperatorShape> operators, int parallelism) {
    long timeMapCount =
        operators.stream()
            .flatMap(operator -> operator.states().values().stream())
            .filter(JobShape.StateShape::isTimeMap)
            .count();
    return sourceCount * SOURCE_BYTES
        + operators.size() * (FUNCTION_BYTES + parallelism * CHANNEL_BYTES)
        + timeMapCount * TIME_MAP_BYTES;
  }

  /** Returns what {@code reservedBytes} leave of the old generation, 5/6 of the heap. */
  public static long computeAvailableBytes(long heapBytes, long reservedBytes) {
    return Math.max(0, heapBytes / 6 * 5 - IDLE_WORKER_BYTES - reservedBytes);
  }
}
