package dev.weir.connectors.postgres;

import java.io.IOException;
import java.net.Socket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a call on which the server does not work, by closing the connection's TCP socket. The
 * driver's own timeout covers no write, and cannot tell a slow statement from a silent server.
 */
final class CallWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallWatchdog.class);

  private static final int POLLS_PER_INTERVAL = 5;

  /**
   * What a call waits for, and how far it has come.
   *
   * @param isDefinite whether the server does not have the call at all, as on a half-open
   *     connection
   */
  record Stall(String description, boolean isDefinite) {}

  private final Duration checkInterval;
  private final Supplier<Optional<Stall>> stallFinder;
  private volatile @Nullable Socket socket;
  private volatile @Nullable String stallDescription;

  @FunctionalInterface
  interface SqlCall<T> {
    T call() throws SQLException;
  }

  /**
   * Creates a watchdog that calls {@code stallFinder} several times in each {@code checkInterval}
   * of a call. That returns nothing if the server is working. The call is ended when a definite
   * stall is found twice, or when another one has lasted a whole interval after the first.
   */
  CallWatchdog(Duration checkInterval, Supplier<Optional<Stall>> stallFinder) {
    this.checkInterval = checkInterval;
    this.stallFinder = stallFinder;
  }

  void setSocket(Socket socket) {
    this.socket = socket;
  }

  <T> T runCall(SqlCall<T> call) throws SQLException {
    CountDownLatch completion = new CountDownLatch(1);
    Thread.startVirtualThread(() -> watchCall(completion));
    try {
      return call.call();
    } catch (SQLException exception) {
      String description = stallDescription;
      if (description == null) throw exception;
      throw new SQLException(description, PSQLState.CONNECTION_FAILURE.getState(), exception);
    } finally {
      completion.countDown();
    }
  }

  /** Never blocks. */
  void closeSocket() {
    Socket current = socket;
    try {
      if (current != null) current.close();
    } catch (IOException exception) {
      LOGGER.warn("Cannot close {}: {}", current, exception.toString());
    }
  }

  private void watchCall(CountDownLatch completion) {
    Optional<Stall> previousStall = Optional.empty();
    long startNanos = System.nanoTime();
    long pollNanos = checkInterval.toNanos() / POLLS_PER_INTERVAL;
    long checkStartNanos = startNanos;
    long stallStartNanos = startNanos;
    try {
      while (!completion.await(
          pollNanos - (System.nanoTime() - checkStartNanos), TimeUnit.NANOSECONDS)) {
        checkStartNanos = System.nanoTime();
        Optional<Stall> stall = stallFinder.get();
        if (stall.isEmpty() || !stall.equals(previousStall)) {
          stallStartNanos = checkStartNanos;
          previousStall = stall;
        } else if (completion.getCount() > 0
            && (stall.get().isDefinite()
                || (checkStartNanos - stallStartNanos >= checkInterval.toNanos()
                    && checkStartNanos - startNanos >= 2 * checkInterval.toNanos()))) {
          stallDescription =
              "No response for %d s: %s"
                  .formatted(
                      TimeUnit.NANOSECONDS.toSeconds(checkStartNanos - startNanos),
                      stall.get().description());
          closeSocket();
          return;
        }
      }
    } catch (InterruptedException _) {
      closeSocket();
    }
  }
}
