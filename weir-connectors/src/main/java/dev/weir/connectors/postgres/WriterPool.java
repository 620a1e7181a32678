package dev.weir.connectors.postgres;

import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The further connections of one session, which are opened as they are needed. If the server has no
 * more, the session keeps half of those that it has, so that a successor can connect. Thread-safe.
 */
final class WriterPool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterPool.class);
  private static final String TOO_MANY_CONNECTIONS = "53300";

  private final CallWatchdog.SqlCall<Database> opener;

  /** Held during a login, so that a refusal finds all of the session's connections in the list. */
  private final Object openingLock = new Object();

  private final List<Database> connections = new ArrayList<>();
  private final Deque<Database> idleConnections = new ArrayDeque<>();
  private int maxCount = Integer.MAX_VALUE;
  private boolean isClosed;

  WriterPool(CallWatchdog.SqlCall<Database> opener) {
    this.opener = opener;
  }

  Database takeConnection() throws SQLException, InterruptedIOException {
    while (true) {
      synchronized (this) {
        waitForCapacity();
        if (!idleConnections.isEmpty()) return idleConnections.pop();
      }
      synchronized (openingLock) {
        if (!needsConnection()) continue;
        try {
          return addConnection(opener.call());
        } catch (SQLException failure) {
          if (!TOO_MANY_CONNECTIONS.equals(failure.getSQLState()) || !lowerMaxCount())
            throw failure;
        }
      }
    }
  }

  private synchronized void waitForCapacity() throws SQLException, InterruptedIOException {
    try {
      while (!isClosed && idleConnections.isEmpty() && connections.size() >= maxCount) wait();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The wait for a writer's connection was interrupted");
    }
    if (isClosed) throw new SQLException("The session is closed", "08003");
  }

  private synchronized boolean needsConnection() {
    return !isClosed && idleConnections.isEmpty() && connections.size() < maxCount;
  }

  private synchronized Database addConnection(Database database) {
    connections.add(database);
    if (isClosed) database.close();
    return database;
  }

  /** Returns false if the session has no connection with which to continue. */
  private synchronized boolean lowerMaxCount() {
    if (connections.isEmpty()) return false;
    maxCount = Math.ceilDiv(connections.size(), 2);
    LOGGER.warn(
        "The server refuses more than {} writer connections, so this session uses {}. Lower the option writers, or raise max_connections.",
        connections.size(),
        maxCount);
    while (connections.size() > maxCount && !idleConnections.isEmpty())
      discardConnection(idleConnections.pop());
    return true;
  }

  synchronized void returnConnection(Database database) {
    if (connections.size() > maxCount) discardConnection(database);
    else idleConnections.push(database);
    notifyAll();
  }

  /** Takes the place of {@link #returnConnection} after a call has failed. */
  synchronized void discardConnection(Database database) {
    connections.remove(database);
    database.close();
    notifyAll();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    connections.forEach(Database::close);
    notifyAll();
  }
}
