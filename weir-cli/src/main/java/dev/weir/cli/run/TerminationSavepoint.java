package dev.weir.cli.run;

import dev.weir.connectors.file.DurableFiles;
import dev.weir.runtime.control.ClusterControl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records the savepoint with which {@code weir run} has stopped its job. The next run deletes it,
 * because it would keep a copy of the state forever. Thread-safe.
 *
 * <p>Invariant: the file never names a savepoint that the HTTP API has confirmed to a client.
 */
final class TerminationSavepoint {
  private final String jobName;
  private final Path stateDirectory;
  private final Path file;
  private final Set<Long> retainedSavepoints = new HashSet<>();

  TerminationSavepoint(String jobName, Path stateDirectory) {
    this.jobName = jobName;
    this.stateDirectory = stateDirectory;
    file = stateDirectory.resolve("termination-savepoint");
  }

  /** Makes the next run delete {@code savepoint}, unless it is retained. */
  synchronized void recordSavepoint(long savepoint) throws IOException {
    if (!retainedSavepoints.contains(savepoint)) Files.writeString(file, Long.toString(savepoint));
  }

  /** Must precede each reply with {@code savepoint}, since several requests can share one. */
  synchronized void retainSavepoint(String savepointJobName, long savepoint) {
    if (!savepointJobName.equals(jobName)) return;
    retainedSavepoints.add(savepoint);
    try {
      if (isRecorded(savepoint)) deleteFile();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Deletes the recorded one of {@code savepoints}, and retains the others. */
  void deleteRecordedSavepoint(ClusterControl control, List<Long> savepoints) throws IOException {
    for (long savepoint : savepoints) {
      // The event loop calls retainSavepoint, so this wait must not hold the lock.
      if (isRecorded(savepoint)) control.deleteSavepoint(jobName, savepoint).join();
      else retainSavepoint(jobName, savepoint);
    }
    deleteFile();
  }

  private synchronized boolean isRecorded(long savepoint) throws IOException {
    return Files.exists(file) && Files.readString(file).equals(Long.toString(savepoint));
  }

  private synchronized void deleteFile() throws IOException {
    if (Files.deleteIfExists(file)) DurableFiles.syncDirectory(stateDirectory);
  }
}
