package dev.weir.state.snapshot;

import dev.weir.state.StoreSpec;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableLocation;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps one store's tables in the disk cache. Thread-safe. */
final class LocalCopies {
  private record MissingTable(LocalCopies copies, Table table)
      implements DownloadQueue.MissingTable {
    @Override
    public int getByteCount() {
      return table.getByteCount();
    }

    @Override
    public boolean canDownload() {
      return copies.canDownloadTable(table);
    }

    @Override
    public byte[] readRange(int offset, int length) throws IOException {
      return copies.reader.readRemoteRange(table, offset, length);
    }

    @Override
    public void writeCopy(byte[] bytes) {
      // Another store of the job may have downloaded the table first.
      if (canDownload() && !copies.files.writeFile(table.getName(), bytes, bytes.length)) {
        copies.hasDiskWriteFailed = true;
      }
    }

    @Override
    public String toString() {
      return table.getName();
    }
  }

  private final DiskCache.JobFiles files;
  private final TableReader reader;
  private final DownloadQueue queue;
  private final Set<String> pinnedNames = new LinkedHashSet<>();
  private volatile long snapshotRequestCount = -1;
  private volatile boolean isClosed;

  /** Stops all downloads until the next checkpoint. */
  private volatile boolean hasDiskWriteFailed;

  LocalCopies(StoreSpec spec, SharedResources resources) {
    files = resources.diskCache().getJobFiles(spec.jobId());
    reader =
        new TableReader(spec.objects(), files, resources.tableCache(), this::recordRemoteLookup);
    reader.setLossListener(
        table -> resources.suspectObjects().reportNames(List.of(table.getObjectName())));
    queue = resources.downloadQueue();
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

  /** Pins {@code names}, and unpins all others except the later tries of those uploads. */
  synchronized void setPinnedNames(Collection<String> names) {
    Set<String> usedNames = new HashSet<>(names);
    names.forEach(this::pinName);
    for (Iterator<String> iterator = pinnedNames.iterator(); iterator.hasNext(); ) {
      String name = iterator.next();
      if (UploadNames.containsAnyTry(usedNames, name)) continue;
      iterator.remove();
      files.unpinName(name);
    }
  }

  void deleteUnpinnedFiles() {
    if (!isClosed) files.deleteUnpinnedFiles();
  }

  /** Downloads {@code runs} before all others, with the credit of the reads that they will get. */
  void downloadUrgently(List<Run> runs) {
    List<MissingTable> tables = listMissingTables(runs);
    queue.addTables(tables, Integer.MAX_VALUE);
    if (!tables.isEmpty()) {
      queue.recordRequest(
          tables.stream()
              .mapToLong(table -> Math.max(table.getByteCount(), DownloadQueue.REQUEST_BYTES))
              .sum());
    }
  }

  /** Queues the missing tables of a snapshot, with the credit of its {@code uploadedBytes}. */
  void recordSnapshot(long checkpoint, List<Run> runs, long uploadedBytes, long startNanos) {
    queue.recordLatency(startNanos);
    hasDiskWriteFailed = false;
    // Dense runs, which are rarely read, come last among tables without reads.
    queue.addTables(
        listMissingTables(runs.stream().sorted(Comparator.comparing(Run::isDense)).toList()), 0);
    snapshotRequestCount = queue.recordSnapshot(checkpoint, uploadedBytes, snapshotRequestCount);
  }

  private List<MissingTable> listMissingTables(List<Run> runs) {
    return RunSet.listTables(runs).stream()
        .filter(reader::canDownloadTable)
        .map(table -> new MissingTable(this, table))
        .toList();
  }

  private Runnable recordRemoteLookup(Table table) {
    files.countRemoteRead(table.getName());
    if (canDownloadTable(table)) {
      queue.addTables(List.of(new MissingTable(this, table)), 1);
      queue.recordRequest(0);
    }
    long startNanos = queue.getNanos();
    return () -> queue.recordLatency(startNanos);
  }

  private boolean canDownloadTable(Table table) {
    return !hasDiskWriteFailed
        && isPinned(table)
        && (reader.canDownloadTable(table)
            || files.canReplaceColderFiles(table.getName(), table.getByteCount()));
  }

  void closeCopies() {
    synchronized (this) {
      setPinnedNames(List.of());
      isClosed = true;
    }
    queue.removeTables(
        table -> table instanceof MissingTable missing && missing.copies().equals(this));
  }
}
