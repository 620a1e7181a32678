package dev.weir.cli.http;

import dev.weir.runtime.control.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets concurrent requests share one status, because building it occupies the event loop that also
 * drives all checkpoints. Thread-safe.
 *
 * <p>Invariant: a request gets a status that was built after its arrival, and a pause follows each
 * build, however many requests there are.
 */
final class SharedStatus {
  private final Supplier<CompletableFuture<ClusterStatus>> builder;
  private final Executor afterPause;
  private boolean isBusy;
  private @Nullable CompletableFuture<ClusterStatus> nextStatus;

  SharedStatus(Supplier<CompletableFuture<ClusterStatus>> builder, Duration pause) {
    this(builder, CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS));
  }

  SharedStatus(Supplier<CompletableFuture<ClusterStatus>> builder, Executor afterPause) {
    this.builder = builder;
    this.afterPause = afterPause;
  }

  /** The result completes outside the event loop. */
  synchronized CompletableFuture<ClusterStatus> readStatus() {
    if (nextStatus == null) nextStatus = new CompletableFuture<>();
    CompletableFuture<ClusterStatus> result = nextStatus.copy();
    if (!isBusy) buildNextStatus();
    return result;
  }

  private synchronized void buildNextStatus() {
    CompletableFuture<ClusterStatus> result = nextStatus;
    nextStatus = null;
    isBusy = result != null;
    if (result == null) return;
    var _ =
        CompletableFuture.completedFuture(builder)
            .thenCompose(Supplier::get)
            .whenCompleteAsync(
                (status, failure) -> {
                  afterPause.execute(this::buildNextStatus);
                  if (failure == null) result.complete(status);
                  else result.completeExceptionally(failure);
                });
  }
}
