package dev.weir.benchmarks.platform;

import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.metadata.ZooKeeperMetadataStore;
import dev.weir.runtime.network.NettyTransport;
import dev.weir.runtime.network.TransportSettings;
import dev.weir.runtime.network.TransportSettings.Encryption;
import dev.weir.runtime.platform.Connection;
import dev.weir.runtime.platform.ConnectionListener;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Transport;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.servers.MinioServer;
import dev.weir.servers.ZooKeeperEnsemble;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Semaphore;

/**
 * Prints the wall time and process CPU time of the platform adapters. Both ends of a connection are
 * in this process. Usage: {@code DIRECTORY transport NEVER|ALWAYS}, {@code DIRECTORY s3}, {@code
 * DIRECTORY embedded} or {@code DIRECTORY failover}.
 */
final class PlatformBenchmark {
  private static final int CONNECTION_COUNT = 200;
  private static final int WINDOW_FRAMES = 64;

  private interface Step {
    void runStep() throws IOException;
  }

  private PlatformBenchmark() {}

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    switch (arguments[1]) {
      case "transport" -> measureTransport(directory, Encryption.valueOf(arguments[2]));
      case "s3" -> measureS3(directory);
      case "embedded" -> measureEmbeddedServer(directory);
      case "failover" -> measureFailover(directory);
      default -> throw new IllegalArgumentException("Unknown benchmark " + arguments[1]);
    }
  }

  private static void measureTransport(Path directory, Encryption encryption) throws IOException {
    ClusterCredentials credentials = ClusterCredentials.loadOrCreate(directory.resolve("keys"));
    Semaphore receivedFrames = new Semaphore(0);
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void handleFrame(Connection connection, byte[] frame) {
            receivedFrames.release();
          }

          @Override
          public void handleClose(Connection connection, String cause) {}
        };
    try (Transport transport =
        NettyTransport.startTransport(
            new TransportSettings("127.0.0.1", 0, null, encryption), credentials)) {
      transport.acceptConnections(listener);
      measureStep(
          CONNECTION_COUNT + " handshakes",
          () -> {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
              transport.openConnection(transport.getAddress(), listener).sendFrame(new byte[1]);
            }
            receivedFrames.acquireUninterruptibly(CONNECTION_COUNT);
          });
      Connection connection = transport.openConnection(transport.getAddress(), listener);
      byte[] frame = new byte[64 << 10];
      for (int round = 0; round < 3; round++) {
        measureStep(
            "1 GiB in frames of 64 KiB",
            () -> {
              for (int index = 0; index < (1 << 30) / frame.length; index++) {
                connection.sendFrame(frame);
                if (index % WINDOW_FRAMES == WINDOW_FRAMES - 1) {
                  receivedFrames.acquireUninterruptibly(WINDOW_FRAMES);
                }
              }
            });
      }
    }
  }

  private static void measureS3(Path directory) throws IOException {
    byte[] bytes = new byte[16 << 20];
    new Random(1).nextBytes(bytes);
    try (MinioServer minio = MinioServer.start(directory);
        ObjectStore store = ObjectStores.openStore("s3://weir", minio.getClientEnvironment())) {
      for (int round = 0; round < 3; round++) {
        measureStep("put 32 x 16 MiB", repeatStep(32, () -> store.putObject("object", bytes)));
        measureStep("get 32 x 16 MiB", repeatStep(32, () -> store.getObject("object")));
      }
    }
  }

  private static void measureEmbeddedServer(Path directory) throws IOException {
    measureStep(
        "start, read, stop",
        () -> {
          try (EmbeddedZooKeeper server =
                  EmbeddedZooKeeper.startServer(directory, ClusterCredentials.createInMemory());
              MetadataStore store = server.openStore()) {
            store.readEntry("key");
          }
        });
  }

  private static void measureFailover(Path directory) throws IOException {
    try (ZooKeeperEnsemble ensemble = ZooKeeperEnsemble.start(directory, 3);
        MetadataStore store =
            ZooKeeperMetadataStore.openStore(
                ensemble.getConnectString(), ClusterCredentials.createInMemory())) {
      Step read = () -> store.readEntry("key");
      measureStep("1000 reads", repeatStep(1000, read));
      for (int index = 0; index < ensemble.getServerCount(); index++) {
        String role = ensemble.findLeaderIndex() == index ? "leader" : "follower";
        ensemble.getServer(index).pause();
        measureStep("read with a paused " + role, read);
        ensemble.getServer(index).restart();
        int leaderIndex = ensemble.findLeaderIndex();
        ensemble.getServer(leaderIndex).kill();
        measureStep("read with a killed leader", read);
        ensemble.getServer(leaderIndex).restart();
      }
    }
  }

  private static Step repeatStep(int count, Step step) {
    return () -> {
      for (int index = 0; index < count; index++) {
        step.runStep();
      }
    };
  }

  private static void measureStep(String name, Step step) throws IOException {
    Duration startCpuTime = getCpuTime();
    long startNanos = System.nanoTime();
    step.runStep();
    System.out.printf(
        "%s: wall %d ms, CPU %d ms%n",
        name,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        getCpuTime().minus(startCpuTime).toMillis());
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
