package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stop of {@code jobName}, with the ids of the earlier requests that it withdraws. */
public record StopRequest(String jobName, @Nullable String requestId, List<String> withdrawnIds) {
  /** Adds the ids that must be durable in the same write as the stop's goal. */
  JobRecord addRequestIds(JobRecord record, long savepoint) {
    return record.withWithdrawnRequestIds(withdrawnIds).withStopRequestId(requestId, savepoint);
  }
}
