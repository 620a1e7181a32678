package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.JobSubmission;
import dev.weir.runtime.control.RequestException;
import org.jspecify.annotations.Nullable;

/**
 * A submission or upgrade that has no answer yet. It may wait for a store long before its {@link
 * Preparation} begins, so a later cancel or stop withdraws it. Used in the leader's event loop.
 */
public final class PendingSubmission {
  private final JobSubmission submission;
  private final @Nullable String requestId;
  private @Nullable String withdrawalMessage;

  public PendingSubmission(JobSubmission submission, @Nullable String requestId) {
    this.submission = submission;
    this.requestId = requestId;
  }

  public @Nullable String getRequestId() {
    return requestId;
  }

  public JobSubmission getSubmission() {
    return submission;
  }

  /** Prevents the preparation, if it has not begun. The request then fails with {@code message}. */
  public void withdrawSubmission(String message) {
    withdrawalMessage = message;
  }

  void checkNotWithdrawn(JobRecord record) {
    if (withdrawalMessage != null)
      throw new RequestException(RequestException.Reason.REFUSED, withdrawalMessage);
    checkIdNotWithdrawn(record, requestId);
  }

  static void checkIdNotWithdrawn(JobRecord record, @Nullable String requestId) {
    if (record.hasWithdrawnRequestId(requestId) || record.hasRefusedRequestId(requestId))
      throw new RequestException(
          RequestException.Reason.REFUSED,
          "An earlier attempt of this request was refused, or a cancel or stop has withdrawn it. Run the command again, or use a new request_id.");
  }
}
