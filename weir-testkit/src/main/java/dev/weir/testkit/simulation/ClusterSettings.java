package dev.weir.testkit.simulation;

/**
 * The machines of a simulated cluster.
 *
 * @param diskBudgetBytes the size of each worker's cache directory, or 0 for none
 */
public record ClusterSettings(
    int coordinatorCount,
    int workerCount,
    int coreCount,
    long memoryBudgetBytes,
    long diskBudgetBytes,
    long stagedOutputLimitBytes) {}
