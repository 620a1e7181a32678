package dev.weir.cli.node;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Failures;
import dev.weir.cli.console.Ranges;
import dev.weir.client.internal.Hosts;
import dev.weir.runtime.concurrent.ReadMonitor;
import dev.weir.runtime.concurrent.WriteMonitor;
import dev.weir.runtime.metadata.ZooKeeperMetadataStore;
import dev.weir.runtime.network.NettyTransport;
import dev.weir.runtime.network.TransportSettings;
import dev.weir.runtime.network.TransportSettings.Encryption;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.platform.ThreadScheduler;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The flags that coordinators and workers share, and the platform that they describe. */
public final class NodeOptions {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  @FunctionalInterface
  private interface Opener<T> {
    T openResource() throws IOException;
  }

  @Option(
      names = "--zookeeper",
      required = true,
      paramLabel = "ADDRESS",
      description = "HOST:PORT[,HOST:PORT][/PATH] of the ensemble.")
  private String zookeeper = "";

  @Option(
      names = "--zookeeper-encryption",
      paramLabel = "MODE",
      description = "Mutual TLS to ZooKeeper: automatic (except on loopback), always, never.")
  private Encryption zookeeperEncryption = Encryption.AUTOMATIC;

  @Option(
      names = "--snapshots",
      required = true,
      paramLabel = "LOCATION",
      description = "s3://BUCKET/PREFIX, or a directory that all processes share.")
  private String snapshots = "";

  /** For {@code weir cluster start}, if one directory holds both the metadata and the snapshots. */
  @Option(names = "--relocatable-snapshots", hidden = true)
  private boolean isStoreRelocatable;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Unique, and the same after a restart. Default: the advertised HOST:PORT.")
  private @Nullable String name;

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description = "The interface to listen on; 0.0.0.0 for all. Default: 127.0.0.1.")
  private String bindHost = "127.0.0.1";

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "Where others reach this process. Default: the bound host, or the host name.")
  private @Nullable String advertisedHost;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "0 for a free one. Default: 7410 for a coordinator, 7411 for a worker.")
  private @Nullable Integer port;

  @Option(
      names = "--encryption",
      paramLabel = "MODE",
      description = "Mutual TLS between processes: automatic (except on loopback), always, never.")
  private Encryption encryption = Encryption.AUTOMATIC;

  @Option(
      names = "--startup-timeout",
      paramLabel = "DURATION",
      description = "How long to retry ZooKeeper and the snapshot store at start. Default: 30s.")
  private Duration startupTimeout = Duration.ofSeconds(30);

  /** Off by default: it lets whoever can write the file kill the process. For fault tests only. */
  @Option(names = "--fault-trigger", hidden = true)
  private @Nullable Path faultTrigger;

  Platform openPlatform(ClusterCredentials credentials, int defaultPort, int taskThreadCount)
      throws IOException, InterruptedException {
    String location = getSnapshotLocation();
    int checkedPort = Ranges.checkPort("--port", Objects.requireNonNullElse(port, defaultPort));
    NettyTransport transport =
        NettyTransport.startTransport(
            new TransportSettings(bindHost, checkedPort, advertisedHost, encryption), credentials);
    MetadataStore metadata =
        openWithRetries(() -> openMetadataStore(zookeeper, credentials, zookeeperEncryption));
    ObjectStore objects =
        openWithRetries(
            () -> SnapshotLocation.openStore(metadata, location, _ -> isStoreRelocatable));
    ThreadScheduler scheduler = new ThreadScheduler(taskThreadCount, transport.getNetworkThread());
    return new Platform(
        scheduler,
        transport,
        metadata,
        new ReadMonitor(new WriteMonitor(objects, scheduler), scheduler),
        FaultTrigger.createObserver(faultTrigger));
  }

  public static MetadataStore openMetadataStore(
      String address, ClusterCredentials credentials, Encryption encryption) throws IOException {
    return ZooKeeperMetadataStore.openStore(
        address,
        credentials,
        usesZookeeperTls(address, encryption)
            ? ZooKeeperMetadataStore.createTlsProperties(credentials)
            : Map.of());
  }

  static boolean usesZookeeperTls(String address, Encryption encryption) {
    return switch (encryption) {
      case ALWAYS -> true;
      case NEVER -> false;
      case AUTOMATIC ->
          !Arrays.stream(address.split("/", 2)[0].split(",")).allMatch(Hosts::isLoopback);
    };
  }

  String getName(Platform platform) {
    return Objects.requireNonNullElse(name, platform.transport().getAddress());
  }

  /** Returns the host as in a URL. */
  static String getAdvertisedHost(Platform platform) {
    String address = platform.transport().getAddress();
    return address.substring(0, address.lastIndexOf(':'));
  }

  String getSnapshotLocation() {
    return SnapshotLocation.normalizeLocation(snapshots);
  }

  String getBindHost() {
    return bindHost;
  }

  boolean isLoopback() throws IOException {
    return InetAddress.getByName(bindHost).isLoopbackAddress();
  }

  /** After a power loss, the stores may come up later than this process. */
  private <T> T openWithRetries(Opener<T> opener) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + startupTimeout.toNanos();
    String previousMessage = "";
    while (true) {
      try {
        return opener.openResource();
      } catch (IOException exception) {
        String message = Failures.describeFailure(exception);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(ExitCode.UNAVAILABLE, message);
        }
        if (!message.equals(previousMessage)) {
          LoggerFactory.getLogger(NodeOptions.class).warn("Retrying: {}", message);
        }
        previousMessage = message;
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
