package dev.weir.connectors.file;

import static dev.weir.connectors.file.OutputDirectory.COMMIT_FILE_NAME;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.weir.api.JobHaltedException;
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
 * <p>Invariant: a marker without content means that its checkpoint was exposed, and a marker is
 * deleted only after a later one is durable. So no checkpoint is exposed twice.
 */
record CommitMarkers(Path root, Path outputDirectory) {
  /** Returns where the checkpoint directory is within {@code marker} until it is exposed. */
  static Path resolveContent(Path marker) {
    return marker.resolve("content");
  }

  Optional<Path> findLastMarker() throws IOException {
    return DurableFiles.listEntries(root).stream().max(Comparator.naturalOrder());
  }

  /** {@code name} is that of the last committed checkpoint, or empty if there is none. */
  record LastCommit(String name, boolean isExposed) {}

  LastCommit readLastCommit() throws IOException {
    return (Files.isDirectory(outputDirectory) ? findLastMarker() : Optional.<Path>empty())
        .map(
            marker ->
                new LastCommit(
                    String.valueOf(marker.getFileName()), Files.notExists(resolveContent(marker))))
        .orElse(new LastCommit("", false));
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
      if (other.compareTo(marker) < 0) DurableFiles.deleteRecursively(other);
    }
  }

  /** Completes the commit of an earlier session, which may have failed at any step. */
  void completeLastCommit() throws IOException {
    DurableFiles.createDirectories(root);
    DurableFiles.syncDirectory(root);
    DurableFiles.syncDirectory(outputDirectory);
    Optional<Path> marker = findLastMarker();
    if (marker.isEmpty()) return;
    discardExposedContent(marker.get());
    exposeCheckpoint(marker.get());
  }

  /** An incremental backup may have copied a checkpoint both before and after its exposure. */
  private void discardExposedContent(Path marker) throws IOException {
    Path content = resolveContent(marker);
    Path exposed = outputDirectory.resolve(marker.getFileName());
    try {
      if (Files.mismatch(content.resolve(COMMIT_FILE_NAME), exposed.resolve(COMMIT_FILE_NAME)) >= 0)
        return;
      checkComplete(exposed, content);
      // Unlike an interrupted deletion, a rename leaves no partial content to expose.
      Path duplicate = marker.resolve("duplicate");
      DurableFiles.deleteRecursively(duplicate);
      Files.move(content, duplicate, ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // The checkpoint exists at most once.
    }
  }

  /** Halts unless {@code copy} has each file of {@code original} with the same bytes. */
  private static void checkComplete(Path copy, Path original) throws IOException {
    if (Files.isDirectory(original)) {
      for (Path entry : DurableFiles.listEntries(original))
        checkComplete(copy.resolve(entry.getFileName()), entry);
    } else if (!Files.exists(copy) || Files.mismatch(copy, original) >= 0) {
      throw new JobHaltedException(
          "The output file %s is missing or differs from %s, as after an incomplete restore. Copy the complete file to both paths, then resume the job."
              .formatted(copy, original));
    }
  }
}
