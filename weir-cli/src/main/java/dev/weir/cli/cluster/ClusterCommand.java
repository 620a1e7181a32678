package dev.weir.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.weir.api.ConfigurationException;
import dev.weir.cli.console.ByteCount;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.node.PidFile;
import dev.weir.cli.node.SnapshotLocation;
import dev.weir.runtime.control.ClusterStatus;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir cluster}. */
@Command(
    description = "Start or stop a cluster of processes on this machine.",
    subcommands = {ClusterCommand.Start.class, ClusterCommand.Stop.class})
public final class ClusterCommand {
  private static final long MIN_WORKER_MEMORY_BYTES = 256L << 20;

  /** Other commands name the directory with {@code --cluster}, so that spelling works too. */
  static final class DirectoryOption {
    @Option(
        names = {"--directory", "--cluster"},
        required = true,
        paramLabel = "DIR",
        description = "Holds the cluster's jobs, checkpoints, credentials and logs.")
    Path root = Path.of("");
  }

  @Command(
      name = "start",
      description =
          "Start the processes that are not running, and return when they are ready. Flags that"
              + " are left out keep their values from the previous start.")
  static final class Start implements Callable<Integer> {
    @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--workers", paramLabel = "N", description = "Default: 2.")
    private @Nullable Integer workerCount;

    @Option(names = "--coordinators", paramLabel = "N", description = "Default: 1.")
    private @Nullable Integer coordinatorCount;

    @Option(
        names = "--zookeeper",
        paramLabel = "ADDRESS",
        description = "HOST:PORT[,HOST:PORT][/PATH] of an ensemble. Default: an embedded server.")
    private @Nullable String zookeeper;

    @Option(
        names = "--snapshots",
        paramLabel = "LOCATION",
        description = "A directory or s3://BUCKET/PREFIX. Default: DIR/snapshots.")
    private @Nullable String snapshots;

    @Option(
        names = "--http-port",
        paramLabel = "PORT",
        description = "The first coordinator's port; the others follow it. Default: free ports.")
    private @Nullable Integer httpPort;

    @Option(
        names = "--worker-cores",
        paramLabel = "N",
        description = "Default: an equal share of the cores.")
    private @Nullable Integer workerCoreCount;

    @Option(
        names = "--worker-memory",
        paramLabel = "SIZE",
        description = "Heap and state of each worker. Default: an equal share of 75%% of memory.")
    private @Nullable ByteCount workerMemory;

    @Option(names = "--fault-trigger", hidden = true)
    private @Nullable Path faultTrigger;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDirectory directory = new ClusterDirectory(directoryOption.root);
      if (directory.isRunDirectory()) {
        throw new CommandException(
            ExitCode.REFUSED, directory.root() + " holds the state of weir run, not a cluster");
      }
      try (PidFile _ = PidFile.acquireFile(directory.getStartLockFile(), directory.root())) {
        MetadataIdentity.checkNotCopied(directory);
        ClusterSettings settings = resolveSettings(directory);
        MetadataIdentity.recordIdentity(directory, settings);
        ClusterStatus status = new LocalCluster(directory).startCluster(settings, faultTrigger);
        System.out.printf(
            "The cluster is ready. Coordinators: %d. Workers: %d. Logs: %s%n",
            status.coordinators().size(), status.workers().size(), directory.getLogFile("*"));
      }
      return 0;
    }

    private ClusterSettings resolveSettings(ClusterDirectory directory) throws IOException {
      String location =
          SnapshotLocation.normalizeLocation(
              requireNonNullElse(snapshots, directory.getSnapshotDirectory().toString()));
      ClusterSettings previous =
          ClusterSettings.readSettings(directory.getSettingsFile())
              .orElse(
                  new ClusterSettings(
                      ClusterSettings.VERSION,
                      directory.root().toString(),
                      2,
                      1,
                      zookeeper == null,
                      "",
                      location,
                      0,
                      0,
                      0));
      if (previous.isZookeeperEmbedded() && zookeeper != null) {
        throw new CommandException(
            ExitCode.REFUSED,
            "--zookeeper is refused: the jobs of %s are recorded in its embedded ZooKeeper"
                .formatted(directory.root()));
      }
      String ownLocation = ClusterRelocation.resolveSnapshots(directory, previous);
      if (snapshots != null && !location.equals(ownLocation)) {
        throw SnapshotLocation.createMismatchFailure(location, ownLocation);
      }
      if (previous.directory() == null && !ownLocation.equals(previous.snapshots())) {
        SnapshotImport.importCheckpoints(
            directory, Path.of(previous.snapshots()), /* acceptsLoss= */ snapshots != null);
      }
      if (workerMemory != null && workerMemory.value() < MIN_WORKER_MEMORY_BYTES) {
        throw new ConfigurationException("--worker-memory is below the minimum of 256m");
      }
      boolean isEmbedded = zookeeper == null && previous.isZookeeperEmbedded();
      String address = requireNonNullElse(zookeeper, previous.zookeeper());
      if (isEmbedded && directory.findProcesses().isEmpty()) {
        address = "127.0.0.1:" + Ports.findFreePort();
      }
      return new ClusterSettings(
          ClusterSettings.VERSION,
          directory.root().toString(),
          Ranges.checkRange(
              "--workers", requireNonNullElse(workerCount, previous.workerCount()), 1, 256),
          Ranges.checkRange(
              "--coordinators",
              requireNonNullElse(coordinatorCount, previous.coordinatorCount()),
              1,
              9),
          isEmbedded,
          address,
          ownLocation,
          Ranges.checkPort("--http-port", requireNonNullElse(httpPort, previous.httpPort())),
          workerCoreCount == null
              ? previous.workerCoreCount()
              : Ranges.checkCoreCount("--worker-cores", workerCoreCount),
          workerMemory == null ? previous.workerMemoryBytes() : workerMemory.value());
    }
  }

  @Command(name = "stop", description = "End all processes. Running jobs resume at the next start.")
  static final class Stop implements Callable<Integer> {
    @Mixin private final DirectoryOption directoryOption = new DirectoryOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterDirectory directory = new ClusterDirectory(directoryOption.root);
      if (!Files.exists(directory.getSettingsFile())) {
        throw new CommandException(ExitCode.NOT_FOUND, directory.root() + " holds no cluster");
      }
      System.out.printf("Stopped %d processes.%n", new LocalCluster(directory).stopCluster());
      return 0;
    }
  }
}
