package dev.weir.cli.http;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.http.HttpBodies.RequestBody;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the repetition of a large request share the result of an attempt in progress, whose memory
 * it would otherwise wait for. Thread-safe.
 */
final class RequestAttempts {
  /** An attempt whose body has been read. */
  record Attempt(String bodyDigest, CompletableFuture<?> result) {}

  /** A value is empty if its attempt failed before it had read its body. */
  private final Map<String, CompletableFuture<Optional<Attempt>>> attemptsByKey =
      new ConcurrentHashMap<>();

  /** Blocks while an earlier attempt with {@code key} waits for memory or reads its body. */
  CompletableFuture<?> joinOrStart(String key, RequestBody body, Callable<Attempt> starter)
      throws Exception {
    CompletableFuture<Optional<Attempt>> current = new CompletableFuture<>();
    CompletableFuture<Optional<Attempt>> earlier;
    while ((earlier = attemptsByKey.putIfAbsent(key, current)) != null) {
      Optional<Attempt> attempt = earlier.join();
      if (attempt.isEmpty()) continue;
      if (attempt.get().bodyDigest().equals(body.readDigest())) return attempt.get().result();
      throw new CommandException(
          ExitCode.REFUSED,
          "A request with the same request_id and another body is in progress. Give each request its own request_id.");
    }
    try {
      Attempt attempt = starter.call();
      current.complete(Optional.of(attempt));
      return attempt.result().whenComplete((_, _) -> attemptsByKey.remove(key));
    } finally {
      if (!current.isDone()) {
        attemptsByKey.remove(key);
        current.complete(Optional.empty());
      }
    }
  }
}
