package dev.weir.runtime.protocol;

/** The latest attempt of a job that has given a worker's process tasks. */
public record LastDeployment(long epoch, boolean isPrimary) {}
