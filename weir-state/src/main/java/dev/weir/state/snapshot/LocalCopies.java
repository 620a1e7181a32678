package dev.weir.state.snapshot;

import dev.weir.state.StoreSpec;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableLocation;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one store's tables in the disk cache. Thread-safe. */
final class LocalCopies {
  private static final Logger LOG = LoggerFactory.getLogger(LocalCopies.class);

  private final DiskCache.JobFiles files;
  private final TableReader reader;
  private final DownloadQueue urgentQueue;
  private final DownloadQueue backgroundQueue;
  private final DemandDownloads demandDownloads;
  private final Set<String> pinnedNames = new LinkedHashSet<>();
  private final AtomicBoolean isDownloading = new AtomicBoolean();
  private volatile boolean isClosed;

  /** Stops all downloads until the next checkpoint. */
  private volatile boolean hasDiskWriteFailed;

  LocalCopies(StoreSpec spec, SharedResources resources) {
    files = resources.diskCache().getJobFiles(spec.jobId());
    reader =
        new TableReader(spec.objects(), files, resources.tableCache(), this::recordRemoteLookup);
    urgentQueue = resources.urgentDownloadQueue();
    backgroundQueue = resources.backgroundDownloadQueue();
    demandDownloads = resources.demandDownloads();
  }

  TableReader getReader() {
    return reader;
  }

  void writeCopy(TableLocation location, byte[] bytes, int length) {
    String name = location.formatName();
    if (pinName(name)) files.writeFile(name, bytes, length);
  }

  private synchronized boolean pinName(String name) {
    if (!isClosed && pinnedNames.add(name)) files.pinName(name);
    return !isClosed;
  }

  private synchronized boolean isPinned(Table table) {
    return pinnedNames.contains(table.getName());
  }

  /** Pins exactly {@code names}. */
  synchronized void setPinnedNames(Collection<String> names) {
    Set<String> unusedNames = new LinkedHashSet<>(pinnedNames);
    for (String name : names) {
      pinName(name);
      unusedNames.remove(name);
    }
    pinnedNames.removeAll(unusedNames);
    unusedNames.forEach(files::unpinName);
  }

  void deleteUnpinnedFiles() {
    if (!isClosed) files.deleteUnpinnedFiles();
  }

  void downloadUrgently(List<Run> runs) {
    downloadRuns(runs, urgentQueue);
  }

  void downloadInBackground(List<Run> runs) {
    hasDiskWriteFailed = false;
    downloadRuns(runs, backgroundQueue);
  }

  /** Starts to fetch missing tables within the disk budget; dense runs, rarely read, come last. */
  private void downloadRuns(List<Run> runs, DownloadQueue queue) {
    List<Table> missingTables =
        runs.stream()
            .sorted(Comparator.comparing(Run::isDense))
            .flatMap(run -> run.getTables().stream())
            .filter(reader::canDownloadTable)
            .toList();
    if (!missingTables.isEmpty() && isDownloading.compareAndSet(false, true)) {
      Iterator<Table> tables = missingTables.iterator();
      queue.submitDownload(() -> downloadNextTable(tables, queue));
    }
  }

  private void downloadNextTable(Iterator<Table> tables, DownloadQueue queue) {
    downloadTable(tables.next());
    if (!hasDiskWriteFailed && !isClosed && tables.hasNext()) {
      queue.submitDownload(() -> downloadNextTable(tables, queue)); // Stores take turns.
    } else {
      isDownloading.set(false);
    }
  }

  private void recordRemoteLookup(Table table) {
    if (canDownloadTable(table)) {
      demandDownloads.recordRead(table.getName(), table.getByteCount(), () -> downloadTable(table));
    }
  }

  private boolean canDownloadTable(Table table) {
    return !hasDiskWriteFailed && isPinned(table) && reader.canDownloadTable(table);
  }

  private void downloadTable(Table table) {
    try {
      if (canDownloadTable(table) && !reader.downloadTable(table)) hasDiskWriteFailed = true;
    } catch (IOException e) {
      LOG.debug("Cannot download {}; the next checkpoint tries again", table.getName(), e);
    }
  }

  synchronized void closeCopies() {
    setPinnedNames(List.of());
    isClosed = true;
  }
}
