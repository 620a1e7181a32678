package dev.weir.runtime.metadata;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ZooKeeper server behind a port. ZooKeeper stops for good at a failed write and expects a
 * supervisor, so this replaces it with one that reads the files as after a crash. The port stays
 * bound meanwhile, and closes each connection. Thread-safe.
 */
final class RestartingServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestartingServer.class);
  private static final int TICK_MILLIS = 2000;
  private static final Duration RESTART_DELAY = Duration.ofMillis(500);

  private final Path directory;
  private final List<ACL> acl;
  private final ServerCnxnFactory connections;
  private @Nullable Server server;
  private boolean isClosed;

  /** Every node gets {@code acl} before it is served. */
  RestartingServer(Path directory, List<ACL> acl, ServerCnxnFactory connections) {
    this.directory = directory;
    this.acl = acl;
    this.connections = connections;
  }

  synchronized void startServer() throws IOException {
    if (isClosed) return;
    Server started = new Server(CrashSafeLog.openLog(directory));
    try {
      started.startdata();
      replaceAcls(started.getZKDatabase().getDataTree(), "/");
    } catch (KeeperException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while reading " + directory);
    }
    server = started;
    connections.setZooKeeperServer(started);
    started.startup();
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    stopServer();
  }

  private synchronized void stopServer() throws IOException {
    Server stopped = server;
    if (stopped == null) return;
    server = null;
    connections.setZooKeeperServer(null);
    connections.closeAll(ServerCnxn.DisconnectReason.SERVER_SHUTDOWN);
    stopped.shutdown(/* fullyShutDown= */ true);
    stopped.getTxnLogFactory().close();
  }

  private void restartServer() {
    String previousMessage = "";
    while (true) {
      try {
        stopServer();
        Thread.sleep(RESTART_DELAY);
        startServer();
        return;
      } catch (IOException | RuntimeException e) {
        String message = e.toString();
        if (!message.equals(previousMessage)) {
          LOG.warn("Cannot restart the metadata store in {}; retrying: {}", directory, message);
        }
        previousMessage = message;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  /** Keeps each ACL version, which is part of the digest that the server checks on replay. */
  private void replaceAcls(DataTree tree, String path) throws KeeperException {
    Stat stat = new Stat();
    List<String> children = tree.getChildren(path, stat, null);
    tree.setACL(path, acl, stat.getAversion());
    for (String child : children) {
      replaceAcls(tree, (path.equals("/") ? "/" : path + "/") + child);
    }
  }

  private final class Server extends ZooKeeperServer {
    private final AtomicBoolean hasFailed = new AtomicBoolean();

    Server(CrashSafeLog log) {
      super(log, TICK_MILLIS, "");
    }

    /** The platform MBean server would delay every run. */
    @Override
    protected void registerJMX() {}

    /** ZooKeeper would exit the process if a "severe" snapshot fails. The log has its data. */
    @Override
    public File takeSnapshot(boolean isSynced, boolean isSevere) throws IOException {
      return super.takeSnapshot(isSynced, /* isSevere= */ false);
    }

    @Override
    protected void setState(State newState) {
      super.setState(newState);
      if (newState != State.ERROR || hasFailed.getAndSet(true)) return;
      LOG.warn("The metadata store in {} has failed and restarts", directory);
      Thread.ofPlatform()
          .daemon()
          .name("weir-zookeeper-restart")
          .start(RestartingServer.this::restartServer);
    }
  }
}
