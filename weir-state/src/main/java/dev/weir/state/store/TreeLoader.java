package dev.weir.state.store;

import static dev.weir.state.table.TableGroup.MAX_UNUSED_BYTES;

import dev.weir.state.snapshot.SharedResources;
import dev.weir.state.store.ReadAhead.SizedRead;
import dev.weir.state.table.Run;
import dev.weir.state.table.RunCursor;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableRange;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Loads the key tree and the timers of a restored store into memory. A table without a local copy
 * is downloaded whole, in one request with its neighbors in the same object, and the requests run
 * in parallel. Only a table that is large, or mostly of other key groups, is read in parts.
 */
final class TreeLoader {
  /** A read of local or downloaded bytes, which stays in the processor's cache. */
  private static final int LOCAL_CHUNK_BYTES = 256 << 10;

  private static final int CHUNKS_IN_MEMORY = 5;

  private record RunTable(Run run, Table table) {}

  /** {@code cursor} is at its first entry. */
  private record OpenTable(int treeId, RunCursor cursor) {}

  private final TableReader reader;
  private final int remoteChunkBytes;
  private final int localChunkBytes;
  private final long limitBytes;

  private TreeLoader(TableReader reader, int chunkBytes) {
    this.reader = reader;
    remoteChunkBytes = chunkBytes;
    localChunkBytes = Math.min(chunkBytes, LOCAL_CHUNK_BYTES);
    limitBytes = (long) CHUNKS_IN_MEMORY * chunkBytes;
  }

  /**
   * Loads all entries of {@code runs}, which are newest first in each tree. Returns false, and
   * leaves the trees unusable, as soon as {@code exceedsMemory} holds.
   */
  static boolean loadTrees(
      List<Run> runs,
      HotTree keyTree,
      HotTree timerTree,
      Timers timers,
      TableReader reader,
      SharedResources resources,
      BooleanSupplier exceedsMemory)
      throws IOException {
    TreeLoader loader = new TreeLoader(reader, resources.computeRestoreChunkBytes());
    List<SizedRead<List<OpenTable>>> reads =
        loader.planReads(
            runs.reversed().stream()
                .sorted(Comparator.comparingInt(Run::getMaxSequence))
                .flatMap(run -> run.getTables().stream().map(table -> new RunTable(run, table)))
                .toList());
    ReadAhead<List<OpenTable>> results =
        new ReadAhead<>(reads, loader.limitBytes, resources.restoreExecutor());
    RestoreBatch keyBatch = new RestoreBatch(keyTree, _ -> false);
    RestoreBatch timerBatch = new RestoreBatch(timerTree, timers::restoreEntry);
    for (int i = 0; i < reads.size(); i++) {
      for (OpenTable table : results.takeResult()) {
        RestoreBatch batch = table.treeId() == Run.KEY_TREE ? keyBatch : timerBatch;
        if (!batch.loadEntries(table.cursor(), exceedsMemory)) return false;
      }
    }
    keyTree.getTable().collectGarbage();
    timerTree.getTable().collectGarbage();
    return true;
  }

  private List<SizedRead<List<OpenTable>>> planReads(List<RunTable> tables) {
    List<SizedRead<List<OpenTable>>> reads = new ArrayList<>();
    for (int start = 0, end; start < tables.size(); start = end) {
      RunTable first = tables.get(start);
      end = start + 1;
      if (reader.hasLocalCopy(first.table())) {
        reads.add(new SizedRead<>(0, () -> openTables(List.of(first), reader, localChunkBytes)));
      } else if (!needsWholeTable(first)) {
        reads.add(
            new SizedRead<>(
                Math.min(remoteChunkBytes, first.table().getByteCount()),
                () -> openTables(List.of(first), reader, remoteChunkBytes)));
      } else {
        TableRange range = TableRange.coverTable(first.table());
        while (end < tables.size() && canExtendRange(range, tables.get(end))) {
          range = range.includeTable(tables.get(end++).table());
        }
        reads.add(planDownload(tables.subList(start, end), range));
      }
    }
    return reads;
  }

  private boolean needsWholeTable(RunTable table) {
    int byteCount = table.table().getByteCount();
    return byteCount <= limitBytes
        && byteCount - table.run().estimateOwnShare(byteCount) <= MAX_UNUSED_BYTES
        && !reader.hasLocalCopy(table.table());
  }

  private boolean canExtendRange(TableRange range, RunTable next) {
    if (!range.objectName().equals(next.table().getObjectName()) || !needsWholeTable(next)) {
      return false;
    }
    int length = range.includeTable(next.table()).length();
    return length <= remoteChunkBytes
        && length - range.length() - next.table().getByteCount() <= MAX_UNUSED_BYTES;
  }

  private SizedRead<List<OpenTable>> planDownload(List<RunTable> tables, TableRange range) {
    return new SizedRead<>(
        range.length() + Math.min(range.length(), (long) tables.size() * localChunkBytes),
        () ->
            openTables(
                tables,
                reader.downloadRange(range, tables.stream().map(RunTable::table).toList()),
                localChunkBytes));
  }

  private static List<OpenTable> openTables(
      List<RunTable> tables, TableReader source, int chunkBytes) throws IOException {
    List<OpenTable> openTables = new ArrayList<>();
    for (RunTable table : tables) {
      RunCursor cursor = new RunCursor(source, table.run(), List.of(table.table()), chunkBytes);
      if (cursor.advanceEntry()) openTables.add(new OpenTable(table.run().getTreeId(), cursor));
    }
    return openTables;
  }
}
