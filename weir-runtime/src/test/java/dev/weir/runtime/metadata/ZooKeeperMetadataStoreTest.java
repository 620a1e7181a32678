package dev.weir.runtime.metadata;

import static dev.weir.runtime.platform.MetadataStore.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.Ports;
import dev.weir.servers.ServerProcess;
import dev.weir.servers.ZooKeeperEnsemble;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ZooKeeperMetadataStoreTest {
  private static final byte[] VALUE = {1};

  private final ClusterCredentials credentials = ClusterCredentials.createInMemory();
  private final Set<Long> writtenVersions = ConcurrentHashMap.newKeySet();
  private final AtomicLong highestVersion = new AtomicLong(ABSENT);
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final List<Future<?>> clients = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void staysLinearizableWhileServersFail() throws Exception {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 3);
        var executor = Executors.newCachedThreadPool()) {
      try {
        for (int index = 0; index < 4; index++) {
          clients.add(executor.submit(() -> incrementCounter(ensemble.getConnectString())));
        }
        waitForProgress();
        ServerProcess follower = ensemble.getServer((ensemble.findLeaderIndex() + 1) % 3);
        follower.pause();
        waitForProgress();
        follower.wipe();
        follower.restart();
        ServerProcess leader = ensemble.getServer(ensemble.findLeaderIndex());
        leader.kill();
        waitForProgress();
        leader.restart();
        leader = ensemble.getServer(ensemble.findLeaderIndex());
        leader.pause();
        waitForProgress();
        leader.resume();
        waitForProgress();
      } finally {
        isStopped.set(true);
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
  }

  @Test
  void worksAfterRestartAndRefusesWipedServer() throws IOException {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 1);
        MetadataStore store = connect(ensemble.getConnectString())) {
      assertThat(store.compareAndSet("key", ABSENT, VALUE)).isTrue();
      ensemble.getServer(0).restart();
      assertThat(store.readEntry("key")).isPresent();
      ensemble.getServer(0).wipe();
      ensemble.getServer(0).restart();
      assertThatThrownBy(() -> store.compareAndSet("key", ABSENT, VALUE))
          .hasMessageContaining("lost committed metadata");
    }
  }

  @Test
  void refusesServerRestoredFromBackup() throws IOException {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 1);
        MetadataStore store = connect(ensemble.getConnectString())) {
      ServerProcess server = ensemble.getServer(0);
      assertThat(store.compareAndSet("key", ABSENT, VALUE)).isTrue();
      Path backup = directory.resolve("backup");
      try (Stream<Path> paths = Files.walk(server.getDataDirectory())) {
        for (Path path : paths.toList()) {
          Files.copy(path, backup.resolve(server.getDataDirectory().relativize(path)));
        }
      }
      assertThat(store.compareAndSet("key", 0, VALUE)).isTrue();
      server.wipe();
      Files.move(backup, server.getDataDirectory());
      server.restart();
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> store.compareAndSet("key", 0, VALUE))
            .hasMessageContaining("went from version 1 to 0");
      }
    }
  }

  @Test
  void separatesClustersByRootAndSpeaksTls() throws IOException {
    Path files = directory.resolve("credentials");
    ClusterCredentials tlsCredentials = ClusterCredentials.createCredentials(files);
    int securePort = Ports.findFreePort();
    Map<String, String> serverProperties =
        Map.of(
            "secureClientPort",
            Integer.toString(securePort),
            "secureClientPortAddress",
            "127.0.0.1",
            "serverCnxnFactory",
            "org.apache.zookeeper.server.NettyServerCnxnFactory",
            "ssl.keyStore.location",
            files.resolve("node.pem").toString(),
            "ssl.trustStore.location",
            files.resolve("ca.pem").toString(),
            "ssl.hostnameVerification",
            "false");
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 1, serverProperties);
        MetadataStore first =
            ZooKeeperMetadataStore.openStore(
                "127.0.0.1:" + securePort + "/clusters/first",
                tlsCredentials,
                ZooKeeperMetadataStore.createTlsProperties(tlsCredentials));
        MetadataStore second = connect(ensemble.getConnectString() + "/clusters/second")) {
      assertThat(first.compareAndSet("key", ABSENT, VALUE)).isTrue();
      assertThat(second.readEntry("key")).isEmpty();
      assertThatThrownBy(() -> connect(ensemble.getConnectString() + "/clusters/first"))
          .hasMessageContaining("other cluster credentials");
      assertThatThrownBy(() -> connect(ensemble.getConnectString() + "/clusters"))
          .hasMessageContaining("not private");
    }
  }

  @Test
  void refusesMalformedAddress() {
    assertThatThrownBy(() -> connect("zk://127.0.0.1")).hasMessageContaining("host:port");
  }

  /** Checks that no read is stale and that no version has two successful writers. */
  private long incrementCounter(String connectString) throws IOException {
    try (MetadataStore store = connect(connectString)) {
      while (!isStopped.get()) {
        try {
          long minVersion = highestVersion.get();
          long version =
              store.readEntry("counter").map(MetadataStore.Entry::version).orElse(ABSENT);
          assertThat(version).isGreaterThanOrEqualTo(minVersion);
          if (store.compareAndSet("counter", version, VALUE)) {
            assertThat(writtenVersions.add(version + 1)).isTrue();
            highestVersion.accumulateAndGet(version + 1, Math::max);
          }
        } catch (IOException e) {
          assertThat(e).hasMessageNotContaining("lost committed metadata");
        }
      }
    }
    return highestVersion.get();
  }

  private void waitForProgress() throws Exception {
    long targetVersion = highestVersion.get() + 30;
    while (highestVersion.get() < targetVersion) {
      for (Future<?> client : clients) {
        if (client.isDone()) {
          client.get();
        }
      }
      Thread.sleep(10);
    }
  }

  private MetadataStore connect(String connectString) throws IOException {
    return ZooKeeperMetadataStore.openStore(connectString, credentials);
  }
}
