package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.startWeirWithEnvironment;

import dev.weir.runtime.security.ClusterCredentials;
import dev.weir.systemtests.meter.MeterCommands.Result;
import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A local cluster with a meter job, whose settings, metadata, secret and objects are all in one
 * directory. Its snapshot store is S3, because a cluster refuses a directory that has moved.
 */
final class StoredCluster implements AutoCloseable {
  static final String ARCHIVE_NAME = "cluster.zip";
  static final int WORKER_COUNT = 1;

  private final Path directory;
  private final StoredObjects objects;

  /** Starts the store, with the objects that {@code directory} holds, if any. */
  StoredCluster(Path directory, Path serverDirectory) throws IOException {
    this.directory = directory;
    // Certificates expire, so they are not archived.
    ClusterCredentials.loadOrCreate(getSecretFile().getParent());
    Path storedSecret = directory.resolve("secret");
    if (!Files.exists(storedSecret)) Files.copy(getSecretFile(), storedSecret);
    Files.write(getSecretFile(), Files.readAllBytes(storedSecret));
    objects = new StoredObjects(directory, serverDirectory);
  }

  Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  Path getReadingsFile() {
    return directory.resolve("readings.jsonl");
  }

  List<Object> listJobFlags() {
    return List.of("--input", getReadingsFile(), "--output", directory.resolve("output"));
  }

  /** Runs a command on this cluster. */
  Result runCommand(Object... arguments) throws IOException, InterruptedException {
    try (WeirProcess process =
        startWeirWithEnvironment(
            objects.getClientEnvironment(), arguments, "--cluster", getClusterDirectory())) {
      return process.waitForExit();
    }
  }

  /** Ends all processes, and leaves the store's objects in the directory. */
  @Override
  public void close() throws IOException {
    try (StoredObjects _ = objects) {
      runCommand("cluster", "stop");
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while stopping the cluster", exception);
    }
  }

  private Path getSecretFile() {
    return getClusterDirectory().resolve("credentials").resolve("secret");
  }
}
