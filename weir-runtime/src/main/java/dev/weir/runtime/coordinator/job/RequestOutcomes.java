package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.control.RequestException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives all attempts of a request one outcome. Runs in the leader's event loop.
 *
 * <p>Invariant: one attempt of a request runs at a time, and its acceptance or refusal is in the
 * job's record before it is reported. The operation itself records the acceptance, together with
 * its change. An outage is no outcome, so a later attempt runs again.
 */
public final class RequestOutcomes<T extends @Nullable Object> {
  private record RequestKey(String jobName, String requestId) {}

  private final Map<String, JobController> jobsByName;
  private final Map<RequestKey, CompletableFuture<T>> pendingResults = new HashMap<>();

  public RequestOutcomes(Map<String, JobController> jobsByName) {
    this.jobsByName = jobsByName;
  }

  /** Starts {@code operation}, unless an attempt with {@code requestId} runs or was refused. */
  public CompletableFuture<T> runAttempt(
      String jobName, @Nullable String requestId, Supplier<CompletableFuture<T>> operation) {
    if (requestId == null) return startOperation(operation);
    RequestKey key = new RequestKey(jobName, requestId);
    CompletableFuture<T> pendingResult = pendingResults.get(key);
    if (pendingResult != null) return pendingResult;
    CompletableFuture<T> result =
        startOperation(
                () -> {
                  checkNotRefused(key);
                  return operation.get();
                })
            .exceptionallyCompose(
                failure ->
                    recordIfRefusal(key, failure.getCause())
                        .thenCompose(_ -> CompletableFuture.<T>failedFuture(failure)));
    pendingResults.put(key, result);
    var _ = result.whenComplete((_, _) -> pendingResults.remove(key));
    return result;
  }

  /** Completes normally when the attempt in progress with {@code requestId}, if any, has ended. */
  public CompletableFuture<Void> awaitAttempt(String jobName, @Nullable String requestId) {
    CompletableFuture<T> result =
        requestId == null ? null : pendingResults.get(new RequestKey(jobName, requestId));
    return result == null ? CompletableFuture.completedFuture(null) : result.handle((_, _) -> null);
  }

  /** Each failure of the result is a {@code CompletionException} with the operation's as cause. */
  private CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenCompose(Supplier::get);
  }

  private void checkNotRefused(RequestKey key) {
    JobController job = jobsByName.get(key.jobName());
    if (job == null) return;
    JobRecord record = job.getContext().getRecord();
    if (!record.hasRequestId(key.requestId()))
      PendingSubmission.checkIdNotWithdrawn(record, key.requestId());
  }

  private CompletableFuture<Void> recordIfRefusal(RequestKey key, @Nullable Throwable failure) {
    JobController job = jobsByName.get(key.jobName());
    return job != null
            && failure instanceof RequestException exception
            && exception.getReason() == RequestException.Reason.REFUSED
        ? new JobOperations(job).recordRefusal(key.requestId())
        : CompletableFuture.completedFuture(null);
  }
}
