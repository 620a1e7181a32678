package dev.weir.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.runtime.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.UUID;

/**
 * Detects a copy of an embedded ZooKeeper's data whose snapshot store is outside the cluster
 * directory, and is therefore the original's. A file among that data holds a hash of its own inode
 * number and creation time, and of the machine id. A rename preserves all three; a copy does not.
 */
final class MetadataIdentity {
  private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");
  private static final String HEADER = "weir-identity 1 ";

  private MetadataIdentity() {}

  /** Refuses {@code directory} if its identity file was created elsewhere. */
  static void checkNotCopied(ClusterDirectory directory) throws IOException {
    Path file = getIdentityFile(directory);
    if (!Files.exists(file) || Arrays.equals(Files.readAllBytes(file), computeIdentity(file)))
      return;
    throw new CommandException(
        ExitCode.REFUSED,
        "%s is a copy of a cluster directory, or was moved to another file system or machine. Its snapshot store is outside it, so it would delete the original's checkpoints. Start the original; or, if that has stopped and will never start again, delete %s."
            .formatted(directory.root(), file));
  }

  /** Creates the identity file if a copy of {@code directory} would share the store. */
  static void recordIdentity(ClusterDirectory directory, ClusterSettings settings)
      throws IOException {
    Path file = getIdentityFile(directory);
    if (!settings.isZookeeperEmbedded() || containsStore(directory, settings.snapshots())) {
      if (Files.exists(file)) Files.delete(file);
    } else if (!Files.exists(file)) {
      DurableFiles.createPrivateDirectory(directory.getZooKeeperDirectory());
      Path temporaryFile = Files.writeString(file.resolveSibling("identity.tmp"), "");
      // Without a creation time in the file system, the JDK reports the modification time.
      FileTime modificationTime = Files.getLastModifiedTime(temporaryFile);
      Files.write(temporaryFile, computeIdentity(temporaryFile));
      DurableFiles.syncPath(Files.setLastModifiedTime(temporaryFile, modificationTime));
      DurableFiles.renameDurably(temporaryFile, file);
    }
  }

  /** Returns whether a copy of {@code directory} has both of its stores. */
  static boolean isSelfContained(ClusterDirectory directory, ClusterSettings settings)
      throws IOException {
    return settings.isZookeeperEmbedded() && containsStore(directory, settings.snapshots());
  }

  private static Path getIdentityFile(ClusterDirectory directory) {
    return directory.getZooKeeperDirectory().resolve("identity");
  }

  /** A link or a mount point may lead to a store that other machines share. */
  private static boolean containsStore(ClusterDirectory directory, String location)
      throws IOException {
    Path store = Path.of(location);
    if (!store.isAbsolute()) return false;
    if (!Files.exists(store)) return store.startsWith(directory.root());
    Path root = directory.root().toRealPath();
    return store.toRealPath().startsWith(root)
        && Files.getAttribute(store, "unix:dev").equals(Files.getAttribute(root, "unix:dev"));
  }

  /** Omits the device number and the host name, which may change at a restart of a container. */
  private static byte[] computeIdentity(Path file) throws IOException {
    String attributes =
        "%s %s %s"
            .formatted(
                Files.getAttribute(file, "unix:ino"),
                ((FileTime) Files.getAttribute(file, "creationTime")).toMillis(),
                Files.isReadable(MACHINE_ID_FILE) ? Files.readString(MACHINE_ID_FILE) : "");
    return (HEADER + UUID.nameUUIDFromBytes(attributes.getBytes(UTF_8)) + "\n").getBytes(UTF_8);
  }
}
