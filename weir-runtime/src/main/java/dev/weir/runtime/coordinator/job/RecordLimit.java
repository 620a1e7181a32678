package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.JobSpec;
import dev.weir.runtime.checkpoint.RecordJson;
import dev.weir.runtime.checkpoint.SavepointLog;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.platform.MetadataStore;
import java.util.List;

/**
 * Keeps a job's record small enough for the metadata store, because a write that cannot succeed
 * would block all later ones. Only requests grow a record without bound, so they are refused first.
 */
public final class RecordLimit {
  private static final int MAX_HALT_MESSAGE_LENGTH = 2000;

  /**
   * Leaves room for the sinks' positions and backlog, request ids, cold starts, backup targets, and
   * a halt message.
   */
  private static final int MAX_REQUEST_BYTES = MetadataStore.MAX_VALUE_BYTES - 20_000;

  private RecordLimit() {}

  /** Refuses a request that would lead to {@code record}, or add a savepoint to it. */
  public static void checkRequest(JobRecord record) {
    JobSpec.Target target = record.spec().target();
    JobRecord applied =
        target == null
            ? record
            : record.withConfiguration(target.configuration()).withOutcome(JobSpec.Outcome.APPLIED);
    int byteCount =
        Math.max(
            RecordJson.encodeRecord(
                        applied.withCheckpoints(applied.checkpoints().withOnlySinks(List.of())))
                    .length
                - countReservedBytes(applied),
            JobRecord.FORMAT.encodeDocument(record).length);
    if (byteCount > MAX_REQUEST_BYTES)
      throw RequestException.createRefusal(
          "The record of the job %s needs %d bytes in the metadata store, and the limit is %d. Delete savepoints, or replace --on-clock-jump decisions on single records by ranges."
              .formatted(record.name(), byteCount, MAX_REQUEST_BYTES));
  }

  private static int countReservedBytes(JobRecord record) {
    SavepointLog targets =
        new SavepointLog(List.of(), List.of(), record.savepointLog().backupTargetIds());
    return RecordJson.encodeRecord(record.coldStarts()).length
        + RecordJson.encodeRecord(targets).length;
  }

  /** Keeps both ends of a long message: they have the position and the next step. */
  static String abbreviateMessage(String message) {
    int endLength = MAX_HALT_MESSAGE_LENGTH / 2;
    return message.length() <= MAX_HALT_MESSAGE_LENGTH
        ? message
        : message.substring(0, message.offsetByCodePoints(endLength, -1))
            + " ... "
            + message.substring(message.offsetByCodePoints(message.length() - endLength, 1));
  }
}
