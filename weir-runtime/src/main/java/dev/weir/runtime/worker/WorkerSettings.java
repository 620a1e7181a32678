package dev.weir.runtime.worker;

import dev.weir.runtime.read.ReadSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The identity and limits of a worker.
 *
 * @param name unique in the cluster, and the same after a restart
 * @param heapBytes the maximum heap, which limits the jobs that the leader places on the worker
 * @param stagedOutputLimitBytes the output that all jobs, in equal shares, may stage for one
 *     checkpoint each; above it, staged output spills to the snapshot store
 * @param cacheDirectory the directory of the state's disk cache, or null if there is none
 */
public record WorkerSettings(
    String name,
    long pid,
    int coreCount,
    long heapBytes,
    long stagedOutputLimitBytes,
    @Nullable Path cacheDirectory,
    ReadSettings reads) {
  /** Creates the settings of a worker that no client can reach. */
  public WorkerSettings(
      String name,
      long pid,
      int coreCount,
      long heapBytes,
      long stagedOutputLimitBytes,
      @Nullable Path cacheDirectory) {
    this(
        name, pid, coreCount, heapBytes, stagedOutputLimitBytes, cacheDirectory, ReadSettings.NONE);
  }
}
