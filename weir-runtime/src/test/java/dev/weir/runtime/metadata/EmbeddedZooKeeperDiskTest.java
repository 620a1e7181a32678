package dev.weir.runtime.metadata;

import static dev.weir.runtime.platform.MetadataStore.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.runtime.JavaProcesses;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.servers.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Makes the server's writes fail through the file size limit of its process. Like a full disk, the
 * limit cuts a write short, and it needs no privilege.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class EmbeddedZooKeeperDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String KEY = "key";
  private static final int VALUE_BYTES = 20_000;

  private final AtomicLong acknowledgedVersion = new AtomicLong(ABSENT);
  private final AtomicInteger writeFailureCount = new AtomicInteger();
  private volatile boolean isWriting = true;
  @TempDir private Path directory;

  @Test
  void resumesAfterFailedWritesAndKeepsAcknowledgedOnes() throws Exception {
    ClusterCredentials credentials = loadCredentials(directory);
    ProcessBuilder builder = JavaProcesses.createBuilder(ServerMain.class, directory.toString());
    builder.environment().put("LC_ALL", "C");
    Process server = builder.start();
    Thread.ofPlatform().daemon().start(() -> countWriteFailures(server));
    try (MetadataStore store =
        ZooKeeperMetadataStore.openStore(server.inputReader(UTF_8).readLine(), credentials)) {
      FutureTask<Boolean> writer = new FutureTask<>(() -> writeValues(store));
      Thread.ofPlatform().daemon().start(writer);
      // The first limits fail a snapshot; the others fail a log's header, record or preallocation.
      long[] limits = new Random(1).longs(8, VALUE_BYTES, 2 << 20).toArray();
      limits[0] = 0;
      limits[1] = VALUE_BYTES / 2;
      for (long limit : limits) {
        waitForWrites();
        int failureCount = writeFailureCount.get();
        setFileSizeLimit(server, Long.toString(limit));
        Polling.waitUntil(writeFailureCount::get, count -> count > failureCount, TIMEOUT);
        setFileSizeLimit(server, "unlimited");
      }
      waitForWrites();
      isWriting = false;
      assertThat(writer.get()).isTrue();
    } finally {
      isWriting = false;
      server.destroyForcibly().waitFor();
    }
    try (EmbeddedZooKeeper reopened = EmbeddedZooKeeper.startServer(directory, credentials);
        MetadataStore store = reopened.openStore()) {
      assertThat(readVersion(store)).isGreaterThanOrEqualTo(acknowledgedVersion.get());
    }
  }

  private boolean writeValues(MetadataStore store) {
    while (isWriting) {
      try {
        long version = readVersion(store);
        assertThat(version).isGreaterThanOrEqualTo(acknowledgedVersion.get());
        if (store.compareAndSet(KEY, version, createValue(version + 1))) {
          acknowledgedVersion.set(version + 1);
        }
      } catch (IOException exception) {
        assertThat(exception).hasMessageNotContaining("lost committed metadata");
      }
    }
    return true;
  }

  private static long readVersion(MetadataStore store) throws IOException {
    MetadataStore.Entry entry = store.readEntry(KEY).orElse(null);
    if (entry == null) return ABSENT;
    assertThat(entry.value()).isEqualTo(createValue(entry.version()));
    return entry.version();
  }

  private static byte[] createValue(long version) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) version);
    return value;
  }

  private void waitForWrites() throws Exception {
    long startVersion = acknowledgedVersion.get();
    Polling.waitUntil(acknowledgedVersion::get, version -> version > startVersion + 2, TIMEOUT);
  }

  private void countWriteFailures(Process server) {
    server
        .errorReader(UTF_8)
        .lines()
        .filter(line -> line.contains("File too large"))
        .forEach(_ -> writeFailureCount.incrementAndGet());
  }

  private static void setFileSizeLimit(Process process, String byteCount) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + byteCount + ":");
    assertThat(builder.start().waitFor()).isZero();
  }

  private static ClusterCredentials loadCredentials(Path directory) throws IOException {
    return ClusterCredentials.loadOrCreate(directory.resolve("credentials"));
  }

  /** Prints its address, and serves until its input is closed. */
  static final class ServerMain {
    static void main(String[] arguments) throws IOException {
      Path directory = Path.of(arguments[0]);
      try (EmbeddedZooKeeper server =
          EmbeddedZooKeeper.startServer(directory, loadCredentials(directory))) {
        System.out.println(server.getConnectString());
        System.in.readAllBytes();
      }
    }

    private ServerMain() {}
  }
}
