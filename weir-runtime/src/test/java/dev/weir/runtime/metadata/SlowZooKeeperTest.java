package dev.weir.runtime.metadata;

import static dev.weir.runtime.platform.MetadataStore.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One server behind a proxy, which the client lists twice, so that it fails over. */
@Timeout(150)
class SlowZooKeeperTest {
  private final ClusterCredentials credentials = ClusterCredentials.createInMemory();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Socket> silencedSockets = new CopyOnWriteArrayList<>();
  private volatile Duration replyDelay = Duration.ZERO;
  private EmbeddedZooKeeper server;
  private ServerSocket listener;
  private MetadataStore store;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = EmbeddedZooKeeper.startServer(directory, credentials);
    listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    var _ = executor.submit(this::acceptConnections);
    String address = "127.0.0.1:" + listener.getLocalPort();
    store = ZooKeeperMetadataStore.openStore(address + "," + address, credentials);
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    listener.close();
    executor.shutdownNow();
    server.close();
  }

  /** New requests keep arriving, as a leader's do, and must not end the session of earlier ones. */
  @Test
  void answersWhileAllServersAreSlow() throws Exception {
    assertThat(store.compareAndSet("key", ABSENT, new byte[] {1})).isTrue();
    replyDelay = Duration.ofMillis(1200);
    AtomicBoolean isAnswered = new AtomicBoolean();
    while (!isAnswered.get()) {
      Callable<Boolean> request = () -> isAnswered.getAndSet(store.readEntry("key").isPresent());
      Future<Boolean> _ = executor.submit(request);
      Thread.sleep(1000);
    }
    assertThat(store.readEntry("key")).isPresent();
  }

  @Test
  void verifiesNewSessionWithoutTransactionForEachKey() throws Exception {
    int keyCount = 200;
    for (int index = 0; index < keyCount; index++)
      assertThat(store.compareAndSet("key" + index, ABSENT, new byte[0])).isTrue();
    long firstTransactionId = createMarker("/first");
    for (Socket socket : sockets) socket.close();
    assertThat(store.readEntry("key0")).isPresent();
    assertThat(createMarker("/second") - firstTransactionId).isLessThan(keyCount / 2);
  }

  @Test
  void leavesSilentServerBehindOneName() throws Exception {
    try (MetadataStore namedStore =
        ZooKeeperMetadataStore.openStore("localhost:" + listener.getLocalPort(), credentials)) {
      assertThat(namedStore.compareAndSet("key", ABSENT, new byte[] {1})).isTrue();
      silencedSockets.addAll(sockets);
      assertThat(namedStore.readEntry("key")).isPresent();
    }
  }

  /** Returns the id of the transaction that created the node. */
  private long createMarker(String path) throws Exception {
    ZooKeeperIdentity identity = new ZooKeeperIdentity(credentials);
    ZooKeeperSession session =
        new ZooKeeperSession(server.getConnectString(), new ZKClientConfig(), identity);
    try {
      Duration timeout = Duration.ofMinutes(1);
      session.runOperations(
          List.of(Op.create(path, new byte[0], identity.getAcl(), CreateMode.PERSISTENT)), timeout);
      return session.readAcl(path, timeout).stat().getCzxid();
    } finally {
      session.startClosing().join();
    }
  }

  private boolean acceptConnections() throws IOException {
    int serverPort = Integer.parseInt(server.getConnectString().substring("127.0.0.1:".length()));
    while (!listener.isClosed()) {
      Socket client = listener.accept();
      Socket upstream = new Socket(InetAddress.getLoopbackAddress(), serverPort);
      sockets.add(client);
      var _ = executor.submit(() -> forwardBytes(client, upstream, false));
      var _ = executor.submit(() -> forwardBytes(upstream, client, true));
    }
    return true;
  }

  private boolean forwardBytes(Socket source, Socket target, boolean isReply) throws Exception {
    try (source;
        target) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
        if (isReply) Thread.sleep(replyDelay);
        if (!silencedSockets.contains(target)) target.getOutputStream().write(buffer, 0, count);
      }
      return true;
    }
  }
}
