package dev.weir.runtime.checkpoint;

import dev.weir.runtime.control.RequestException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a job's latest requests, oldest first. The lists have separate limits, so
 * refusals evict no request that took effect.
 */
public record RequestLog(List<Accepted> accepted, List<String> refusedIds) {
  static final RequestLog EMPTY = new RequestLog(List.of(), List.of());
  private static final int MAX_ENTRY_COUNT = 64;

  /** {@code savepoint} is 0 unless the request is a stop. */
  public record Accepted(String id, long savepoint) {}

  public Optional<Accepted> findAccepted(@Nullable String requestId) {
    return accepted.stream().filter(request -> request.id().equals(requestId)).findFirst();
  }

  public boolean isRefused(@Nullable String requestId) {
    return requestId != null && refusedIds.contains(requestId);
  }

  /** An outage is no outcome of a request, so its next attempt runs again. */
  RequestLog withOutcome(String requestId, JobSpec.Outcome outcome) {
    if (outcome.failureReason() == null)
      return new RequestLog(
          appendEntry(accepted, new Accepted(requestId, outcome.savepoint())), refusedIds);
    return outcome.failureReason() == RequestException.Reason.REFUSED
        ? new RequestLog(accepted, appendEntry(refusedIds, requestId))
        : this;
  }

  static <T> List<T> appendEntry(List<T> entries, T last) {
    return Stream.concat(entries.stream(), Stream.of(last))
        .skip(Math.max(0, entries.size() + 1 - MAX_ENTRY_COUNT))
        .toList();
  }
}
