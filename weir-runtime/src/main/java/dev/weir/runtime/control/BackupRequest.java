package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import org.jspecify.annotations.Nullable;

/**
 * A request to copy a checkpoint of a job to another store.
 *
 * @param location an absolute directory or {@code s3://BUCKET/PREFIX}
 * @param name under which the store has the job's backups
 * @param savepoint the savepoint to copy, or null for the latest saved checkpoint
 * @param keptCount the latest backups of that name that remain afterwards
 */
public record BackupRequest(String location, String name, @Nullable Long savepoint, int keptCount) {
  public static final int MAX_KEPT_COUNT = 100;
  private static final int MAX_LOCATION_LENGTH = 1000;

  public BackupRequest {
    if (location.length() > MAX_LOCATION_LENGTH || !location.matches("/.*|s3://[\\w.-]+(/.*)?"))
      // The value is not repeated, because it may hold a secret.
      throw new ConfigurationException(
          "Invalid backup location: expected an absolute directory or s3://BUCKET/PREFIX, of at most %d characters"
              .formatted(MAX_LOCATION_LENGTH));
    var _ = SavepointOrigin.createBackupId(name);
    if (keptCount < 1 || keptCount > MAX_KEPT_COUNT)
      throw new ConfigurationException(
          "The count of backups to keep is %d; expected 1 to %d"
              .formatted(keptCount, MAX_KEPT_COUNT));
  }
}
