package dev.weir.runtime.metadata;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.NIOServerCnxn;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;

/**
 * The port of the embedded server. It limits the count, the age and the packets of connections that
 * lack the cluster's identity, because ZooKeeper allocates whatever length a peer announces.
 */
final class GuardedConnections extends NIOServerCnxnFactory {
  private static final int MAX_UNAUTHENTICATED_CONNECTIONS = 2048;

  /** Enough to open a session, to authenticate, and to be refused access to the root. */
  private static final int MAX_UNAUTHENTICATED_PACKET_BYTES = 2048;

  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(20);

  private final Id identity;
  private final Set<GuardedConnection> unauthenticatedConnections = ConcurrentHashMap.newKeySet();

  GuardedConnections(Id identity) {
    this.identity = identity;
  }

  /** The platform MBean server would delay every run. */
  @Override
  public void registerConnection(ServerCnxn connection) {}

  @Override
  protected NIOServerCnxn createConnection(
      SocketChannel socket, SelectionKey key, SelectorThread selector) throws IOException {
    if (unauthenticatedConnections.size() >= MAX_UNAUTHENTICATED_CONNECTIONS)
      throw new IOException("Too many connections have not authenticated");
    GuardedConnection connection = new GuardedConnection(socket, key, selector);
    unauthenticatedConnections.add(connection);
    CompletableFuture.delayedExecutor(AUTHENTICATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (unauthenticatedConnections.contains(connection))
                connection.close(ServerCnxn.DisconnectReason.CONNECTION_EXPIRED);
            });
    return connection;
  }

  private final class GuardedConnection extends NIOServerCnxn {
    GuardedConnection(SocketChannel socket, SelectionKey key, SelectorThread selector)
        throws IOException {
      super(getZooKeeperServer(), socket, key, GuardedConnections.this, selector);
    }

    @Override
    public void addAuthInfo(Id id) {
      super.addAuthInfo(id);
      // The superclass's constructor adds the peer's address, before this object is complete.
      if (id.getScheme().equals("digest") && id.equals(identity))
        unauthenticatedConnections.remove(this);
    }

    /** This is the only call between reading a packet's length and allocating its buffer. */
    @Override
    public boolean isZKServerRunning() {
      boolean isOversized =
          incomingBuffer.capacity() == Integer.BYTES
              && incomingBuffer.getInt(0) > MAX_UNAUTHENTICATED_PACKET_BYTES
              && unauthenticatedConnections.contains(this);
      return !isOversized && super.isZKServerRunning();
    }

    @Override
    public void close(DisconnectReason reason) {
      super.close(reason);
      unauthenticatedConnections.remove(this);
    }
  }
}
