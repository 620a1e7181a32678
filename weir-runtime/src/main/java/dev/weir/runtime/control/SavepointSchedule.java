package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The savepoints that a running job takes by itself.
 *
 * @param keptCount the latest of them that remain. A count, unlike an age, deletes nothing while no
 *     new savepoint succeeds, or after a jump of the clock.
 * @param backup the backup that follows each one, or null
 */
public record SavepointSchedule(
    long intervalMillis, int keptCount, @Nullable BackupRequest backup) {
  /** Leaves room for other savepoints within a job's limit. */
  public static final int MAX_KEPT_COUNT = 90;

  public SavepointSchedule {
    if (intervalMillis < 1000 || intervalMillis > Duration.ofDays(366).toMillis())
      throw new ConfigurationException(
          "The interval of savepoints is %d ms; expected 1s to 366d".formatted(intervalMillis));
    if (keptCount < 1 || keptCount > MAX_KEPT_COUNT)
      throw new ConfigurationException(
          "The count of savepoints to keep is %d; expected 1 to %d"
              .formatted(keptCount, MAX_KEPT_COUNT));
    if (backup != null && backup.savepoint() != null)
      throw new ConfigurationException("A scheduled backup cannot name a savepoint");
  }
}
