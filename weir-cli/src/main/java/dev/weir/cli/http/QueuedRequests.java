package dev.weir.cli.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have arrived, but have not reached the leader. A stop or cancel withdraws the
 * submissions and upgrades of its job among them, and is given their ids to record. Thread-safe.
 */
final class QueuedRequests {
  /** A request's job is unknown until its body is read, so it records the withdrawals of all. */
  final class QueuedRequest implements AutoCloseable {
    private final Map<String, List<CompletableFuture<Boolean>>> withdrawalsByJob = new HashMap<>();
    private final @Nullable String pathJobName;
    private final @Nullable String requestId;

    private QueuedRequest(@Nullable String pathJobName, @Nullable String requestId) {
      this.pathJobName = pathJobName;
      this.requestId = requestId;
    }

    /** Blocks until each later stop or cancel is decided. Returns nothing after a withdrawal. */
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

  private final Set<QueuedRequest> requests = new LinkedHashSet<>();

  /** {@code pathJobName} is null if only the body names the job. */
  QueuedRequest addRequest(@Nullable String pathJobName, @Nullable String requestId) {
    QueuedRequest request = new QueuedRequest(pathJobName, requestId);
    synchronized (requests) {
      requests.add(request);
    }
    return request;
  }

  /** Withdraws even if {@code cancel} fails, since a first submission has no job to cancel. */
  <T> CompletableFuture<T> startCancel(
      String jobName,
      Supplier<CompletableFuture<Boolean>> repetitionCheck,
      Function<List<String>, CompletableFuture<T>> cancel) {
    synchronized (requests) {
      addWithdrawal(jobName, checkWithdrawalNeeded(repetitionCheck));
      return cancel.apply(listRequestIds(jobName));
    }
  }

  /** Withdraws only if {@code stop} succeeds. */
  <T> CompletableFuture<T> startStop(
      String jobName,
      Supplier<CompletableFuture<Boolean>> repetitionCheck,
      Function<List<String>, CompletableFuture<T>> stop) {
    synchronized (requests) {
      CompletableFuture<Boolean> isNeeded = checkWithdrawalNeeded(repetitionCheck);
      CompletableFuture<T> result = stop.apply(listRequestIds(jobName));
      addWithdrawal(
          jobName,
          result
              .handle((_, failure) -> failure == null)
              .thenCombine(isNeeded, Boolean::logicalAnd));
      return result;
    }
  }

  /**
   * The repetition of an accepted stop or cancel withdraws nothing. Call this before the operation
   * starts, since it records its own id.
   */
  private CompletableFuture<Boolean> checkWithdrawalNeeded(
      Supplier<CompletableFuture<Boolean>> repetitionCheck) {
    return requests.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : repetitionCheck.get().handle((isRepetition, failure) -> failure != null || !isRepetition);
  }

  /** Returns the ids of the requests that may be for {@code jobName}, oldest first. */
  private List<String> listRequestIds(String jobName) {
    return requests.stream()
        .filter(request -> request.pathJobName == null || request.pathJobName.equals(jobName))
        .flatMap(request -> Stream.ofNullable(request.requestId))
        .toList();
  }

  private void addWithdrawal(String jobName, CompletableFuture<Boolean> isEffective) {
    for (QueuedRequest request : requests)
      request.withdrawalsByJob.computeIfAbsent(jobName, _ -> new ArrayList<>()).add(isEffective);
  }
}
