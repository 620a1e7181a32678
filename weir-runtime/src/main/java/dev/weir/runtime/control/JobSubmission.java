package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request to start a job, or to continue one that is not running.
 *
 * @param isUpgrade whether parameters may differ from the saved ones; they may only if the job was
 *     stopped with a savepoint
 * @param origin the savepoint whose state a new job starts with, or null
 */
public record JobSubmission(
    String name,
    JobDefinition definition,
    JobSettings settings,
    boolean isUpgrade,
    @Nullable SavepointOrigin origin) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  public JobSubmission {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new ConfigurationException(
          "Invalid job name: expected 1 to 63 letters, digits, '.', '-' or '_'");
    }
  }
}
