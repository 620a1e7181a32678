package dev.weir.runtime.control;

import dev.weir.api.ConfigurationException;
import dev.weir.state.storage.ObjectNames;
import java.util.regex.Pattern;

/**
 * A savepoint of another job. Its objects are copied.
 *
 * @param jobName a job of this cluster, or else the id of a job in the snapshot store, of which any
 *     stored checkpoint may be named
 * @param isInputReplaced whether to read the new job's input from its start instead of from the
 *     saved positions
 * @param isOldOutputIgnored whether a job that is named by its id may be continued although its
 *     output does not end exactly at {@code checkpoint}
 */
public record SavepointOrigin(
    String jobName, long checkpoint, boolean isInputReplaced, boolean isOldOutputIgnored) {

  /** Starts the job id of an import. No job's name or id starts with an underscore. */
  public static final String IMPORT_ID_PREFIX = ObjectNames.IMPORT_ID_PREFIX;

  public static final String BACKUP_ID_PREFIX = "_backup-";

  /** The details of a position in an import from rows, which no source can continue. */
  public static final String IMPORT_POSITION = "import/1";

  /** An import that has an object below this prefix is read in place, and not copied. */
  public static final String SHARED_IMPORT_PREFIX = "shared/";

  private static final Pattern IMPORT_NAME_PATTERN = Pattern.compile("[\\w-]{1,63}");

  /** Returns the job id under which a store has the backups named {@code backupName}. */
  public static String createBackupId(String backupName) {
    if (!JobSubmission.isValidName(backupName))
      throw new ConfigurationException(
          "Invalid backup name: expected 1 to 63 letters, digits, '.', '-' or '_', starting with a letter or digit");
    return BACKUP_ID_PREFIX + backupName;
  }

  /** An import is the only checkpoint of a job that has no record and no output. */
  public static SavepointOrigin forImport(String importName, boolean isInputReplaced) {
    if (!IMPORT_NAME_PATTERN.matcher(importName).matches())
      throw new ConfigurationException(
          "Invalid import name: expected 1 to 63 letters, digits, '-' or '_'");
    return new SavepointOrigin(
        IMPORT_ID_PREFIX + importName,
        /* checkpoint= */ 1,
        isInputReplaced,
        /* isOldOutputIgnored= */ true);
  }
}
