package dev.weir.runtime.metadata;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.DurableFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.server.NIOServerCnxnFactory;

/**
 * A durable single ZooKeeper server on loopback, inside this JVM, for local modes.
 *
 * <p>Invariant: before the port serves a request, every node is private to the credentials given to
 * {@link #startServer}. Whoever can write the directory owns the data, so the credentials may
 * differ from one start to the next.
 */
public final class EmbeddedZooKeeper implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 2000;

  /** Closing any descriptor of a file drops the process's lock on it, so none is opened twice. */
  private static final Set<Path> lockedDirectories = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final ClusterCredentials credentials;
  private final FileChannel lockChannel;
  private final RestartingServer server;
  private final NIOServerCnxnFactory connections;
  private final int port;

  /** Starts a server on a free port, resuming the data in {@code directory}. */
  public static EmbeddedZooKeeper startServer(Path directory, ClusterCredentials credentials)
      throws IOException {
    return startServer(directory, credentials, 0);
  }

  /** Starts a server on {@code port}. Fails if another server uses {@code directory}. */
  public static EmbeddedZooKeeper startServer(
      Path directory, ClusterCredentials credentials, int port) throws IOException {
    DurableFiles.createPrivateDirectory(directory);
    Path realDirectory = directory.toRealPath();
    if (!lockedDirectories.add(realDirectory)) {
      throw createInUseException(directory);
    }
    FileChannel lockChannel = null;
    try {
      lockChannel = FileChannel.open(realDirectory.resolve("lock"), CREATE, WRITE);
      if (lockChannel.tryLock() == null) {
        throw createInUseException(directory);
      }
      return new EmbeddedZooKeeper(realDirectory, credentials, port, lockChannel);
    } catch (IOException | RuntimeException e) {
      if (lockChannel != null) {
        lockChannel.close();
      }
      lockedDirectories.remove(realDirectory);
      throw e;
    }
  }

  private EmbeddedZooKeeper(
      Path directory, ClusterCredentials credentials, int port, FileChannel lockChannel)
      throws IOException {
    this.directory = directory;
    this.credentials = credentials;
    this.lockChannel = lockChannel;
    // The server reads these only from system properties. Its defaults start 2 threads per core.
    System.setProperty(NIOServerCnxnFactory.ZOOKEEPER_NIO_NUM_SELECTOR_THREADS, "1");
    System.setProperty(NIOServerCnxnFactory.ZOOKEEPER_NIO_NUM_WORKER_THREADS, "1");
    List<ACL> acl = new ZooKeeperIdentity(credentials).getAcl();
    connections = new GuardedConnections(acl.getFirst().getId());
    server = new RestartingServer(directory, acl, connections);
    try {
      connections.configure(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), port), MAX_CONNECTIONS);
      server.startServer();
      connections.start();
    } catch (IOException e) {
      connections.shutdown();
      throw new IOException("Cannot start the metadata store in " + directory + ": " + e, e);
    }
    this.port = connections.getLocalPort();
  }

  /** Returns the address for {@link ZooKeeperMetadataStore#openStore} in other local processes. */
  public String getConnectString() {
    return "127.0.0.1:" + port;
  }

  /** Opens a client, which the caller closes before this server. */
  public ZooKeeperMetadataStore openStore() throws IOException {
    return ZooKeeperMetadataStore.openStore(getConnectString(), credentials);
  }

  @Override
  public void close() throws IOException {
    if (!lockChannel.isOpen()) {
      return;
    }
    try (lockChannel) {
      try {
        server.close();
      } finally {
        connections.shutdown();
      }
    } finally {
      lockedDirectories.remove(directory);
    }
  }

  private static IOException createInUseException(Path directory) {
    return new IOException("The directory " + directory + " is in use by another Weir process");
  }
}
