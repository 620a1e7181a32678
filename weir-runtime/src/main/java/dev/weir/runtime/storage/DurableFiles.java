package dev.weir.runtime.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** File operations whose effect survives a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Flushes a file's content, or a directory's entries, to the disk. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Renames {@code source}, which must already be synced, atomically. */
  public static void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Creates {@code directory} and its missing ancestors. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /**
   * Creates {@code directory} for its owner alone, because it will hold job data or code. An
   * existing one keeps its permissions.
   */
  public static void createPrivateDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncPath(parent);
    }
  }

  /** Returns the directory that holds {@code path}, which must not be the root directory. */
  public static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent(), () -> path + " has no parent");
  }
}
