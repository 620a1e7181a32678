package dev.weir.cli.run;

import dev.weir.cli.cluster.ClusterDirectory;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.node.PidFile;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.metadata.EmbeddedZooKeeper;
import dev.weir.runtime.platform.MetadataStore;
import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.runtime.storage.ObjectStores;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;

/** The locked stores in a directory of {@code weir run}. Opening them changes no job record. */
public final class RunStores implements AutoCloseable {
  private final PidFile pidFile;
  private final EmbeddedZooKeeper zooKeeper;
  private final MetadataStore metadata;
  private final ObjectStore objects;

  public RunStores(ClusterDirectory directory) throws IOException, InterruptedException {
    if (Files.exists(directory.getSettingsFile())) {
      throw new CommandException(
          ExitCode.REFUSED,
          "%s holds a cluster, not the state of weir run; pass it as --cluster"
              .formatted(directory.root()));
    }
    pidFile =
        PidFile.acquireFile(directory.getPidFile(ClusterDirectory.RUN_PROCESS), directory.root());
    zooKeeper =
        EmbeddedZooKeeper.startServer(
            directory.getZooKeeperDirectory(), ClusterCredentials.createInMemory());
    metadata = zooKeeper.openStore();
    objects = openObjects(metadata, directory.getSnapshotDirectory().toString());
  }

  /** Creates a missing directory only while no job has objects in it. */
  private static ObjectStore openObjects(MetadataStore metadata, String location)
      throws IOException {
    Path jobsDirectory = Path.of(location, JobRecord.PARENT_KEY);
    if (!Files.isDirectory(jobsDirectory) && !hasAcceptedJob(metadata)) {
      ObjectStores.openStore(location).close();
      Files.createDirectory(jobsDirectory);
    }
    return ObjectStores.openExistingStore(location, JobRecord.PARENT_KEY);
  }

  private static boolean hasAcceptedJob(MetadataStore metadata) throws IOException {
    return JobRecord.readRecords(metadata).stream().anyMatch(job -> job.configuration() != null);
  }

  public MetadataStore getMetadata() {
    return metadata;
  }

  public ObjectStore getObjects() {
    return objects;
  }

  PidFile getPidFile() {
    return pidFile;
  }

  /** Stops the metadata store and releases the locks, which no thread may use any more. */
  void releaseStores() throws IOException {
    try (pidFile;
        zooKeeper) {
      metadata.close();
    }
  }

  /** Keeps the locks reachable until this call, and leaves their release to the process's exit. */
  @Override
  @SuppressWarnings("ReachabilityFenceUsage") // Callers invoke this in a finally block.
  public void close() {
    Reference.reachabilityFence(zooKeeper);
    Reference.reachabilityFence(pidFile);
  }
}
