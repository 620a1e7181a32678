package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.RequestException;
import dev.weir.runtime.platform.MetadataStore;
import java.util.Optional;

/**
 * Keeps a job's record small enough for the metadata store, because a write that cannot succeed
 * would block all later ones. Only requests grow a record without bound, so they are refused first.
 */
public final class RecordLimit {
  private static final int MAX_HALT_MESSAGE_LENGTH = 2000;

  /** Leaves room for an attempt's checkpoints, and for a halt message of escaped characters. */
  private static final int MAX_ATTEMPT_BYTES = MetadataStore.MAX_VALUE_BYTES - 15_000;

  /** Also leaves room for the savepoints of the requests that are in progress. */
  private static final int MAX_REQUEST_BYTES = MAX_ATTEMPT_BYTES - 5_000;

  private RecordLimit() {}

  /** Refuses a request that would lead to {@code record}, or add a savepoint to it. */
  public static void checkRequest(JobRecord record) {
    Optional<String> excess = findExcess(record, MAX_REQUEST_BYTES);
    if (excess.isPresent())
      throw new RequestException(RequestException.Reason.REFUSED, excess.get());
  }

  static boolean fitsRequestLimit(JobRecord record) {
    return findExcess(record, MAX_REQUEST_BYTES).isEmpty();
  }

  /** Returns why no attempt can start from {@code record}, which an earlier release has filled. */
  static Optional<String> findAttemptExcess(JobRecord record) {
    return findExcess(record, MAX_ATTEMPT_BYTES);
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

  private static Optional<String> findExcess(JobRecord record, int maxByteCount) {
    int byteCount = JobRecord.FORMAT.encodeDocument(record).length;
    return byteCount <= maxByteCount
        ? Optional.empty()
        : Optional.of(
            ("The record of the job %s needs %d bytes in the metadata store, and the limit is %d."
                    + " Delete savepoints, or replace --on-clock-jump decisions on single records by ranges.")
                .formatted(record.name(), byteCount, maxByteCount));
  }
}
