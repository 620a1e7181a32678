package dev.weir.state.store;

import dev.weir.state.StoreSpec;
import dev.weir.state.WarmedTables;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.table.DiskCache;
import dev.weir.state.table.LargeValueLimit;
import dev.weir.state.table.Run;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableGroup;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Copies the tables of a task that is about to move to this worker into the disk cache. */
public final class CacheWarmer {
  /** The job's uploads queue behind the reads of all tasks that move (journal/store-load.md). */
  private static final int MAX_RUNNING_READS = 2;

  private CacheWarmer() {}

  /** See {@link dev.weir.state.StateBackend#warmTables}. */
  public static WarmedTables warmTables(
      StoreSpec spec, SharedResources resources, long maxHistoryBytes) throws IOException {
    List<Table> tables =
        selectTables(RestoredState.loadRoots(spec, resources).runs(), maxHistoryBytes);
    DiskCache.JobFiles files = resources.diskCache().getJobFiles(spec.jobId());
    tables.forEach(table -> files.pinName(table.getName()));
    AtomicBoolean isPinned = new AtomicBoolean(true);
    WarmedTables result =
        () -> {
          if (isPinned.getAndSet(false)) tables.forEach(table -> files.unpinName(table.getName()));
        };
    boolean isComplete = false;
    try {
      downloadTables(tables, spec, files, resources);
      isComplete = true;
      return result;
    } finally {
      if (!isComplete) result.close();
    }
  }

  /** Only the task's present worker knows the reads, and late records favor recent times. */
  private static List<Table> selectTables(List<Run> runs, long maxHistoryBytes) {
    List<Table> tables =
        new ArrayList<>(RunSet.listTables(runs.stream().filter(run -> !isHistory(run)).toList()));
    List<Run> history =
        runs.stream()
            .filter(CacheWarmer::isHistory)
            .sorted(Comparator.comparingLong(Run::getMaxTime))
            .toList();
    long historyBytes = 0;
    for (Table table : RunSet.listTables(history).reversed()) {
      if (historyBytes + table.getByteCount() > maxHistoryBytes) continue;
      historyBytes += table.getByteCount();
      tables.add(table);
    }
    return tables;
  }

  private static boolean isHistory(Run run) {
    return run.getTreeId() != Run.KEY_TREE && run.getTreeId() != Run.TIMER_TREE;
  }

  private static void downloadTables(
      List<Table> tables, StoreSpec spec, DiskCache.JobFiles files, SharedResources resources)
      throws IOException {
    TableReader reader =
        new TableReader(
            spec.objects(), files, resources.tableCache(), TableReader.LookupListener.NONE);
    List<Table> missingTables = tables.stream().filter(reader::canDownloadTable).toList();
    List<ReadAhead.SizedRead<Boolean>> downloads = new ArrayList<>();
    int limitBytes = resources.tableSizes().tableBytes();
    for (TableGroup group : TableGroup.groupTables(missingTables)) {
      downloads.add(
          new ReadAhead.SizedRead<>(
              Math.max(group.range().length(), limitBytes / MAX_RUNNING_READS),
              () -> downloadGroup(group, reader, files)));
    }
    var results = new ReadAhead<>(downloads, limitBytes, resources.restoreExecutor());
    for (int index = 0; index < downloads.size(); index++) {
      boolean isDiskUsable = results.takeResult();
      if (!isDiskUsable) return;
    }
  }

  /** Returns false if the disk is unusable. Another store may have the tables by their turn. */
  private static boolean downloadGroup(
      TableGroup group, TableReader reader, DiskCache.JobFiles files) throws IOException {
    AtomicBoolean isDiskUsable = new AtomicBoolean(true);
    LargeValueLimit.DOWNLOADS.runAction(
        group.range().length(),
        () -> {
          if (group.tables().stream().noneMatch(reader::canDownloadTable)) return;
          TableReader copy = reader.downloadRange(group.range(), List.of());
          for (Table table : group.tables()) {
            int length = table.getByteCount();
            if (reader.canDownloadTable(table)
                && !files.writeFile(
                    table.getName(), copy.readRemoteRange(table, 0, length), length))
              isDiskUsable.set(false);
          }
        });
    return isDiskUsable.get();
  }
}
