package dev.weir.runtime.worker;

/**
 * The identity and limits of a worker.
 *
 * @param name unique in the cluster, and the same after a restart
 * @param stagedOutputLimitBytes the output that all jobs, in equal shares, may stage for one
 *     checkpoint each; above it, staged output spills to the snapshot store
 */
public record WorkerSettings(String name, long pid, int coreCount, long stagedOutputLimitBytes) {}
