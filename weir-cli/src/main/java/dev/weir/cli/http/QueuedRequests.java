package dev.weir.cli.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The requests that have arrived, but have not reached the leader. A stop or cancel withdraws the
 * submissions and upgrades of its job among them. Thread-safe.
 */
final class QueuedRequests {
  /** A request's job is unknown until its body is read, so it records the withdrawals of all. */
  final class QueuedRequest implements AutoCloseable {
    private final Map<String, List<CompletableFuture<Boolean>>> withdrawalsByJob = new HashMap<>();

    /** Blocks while a later stop of the job is in progress. Returns nothing after a withdrawal. */
    Optional<CompletableFuture<?>> startUnlessWithdrawn(
        String jobName, Supplier<CompletableFuture<?>> operation) {
      while (true) {
        List<CompletableFuture<Boolean>> withdrawals;
        synchronized (requests) {
          withdrawals = withdrawalsByJob.remove(jobName);
          if (withdrawals == null) return Optional.of(operation.get());
        }
        if (withdrawals.stream().anyMatch(CompletableFuture::join)) return Optional.empty();
      }
    }

    @Override
    public void close() {
      synchronized (requests) {
        requests.remove(this);
      }
    }
  }

  private final Set<QueuedRequest> requests = new HashSet<>();

  QueuedRequest addRequest() {
    QueuedRequest request = new QueuedRequest();
    synchronized (requests) {
      requests.add(request);
    }
    return request;
  }

  /** Withdraws even if {@code cancel} fails, since a first submission has no job to cancel. */
  <T> CompletableFuture<T> startCancel(String jobName, Supplier<CompletableFuture<T>> cancel) {
    synchronized (requests) {
      addWithdrawal(jobName, CompletableFuture.completedFuture(true));
      return cancel.get();
    }
  }

  /** Withdraws only if {@code stop} succeeds. */
  <T> CompletableFuture<T> startStop(String jobName, Supplier<CompletableFuture<T>> stop) {
    synchronized (requests) {
      CompletableFuture<T> result = stop.get();
      addWithdrawal(jobName, result.handle((_, failure) -> failure == null));
      return result;
    }
  }

  private void addWithdrawal(String jobName, CompletableFuture<Boolean> isEffective) {
    for (QueuedRequest request : requests)
      request.withdrawalsByJob.computeIfAbsent(jobName, _ -> new ArrayList<>()).add(isEffective);
  }
}
