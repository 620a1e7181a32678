package dev.weir.runtime.metadata;

import static dev.weir.runtime.platform.MetadataStore.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.runtime.JavaProcesses;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedZooKeeperTest {
  @TempDir Path directory;

  @Test
  void comparesVersionsAndListsChildren() throws IOException {
    try (EmbeddedZooKeeper server = startServer(directory);
        MetadataStore store = server.openStore()) {
      assertThat(store.readEntry("jobs/b")).isEmpty();
      assertThat(store.listChildren("jobs")).isEmpty();
      assertThat(store.compareAndSet("jobs/b", 0, new byte[] {1})).isFalse();
      assertThat(store.compareAndSet("jobs/b", ABSENT, new byte[] {1})).isTrue();
      assertThat(store.compareAndSet("jobs/b", ABSENT, new byte[] {2})).isFalse();
      assertThat(store.compareAndSet("jobs/b", 0, new byte[] {3})).isTrue();
      assertThat(store.compareAndSet("jobs/b", 0, new byte[] {4})).isFalse();
      assertThat(store.compareAndSet("jobs/a/record", ABSENT, new byte[0])).isTrue();
      assertThat(store.readEntry("jobs/b").orElseThrow().value()).containsExactly(3);
      assertThat(store.readEntry("jobs/b").orElseThrow().version()).isEqualTo(1);
      assertThat(store.readEntry("jobs")).isEmpty();
      assertThat(store.compareAndSet("jobs", ABSENT, new byte[0])).isTrue();
      assertThat(store.listChildren("jobs")).containsExactly("a", "b");
    }
  }

  @Test
  void storesLargestValueAndRefusesLargerOne() throws IOException {
    try (EmbeddedZooKeeper server = startServer(directory);
        MetadataStore store = server.openStore()) {
      int limit = ZooKeeperMetadataStore.MAX_VALUE_BYTES;
      assertThat(store.compareAndSet("key", ABSENT, new byte[limit])).isTrue();
      assertThatThrownBy(() -> store.compareAndSet("key", 0, new byte[limit + 1]))
          .hasMessageContaining("exceeds the limit");
      assertThat(store.readEntry("key").orElseThrow().value()).hasSize(limit);
    }
  }

  @Test
  void allocatesNoLargePacketForUnauthenticatedPeer() throws IOException {
    try (EmbeddedZooKeeper server = startServer(directory);
        Socket socket =
            new Socket(
                InetAddress.getLoopbackAddress(),
                Integer.parseInt(server.getConnectString().substring("127.0.0.1:".length())))) {
      ByteBuffer request =
          ByteBuffer.allocate(4 + 100_000)
              .putInt(100_000)
              .putInt(0)
              .putLong(0)
              .putInt(10_000)
              .putLong(0)
              .putInt(16);
      int firstByte;
      try {
        socket.getOutputStream().write(request.array());
        firstByte = socket.getInputStream().read();
      } catch (SocketException _) {
        firstByte = -1;
      }
      assertThat(firstByte).as("the response to a padded request for a session").isEqualTo(-1);
    }
  }

  @Test
  void refusesOtherCredentialsAndSecondServer() throws IOException {
    try (EmbeddedZooKeeper server = startServer(directory)) {
      assertThatThrownBy(
              () ->
                  ZooKeeperMetadataStore.openStore(
                      server.getConnectString(), ClusterCredentials.createInMemory()))
          .hasMessageContaining("other cluster credentials");
      assertThatThrownBy(() -> startServer(directory)).hasMessageContaining("in use");
    }
  }

  @Test
  void reopensWithNewCredentialsAndPurgesOldFiles() throws IOException {
    for (long version = ABSENT; version < 8; version++) {
      try (EmbeddedZooKeeper server = startServer(directory);
          MetadataStore store = server.openStore()) {
        assertThat(store.compareAndSet("key", version, new byte[0])).isTrue();
      }
    }
    assertThat(directory.resolve("version-2").toFile().list()).hasSizeLessThanOrEqualTo(7);
  }

  @Test
  void reopensWithFilesThatACrashLeftIncomplete() throws IOException {
    Path files = Files.createDirectories(directory.resolve("version-2"));
    Files.write(files.resolve("snapshot.0.tmp"), new byte[] {'Z', 'K'});
    for (long version = ABSENT; version < 2; version++) {
      try (EmbeddedZooKeeper server = startServer(directory);
          MetadataStore store = server.openStore()) {
        assertThat(store.compareAndSet("key", version, new byte[0])).isTrue();
      }
      // A kill leaves the newest log empty; a power loss can leave only its preallocated zeros.
      Files.write(files.resolve("log.fff"), new byte[version == ABSENT ? 0 : 1 << 20]);
    }
  }

  @Test
  void keepsAcknowledgedWritesThroughKills() throws Exception {
    Random random = new Random(1);
    long acknowledgedVersion = ABSENT;
    for (int round = 0; round < 6; round++) {
      Process writer =
          JavaProcesses.createBuilder(WriterMain.class, directory.toString())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try (BufferedReader output = writer.inputReader(UTF_8)) {
        assertThat(output.readLine()).isEqualTo("starting");
        if (round % 2 == 0) {
          Thread.sleep(random.nextInt(600)); // Aims at start-up; other rounds aim at a write.
        } else {
          for (int count = 1 + random.nextInt(50); count > 0; count--) {
            long version = Long.parseLong(output.readLine());
            assertThat(version).isGreaterThan(acknowledgedVersion);
            acknowledgedVersion = version;
          }
        }
      } finally {
        writer.destroyForcibly().waitFor();
      }
    }
    try (EmbeddedZooKeeper server = startServer(directory);
        MetadataStore store = server.openStore()) {
      assertThat(store.readEntry("key").orElseThrow().version())
          .isGreaterThanOrEqualTo(acknowledgedVersion);
    }
  }

  /** Writes one key until its output is closed, and prints each acknowledged version. */
  static final class WriterMain {
    static void main(String[] arguments) throws IOException {
      System.out.println("starting");
      try (EmbeddedZooKeeper server = startServer(Path.of(arguments[0]));
          MetadataStore store = server.openStore()) {
        long version = store.readEntry("key").map(MetadataStore.Entry::version).orElse(ABSENT);
        while (!System.out.checkError() && store.compareAndSet("key", version, new byte[5000])) {
          System.out.println(++version);
        }
      }
    }

    private WriterMain() {}
  }

  private static EmbeddedZooKeeper startServer(Path directory) throws IOException {
    return EmbeddedZooKeeper.startServer(directory, ClusterCredentials.createInMemory());
  }
}
