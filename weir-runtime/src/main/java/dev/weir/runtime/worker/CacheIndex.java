package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.DocumentFormat;
import dev.weir.runtime.protocol.CachedRange;
import dev.weir.runtime.protocol.Command;
import dev.weir.runtime.protocol.LastDeployment;
import dev.weir.state.table.DiskCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the key groups that this worker has cached, in a file that is kept and lost together with
 * the cache. It only guides the placement, so the file is not synced, and a damaged one is ignored.
 * Runs in the worker's event loop. See journal/placement.md.
 */
final class CacheIndex {
  private static final Logger LOG = LoggerFactory.getLogger(CacheIndex.class);
  private static final String FILE_NAME = "cache-index";
  private static final DocumentFormat<Document> FORMAT =
      new DocumentFormat<>("cache-index", 1, Document.class);

  record Document(Map<String, List<CachedRange>> rangesByJobId) {}

  private final @Nullable Path directory;
  private final Executor blockingExecutor;

  /** Is not in the file, because a new process is cold. */
  private final Map<String, LastDeployment> deploymentsByJobId = new TreeMap<>();

  private volatile Document document = new Document(Map.of());

  /** Reads the index in {@code directory}. With null, the index ends with the process. */
  CacheIndex(@Nullable Path directory, Executor blockingExecutor) {
    this.directory = directory;
    this.blockingExecutor = blockingExecutor;
    if (directory == null || !Files.exists(directory.resolve(FILE_NAME))) return;
    try {
      document = FORMAT.decodeDocument(FILE_NAME, Files.readAllBytes(directory.resolve(FILE_NAME)));
    } catch (IOException exception) {
      LOG.warn("Tasks may not return to this worker's cache: {}", exception.getMessage());
    }
  }

  Map<String, List<CachedRange>> getRangesByJobId() {
    return document.rangesByJobId();
  }

  Map<String, LastDeployment> getDeploymentsByJobId() {
    return new TreeMap<>(deploymentsByJobId);
  }

  void recordDeployment(Command.Deploy deployment) {
    String jobId = deployment.attempt().jobId();
    deploymentsByJobId.put(
        jobId, new LastDeployment(deployment.attempt().epoch(), deployment.workerIndex() == 0));
    replaceRanges(
        jobId,
        CachedRange.updateRanges(
            getRangesByJobId().getOrDefault(jobId, List.of()),
            deployment.placement(),
            deployment.workerIndex(),
            deployment.attempt().epoch()));
  }

  void removeJob(String jobId) {
    deploymentsByJobId.remove(jobId);
    replaceRanges(jobId, List.of());
  }

  void retainJobs(List<String> jobIds) {
    getRangesByJobId().keySet().stream()
        .filter(id -> !jobIds.contains(id))
        .forEach(this::removeJob);
  }

  private void replaceRanges(String jobId, List<CachedRange> ranges) {
    Map<String, List<CachedRange>> updated = new TreeMap<>(getRangesByJobId());
    updated.put(jobId, ranges);
    updated.values().removeIf(List::isEmpty);
    if (updated.equals(getRangesByJobId())) return;
    document = new Document(updated);
    Path target = directory;
    if (target != null) blockingExecutor.execute(() -> writeFile(target));
  }

  /** Writes the latest document, so the order of the calls does not matter. */
  private synchronized void writeFile(Path target) {
    try {
      var _ = DiskCache.createPrivateDirectories(target);
      Files.move(
          Files.write(target.resolve(FILE_NAME + ".tmp"), FORMAT.encodeDocument(document)),
          target.resolve(FILE_NAME),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      LOG.warn("Cannot write {}: {}", target.resolve(FILE_NAME), exception.toString());
    }
  }
}
