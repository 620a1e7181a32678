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

  private final Duration checkInterval;
  private final Supplier<Optional<String>> stallFinder;
  private volatile @Nullable Socket socket;
  private volatile @Nullable String stallDescription;

  @FunctionalInterface
  interface SqlCall<T> {
    T call() throws SQLException;
  }

  /**
   * Creates a watchdog that calls {@code stallFinder} after each {@code checkInterval} of a call.
   * That returns nothing if the server is working, and otherwise what it waits for and how far it
   * has come. The call is ended when two successive results are equal.
   */
  CallWatchdog(Duration checkInterval, Supplier<Optional<String>> stallFinder) {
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
      throw new SQLException(
          "No response for %d s: %s".formatted(2 * checkInterval.toSeconds(), description),
          PSQLState.CONNECTION_FAILURE.getState(),
          exception);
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
    Optional<String> previousStall = Optional.empty();
    long checkStartNanos = System.nanoTime();
    try {
      while (!completion.await(
          checkInterval.toNanos() - (System.nanoTime() - checkStartNanos), TimeUnit.NANOSECONDS)) {
        checkStartNanos = System.nanoTime();
        Optional<String> stall = stallFinder.get();
        if (stall.isPresent() && stall.equals(previousStall) && completion.getCount() > 0) {
          stallDescription = stall.get();
          closeSocket();
          return;
        }
        previousStall = stall;
      }
    } catch (InterruptedException _) {
      closeSocket();
    }
  }
}
