package dev.weir.tools.verify;

import dev.weir.tools.io.Row;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.VerificationException;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that, within one split, checkpoints, a window's revisions and a feeder's alarms ascend.
 */
final class RowOrderChecker {
  private record WindowKey(long meterId, long start) {}

  private final Map<WindowKey, Long> lastRevisions = new HashMap<>(); // Only of corrected windows.
  private final Map<Long, Long> lastAlarmMinutes = new HashMap<>();
  private long lastCheckpoint;

  void checkRow(Row row, long checkpoint) {
    if (checkpoint < lastCheckpoint || !recordPosition(row)) {
      throw new VerificationException(
          "a row of checkpoint %d is repeated or out of order: %s".formatted(checkpoint, row));
    }
    lastCheckpoint = checkpoint;
  }

  private boolean recordPosition(Row row) {
    if (row.getStream() == RowStream.ALARMS) {
      Long lastMinute = lastAlarmMinutes.put(row.getValue(0), row.getValue(1));
      return lastMinute == null || lastMinute < row.getValue(1);
    }
    if (row.getStream() != RowStream.USAGE) return true;
    WindowKey key = new WindowKey(row.getValue(0), row.getValue(1));
    long revision = row.getValue(2);
    Long lastRevision = revision == 0 ? lastRevisions.get(key) : lastRevisions.put(key, revision);
    return lastRevision == null || lastRevision < revision;
  }
}
