package dev.weir.cli.cluster;

import dev.weir.cli.http.ApiJson;
import dev.weir.runtime.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}, from which a later start takes the flags that it is not
 * given.
 *
 * @param directory where the cluster was last started, which tells a copy from the original; null
 *     in version 1
 * @param httpPort the first coordinator's port, or 0 for free ports
 * @param workerCoreCount 0 for an equal share of this machine
 * @param workerMemoryBytes 0 for an equal share of this machine
 */
public record ClusterSettings(
    int version,
    @Nullable String directory,
    int workerCount,
    int coordinatorCount,
    boolean isZookeeperEmbedded,
    String zookeeper,
    String snapshots,
    int httpPort,
    int workerCoreCount,
    long workerMemoryBytes) {
  public static final int VERSION = 2;

  static Optional<ClusterSettings> readSettings(Path file) throws IOException {
    if (!Files.exists(file)) return Optional.empty();
    ClusterSettings settings;
    try {
      settings = ApiJson.parseStrictly(Files.readAllBytes(file), ClusterSettings.class);
    } catch (IOException exception) {
      throw new IOException(
          "Cannot read %s: %s".formatted(file, exception.getMessage()), exception);
    }
    if (settings.version < 1 || settings.version > VERSION) {
      throw new IOException(
          "%s has version=%d; expected 1 to %d".formatted(file, settings.version, VERSION));
    }
    return Optional.of(settings);
  }

  void writeSettings(Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    DurableFiles.syncPath(Files.writeString(temporaryFile, ApiJson.formatJson(this) + "\n"));
    DurableFiles.renameDurably(temporaryFile, file);
  }
}
