package dev.weir.connectors.kafka;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs an action unless it is closed in time, by the monotonic clock. The stock clients' timeouts
 * and backoffs use the wall clock, so they stall for as long as that clock is set back.
 */
public final class Watchdog implements AutoCloseable {
  private final CompletableFuture<Boolean> expiration = new CompletableFuture<>();

  public Watchdog(Duration timeout, Runnable action) {
    var _ =
        expiration
            .completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(
                hasExpired -> {
                  if (hasExpired) Thread.startVirtualThread(action);
                });
  }

  @Override
  public void close() {
    expiration.complete(false);
  }
}
