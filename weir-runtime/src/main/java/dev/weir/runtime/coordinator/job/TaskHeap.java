package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.coordinator.membership.WorkerSession;

/**
 * Estimates the heap that tasks hold without any load. The sizes are lower bounds, so that no job
 * waits that could run. See journal/bug-high-parallelism-ends-worker.md.
 */
final class TaskHeap {
  private static final long SOURCE_BYTES = 5 << 10;
  private static final long FUNCTION_BYTES = 34 << 10;
  private static final long TIME_MAP_BYTES = 6 << 10;

  /** The arrays of a shuffle writer have an element for each receiving task. */
  private static final long CHANNEL_BYTES = 12;

  private static final long IDLE_WORKER_BYTES = 14 << 20;

  private TaskHeap() {}

  /** Returns the size of one task of each stage together. */
  static long estimateTaskBytes(CheckpointManifest manifest, int parallelism) {
    long timeMapCount =
        manifest.shape().operators().values().stream()
            .flatMap(operator -> operator.states().values().stream())
            .filter(JobShape.StateShape::isTimeMap)
            .count();
    return manifest.sources().size() * SOURCE_BYTES
        + manifest.operators().size() * (FUNCTION_BYTES + parallelism * CHANNEL_BYTES)
        + timeMapCount * TIME_MAP_BYTES;
  }

  /** Returns what other jobs leave to {@code jobId} of the old generation, 5/6 of the heap. */
  static long computeAvailableBytes(WorkerSession worker, String jobId) {
    return Math.max(
        0, worker.getHeapBytes() / 6 * 5 - IDLE_WORKER_BYTES - worker.sumOtherTaskBytes(jobId));
  }
}
