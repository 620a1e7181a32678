package dev.weir.runtime.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.table.TableLocation;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the copies of tables in a {@link BackupSet}. Each copy is one object, whose name has the
 * table's id, so a listing tells which tables the store has.
 */
final class CopyNames {
  private static final int ID_LENGTH = 32;
  private static final Pattern TABLE_PATTERN =
      Pattern.compile(ObjectNames.DATA_PREFIX + "\\d{12}-e0-table-([0-9a-f]{32})-.+");

  private CopyNames() {}

  /** The id is the same in each checkpoint of the job with {@code jobId} that has the table. */
  static String computeTableId(String jobId, TableLocation location) {
    String fullName = ObjectNames.resolveName(JobRecord.getPrefix(jobId), location.formatName());
    return ContentObjects.computeDigest(fullName.getBytes(UTF_8)).substring(0, ID_LENGTH);
  }

  static String createTableName(long checkpoint, String tableId, String uniqueId) {
    return ObjectNames.createName(checkpoint, /* epoch= */ 0, "table-" + tableId + "-" + uniqueId);
  }

  static Optional<String> parseTableId(String objectName) {
    Matcher matcher = TABLE_PATTERN.matcher(objectName);
    return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
  }
}
