package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import dev.weir.state.KeyGroups;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings that do not affect results.
 *
 * @param parallelism the task count of each stage
 * @param minWorkerCount the job waits while fewer workers are available
 * @param clockJumpDecisions see {@link ClockJumpDecisions}
 * @param jobMemoryBytes the declared heap on each worker; 0 in a request selects the default, and
 *     in a job record before version 4 reserves nothing
 */
public record JobSettings(
    int parallelism,
    long checkpointIntervalMillis,
    int minWorkerCount,
    Map<String, Boolean> clockJumpDecisions,
    long jobMemoryBytes) {
  public static final long DEFAULT_JOB_MEMORY_BYTES = 8 << 20;

  private static final long MAX_JOB_MEMORY_BYTES = 1L << 40;

  /** The least reservation for one task of each stage. See journal/declared-heap.md. */
  private static final long BYTES_PER_TASK_INDEX = 256 << 10;

  /** Creates settings with the default job memory. */
  public JobSettings(
      int parallelism,
      long checkpointIntervalMillis,
      int minWorkerCount,
      Map<String, Boolean> clockJumpDecisions) {
    this(
        parallelism,
        checkpointIntervalMillis,
        minWorkerCount,
        clockJumpDecisions,
        DEFAULT_JOB_MEMORY_BYTES);
  }

  public JobSettings {
    if (parallelism < 1 || parallelism > KeyGroups.COUNT) {
      throw new ConfigurationException(
          "--parallelism=%d is not between 1 and %d".formatted(parallelism, KeyGroups.COUNT));
    }
    if (checkpointIntervalMillis < 10 || checkpointIntervalMillis > Duration.ofDays(1).toMillis()) {
      throw new ConfigurationException(
          "--checkpoint-interval=%dms is not between 10ms and 1d"
              .formatted(checkpointIntervalMillis));
    }
    if (minWorkerCount < 1)
      throw new ConfigurationException("--min-workers=%d is below 1".formatted(minWorkerCount));
    if (jobMemoryBytes < 0 || jobMemoryBytes > MAX_JOB_MEMORY_BYTES)
      throw new ConfigurationException(
          "--job-memory=%d is not between 0 and 1024g".formatted(jobMemoryBytes));
    clockJumpDecisions = Collections.unmodifiableSortedMap(new TreeMap<>(clockJumpDecisions));
  }

  public JobSettings withParallelism(int newParallelism) {
    return new JobSettings(
            newParallelism,
            checkpointIntervalMillis,
            minWorkerCount,
            clockJumpDecisions,
            jobMemoryBytes)
        .withMemoryDeclared();
  }

  /** Returns these settings without the clock jump decisions that name an offset. */
  public JobSettings withoutRecordDecisions() {
    Map<String, Boolean> decisions = new TreeMap<>(clockJumpDecisions);
    decisions.keySet().removeIf(ClockJumpDecisions::isRecordKey);
    return withDecisions(decisions);
  }

  public JobSettings withDecisions(Map<String, Boolean> decisions) {
    return new JobSettings(
        parallelism, checkpointIntervalMillis, minWorkerCount, decisions, jobMemoryBytes);
  }

  /** Returns these settings, with the default job memory if they declare none. */
  public JobSettings withMemoryDeclared() {
    return jobMemoryBytes > 0
        ? this
        : new JobSettings(
            parallelism, checkpointIntervalMillis, minWorkerCount, clockJumpDecisions);
  }

  /**
   * Returns the heap to reserve on each worker, so that any {@code minWorkerCount} can run the job.
   */
  public long computeReservedBytes() {
    return jobMemoryBytes == 0
        ? 0
        : Math.max(
            jobMemoryBytes, Math.ceilDiv(parallelism, minWorkerCount) * BYTES_PER_TASK_INDEX);
  }
}
