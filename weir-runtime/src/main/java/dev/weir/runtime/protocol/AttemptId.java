package dev.weir.runtime.protocol;

/** One run of a job's tasks, from a deployment to the next recovery. */
public record AttemptId(String jobId, long epoch) {}
