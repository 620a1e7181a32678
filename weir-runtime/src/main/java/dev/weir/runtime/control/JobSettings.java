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
 */
public record JobSettings(
    int parallelism,
    long checkpointIntervalMillis,
    int minWorkerCount,
    Map<String, Boolean> clockJumpDecisions) {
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
    clockJumpDecisions = Collections.unmodifiableSortedMap(new TreeMap<>(clockJumpDecisions));
  }

  public JobSettings withParallelism(int newParallelism) {
    return new JobSettings(
        newParallelism, checkpointIntervalMillis, minWorkerCount, clockJumpDecisions);
  }
}
