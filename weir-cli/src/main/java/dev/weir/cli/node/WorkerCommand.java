package dev.weir.cli.node;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.http.ApiTokens;
import dev.weir.cli.http.ReadServer;
import dev.weir.cli.run.WarmUpJob;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.runtime.platform.Platform;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.worker.Worker;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir worker}. */
@Command(description = "Run a worker. It finds the leader through ZooKeeper.")
public final class WorkerCommand extends ServerCommand {
  private static final int DEFAULT_PORT = 7411;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "The worker's local cache. Losing it costs time, not data.")
  private Path directory = Path.of("");

  /**
   * Off by default, because it delays the start by seconds, and a cluster without a spare waits for
   * a restarted worker. Turn it on where new workers take over live jobs
   * (journal/worker-warm-up.md).
   */
  @Option(
      names = "--warm-up",
      description = "Compile the worker's code before joining the cluster. It takes seconds.")
  private boolean warmsUp;

  @Option(
      names = "--read-port",
      paramLabel = "PORT",
      description = "Reads of state; HTTPS unless on loopback. Default: a free port.")
  private int readPort;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "Read Kafka input from replicas whose broker.rack is this. Default: from leaders.")
  private @Nullable String zone;

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "Create this file once the worker has joined the leader and loaded its jobs.")
  private @Nullable Path readyFile;

  @Mixin private final NodeOptions node = new NodeOptions();
  @Mixin private final WorkerOptions resources = new WorkerOptions();

  @Override
  Object startServer(ClusterCredentials credentials, @Nullable PidFile pidFile)
      throws IOException, InterruptedException {
    Ranges.checkPort("--read-port", readPort);

    if (zone != null && zone.isBlank())
      throw new ConfigurationException("--zone must not be empty");
    if (zone != null) System.setProperty(KafkaClientConfig.ZONE_PROPERTY, zone);
    Optional<PidFile> directoryLock = lockDirectory();
    Path file = readyFile;
    if (file != null) Files.deleteIfExists(file);
    Platform platform = node.openPlatform(credentials, DEFAULT_PORT, resources.getCoreCount());
    String name = node.getName(platform);
    if (warmsUp && directoryLock.isPresent())
      WarmUpJob.runJob(directory.resolve("warm-up"), resources);
    ReadServer readServer =
        new ReadServer(
            new InetSocketAddress(node.getBindHost(), readPort),
            NodeOptions.getAdvertisedHost(platform),
            node.isLoopback() ? null : credentials.getTlsIdentity(),
            new ApiTokens(credentials),
            resources.getCoreCount());
    Worker worker =
        resources.startWorker(platform, name, directory, directoryLock.isPresent(), readServer);
    if (file != null) worker.runWhenReady(() -> createReadyFile(file));
    installShutdownHook(worker::shutDown);
    LoggerFactory.getLogger(getClass())
        .info(
            "The worker {} listens on {} with {} cores, and serves reads at {}",
            name,
            platform.transport().getAddress(),
            resources.getCoreCount(),
            readServer.getUrl());
    return List.of(worker, directoryLock);
  }

  private void createReadyFile(Path file) {
    try {
      Files.createFile(file);
    } catch (IOException exception) {
      LoggerFactory.getLogger(getClass()).error("Cannot create --ready-file={}", file, exception);
    }
  }

  /** Returns no lock if the disk is full, read-only or broken. */
  private Optional<PidFile> lockDirectory() throws IOException, InterruptedException {
    try {
      return Optional.of(PidFile.acquireFile(directory.resolve("lock"), directory));
    } catch (IOException exception) {
      WorkerOptions.tolerateDiskFailure(directory, exception);
      return Optional.empty();
    }
  }
}
