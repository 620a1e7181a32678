package dev.weir.runtime.worker;

/**
 * The identity and limits of a worker.
 *
 * @param name unique in the cluster, and the same after a restart
 * @param stagedOutputLimitBytes the output that all jobs, in equal shares, may stage for one
 *     checkpoint each; the heap must hold three times as much
 */
public record WorkerSettings(String name, long pid, int coreCount, long stagedOutputLimitBytes) {}
