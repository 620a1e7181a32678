package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import dev.weir.api.sink.Erasure;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to erase one key of a keyed function.
 *
 * @param key as in {@link Erasure}
 * @param backupLocations stores in which to list the backups with the job's name, besides the
 *     schedule's
 * @param allowsEarlierInput accepts that input from before the request may still be in an earlier
 *     keyed function, or unread in a source that tells no end offsets; null is false
 */
public record ErasureRequest(
    String function,
    String key,
    @Nullable List<String> backupLocations,
    @Nullable Boolean allowsEarlierInput) {
  private static final int MAX_TEXT_LENGTH = 16 << 10;

  public ErasureRequest {
    if (backupLocations != null && backupLocations.stream().anyMatch(Objects::isNull))
      throw new ConfigurationException("backup_locations has a null element");
    if (function.length() + key.length() > MAX_TEXT_LENGTH)
      throw new ConfigurationException(
          "The function and the key have more than %d characters".formatted(MAX_TEXT_LENGTH));
  }

  public ErasureRequest(String function, String key, @Nullable List<String> backupLocations) {
    this(function, key, backupLocations, false);
  }

  public Erasure createErasure() {
    return new Erasure(function, key);
  }

  /** Throws {@link ConfigurationException} if a location is invalid. */
  public List<BackupRequest> listBackups(String jobName) {
    return Objects.requireNonNullElse(backupLocations, List.<String>of()).stream()
        .map(location -> new BackupRequest(location, jobName, null, 1))
        .toList();
  }
}
