package dev.weir.connectors.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Finds the writers of files in {@code /proc}, among the processes that this one may inspect. */
final class OpenFiles {
  record Writer(Path file, long pid) {}

  private OpenFiles() {}

  /** Returns a process that has one of {@code realPaths} open for writing. */
  static Optional<Writer> findWriter(Set<Path> realPaths) {
    if (realPaths.isEmpty()) return Optional.empty();
    return ProcessHandle.allProcesses()
        .flatMap(process -> findWriter(realPaths, process.pid()).stream())
        .findFirst();
  }

  private static Optional<Writer> findWriter(Set<Path> realPaths, long pid) {
    try (DirectoryStream<Path> descriptors =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "fd"))) {
      for (Path descriptor : descriptors) {
        try {
          Path file = Files.readSymbolicLink(descriptor);
          // The link's permissions are the access mode of the descriptor.
          if (realPaths.contains(file)
              && Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS).contains(OWNER_WRITE))
            return Optional.of(new Writer(file, pid));
        } catch (IOException _) {
          // The descriptor was closed.
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // The process has ended, or belongs to another user.
    }
    return Optional.empty();
  }
}
