package dev.weir.connectors.postgres;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The further connections of one session, which are opened as they are needed. Thread-safe. */
final class WriterPool implements AutoCloseable {
  private final CallWatchdog.SqlCall<Database> opener;
  private final List<Database> connections = new ArrayList<>();
  private final Deque<Database> idleConnections = new ArrayDeque<>();
  private boolean isClosed;

  WriterPool(CallWatchdog.SqlCall<Database> opener) {
    this.opener = opener;
  }

  Database takeConnection() throws SQLException {
    synchronized (this) {
      if (!idleConnections.isEmpty()) return idleConnections.pop();
    }
    Database database = opener.call();
    synchronized (this) {
      connections.add(database);
      if (isClosed) database.close();
    }
    return database;
  }

  /** A connection whose call has failed must not be returned. */
  synchronized void returnConnection(Database database) {
    idleConnections.push(database);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    connections.forEach(Database::close);
  }
}
