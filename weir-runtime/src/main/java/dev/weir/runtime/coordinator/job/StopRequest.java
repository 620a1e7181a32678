package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.RequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stop that has no answer yet. Used in the leader's event loop. */
public final class StopRequest {
  private final String jobName;
  private final @Nullable String requestId;
  private final List<String> withdrawnIds;
  private boolean isWithdrawn;

  /** {@code withdrawnIds} are the ids of the earlier requests that this stop withdraws. */
  public StopRequest(String jobName, @Nullable String requestId, List<String> withdrawnIds) {
    this.jobName = jobName;
    this.requestId = requestId;
    this.withdrawnIds = withdrawnIds;
  }

  public String getJobName() {
    return jobName;
  }

  @Nullable String getRequestId() {
    return requestId;
  }

  void withdrawStop() {
    isWithdrawn = true;
  }

  void checkNotWithdrawn() {
    if (isWithdrawn)
      throw new RequestException(
          RequestException.Reason.REFUSED,
          "A cancel has withdrawn this stop. Run the command again to apply it.");
  }

  /** Adds the ids that must be durable in the same write as the stop's goal. */
  JobRecord addRequestIds(JobRecord record, long savepoint) {
    return record.withWithdrawnRequestIds(withdrawnIds).withStopRequestId(requestId, savepoint);
  }
}
