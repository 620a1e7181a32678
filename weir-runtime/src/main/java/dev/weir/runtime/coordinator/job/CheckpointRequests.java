package dev.weir.runtime.coordinator.job;

import dev.weir.runtime.control.RequestException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The operator requests that wait for a checkpoint: savepoints, stops and planned restarts. */
final class CheckpointRequests {
  /** What a request does with its checkpoint. */
  public enum Kind {
    /** The caller verifies the saved checkpoint, and only then keeps it as a savepoint. */
    SAVEPOINT,
    STOP,
    RESTART,
    UPGRADE,
    /** Another coordinator becomes the leader. */
    HANDOVER;

    boolean takesSavepoint() {
      return this == STOP || this == UPGRADE;
    }
  }

  private static final class Request {
    final Kind kind;
    final String reason;
    final long minCheckpoint;
    final CompletableFuture<Long> result = new CompletableFuture<>();

    /** The checkpoint whose save has served the request, or 0. */
    long checkpoint;

    Request(Kind kind, String reason, long minCheckpoint) {
      this.kind = kind;
      this.reason = reason;
      this.minCheckpoint = minCheckpoint;
    }

    boolean awaitsCheckpoint(long candidate) {
      return checkpoint == 0 && minCheckpoint <= candidate;
    }
  }

  private final List<Request> requests = new ArrayList<>();

  /**
   * Adds a request that the first saved checkpoint from {@code minCheckpoint} on serves. Its future
   * gives that checkpoint.
   */
  CompletableFuture<Long> addRequest(Kind kind, String reason, long minCheckpoint) {
    Request request = new Request(kind, reason, minCheckpoint);
    requests.add(request);
    // Its caller may give up. Any other request must end the attempt whose barrier it has marked.
    if (kind == Kind.SAVEPOINT) {
      var _ = request.result.whenComplete((_, _) -> requests.remove(request));
    }
    return request.result;
  }

  boolean hasRequest(Kind kind) {
    return requests.stream().anyMatch(request -> request.kind == kind);
  }

  /** Returns whether a request has its checkpoint, and ends the attempt when that is published. */
  boolean hasLastCheckpoint() {
    return requests.stream()
        .anyMatch(request -> request.checkpoint != 0 && request.kind != Kind.SAVEPOINT);
  }

  /** Returns whether a restart is the only request that ends the attempt at a saved checkpoint. */
  boolean hasOnlyRestartSaved() {
    return requests.stream()
        .filter(request -> request.checkpoint != 0 && request.kind != Kind.SAVEPOINT)
        .map(request -> request.kind)
        .collect(Collectors.toSet())
        .equals(Set.of(Kind.RESTART));
  }

  /** Returns whether {@link #assignCheckpoint} will make {@code checkpoint} a savepoint. */
  boolean awaitsSavepoint(long checkpoint) {
    return requests.stream()
        .anyMatch(request -> request.awaitsCheckpoint(checkpoint) && request.kind.takesSavepoint());
  }

  /** Returns whether {@code checkpoint} will serve a request that ends the attempt. */
  boolean awaitsLastCheckpoint(long checkpoint) {
    return requests.stream()
        .anyMatch(
            request -> request.awaitsCheckpoint(checkpoint) && request.kind != Kind.SAVEPOINT);
  }

  boolean awaitsCheckpoint() {
    return requests.stream().anyMatch(request -> request.checkpoint == 0);
  }

  /**
   * Assigns the checkpoint that is being saved to the requests that it serves, and returns their
   * kinds.
   */
  Set<Kind> assignCheckpoint(long checkpoint) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    for (Request request : requests) {
      if (!request.awaitsCheckpoint(checkpoint)) continue;
      request.checkpoint = checkpoint;
      kinds.add(request.kind);
    }
    return kinds;
  }

  /**
   * Completes the requests of {@code kind} that were served by {@code checkpoint} or earlier, and
   * returns the reason of the first.
   */
  Optional<String> completeRequests(Kind kind, long checkpoint) {
    List<Request> served =
        requests.stream()
            .filter(
                request ->
                    request.kind == kind
                        && request.checkpoint != 0
                        && request.checkpoint <= checkpoint)
            .toList();
    requests.removeAll(served);
    served.forEach(request -> request.result.complete(request.checkpoint));
    return served.stream().findFirst().map(request -> request.reason);
  }

  void failRequests(Set<Kind> kinds, String message) {
    List<Request> failed =
        requests.stream().filter(request -> kinds.contains(request.kind)).toList();
    requests.removeAll(failed);
    failed.forEach(
        request -> request.result.completeExceptionally(RequestException.createRefusal(message)));
  }
}
