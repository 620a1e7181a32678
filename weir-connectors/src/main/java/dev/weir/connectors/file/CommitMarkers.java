package dev.weir.connectors.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/**
 * Evidence of the last commit that survives the deletion of its checkpoint directory
 * (journal/directory-sink.md). A marker is a directory with the checkpoint's name. A transaction
 * commits by renaming it into {@code root} with the checkpoint directory inside. Any session then
 * exposes that by renaming it out.
 *
 * <p>Invariant: an empty marker means that its checkpoint was exposed, and a marker is deleted only
 * after a later one is durable. So no checkpoint is exposed twice.
 */
record CommitMarkers(Path root, Path outputDirectory) {
  /** Returns where the checkpoint directory is within {@code marker} until it is exposed. */
  static Path resolveContent(Path marker) {
    return marker.resolve("content");
  }

  Optional<Path> findLastMarker() throws IOException {
    return DurableFiles.listEntries(root).stream().max(Comparator.naturalOrder());
  }

  /** Returns the name of the last committed checkpoint if it was exposed. */
  Optional<String> findExposedName() throws IOException {
    return findLastMarker()
        .filter(marker -> Files.notExists(resolveContent(marker)))
        .map(marker -> String.valueOf(marker.getFileName()));
  }

  /** Exposes the checkpoint of a durable marker, unless another session has done so. */
  void exposeCheckpoint(Path marker) throws IOException {
    Path content = resolveContent(marker);
    try {
      Files.move(content, outputDirectory.resolve(marker.getFileName()), ATOMIC_MOVE);
    } catch (NoSuchFileException exception) {
      if (!Files.notExists(content)) throw exception;
    }
    DurableFiles.syncDirectory(outputDirectory);
    for (Path other : DurableFiles.listEntries(root)) {
      if (other.compareTo(marker) < 0) Files.deleteIfExists(other);
    }
  }

  /** Completes the commit of an earlier session, which may have failed at any step. */
  void completeLastCommit() throws IOException {
    DurableFiles.createDirectories(root);
    DurableFiles.syncDirectory(root);
    DurableFiles.syncDirectory(outputDirectory);
    Optional<Path> marker = findLastMarker();
    if (marker.isPresent()) exposeCheckpoint(marker.get());
  }
}
