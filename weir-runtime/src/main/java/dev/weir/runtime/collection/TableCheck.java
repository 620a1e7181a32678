package dev.weir.runtime.collection;

import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * A worker's read of one task's snapshot from the store: its root, and one part of the selected
 * tables. It holds at most {@link TableReader#MAX_VERIFIED_RANGE_BYTES} of them at a time.
 *
 * @param listsSkippedObjects whether the result has {@link Result#skippedSizes}
 */
public record TableCheck(
    StateHandle handle, TableSelection selection, int partIndex, boolean listsSkippedObjects) {
  private static final long PART_BYTES = 32 << 20;

  /**
   * What a check has found.
   *
   * @param partCount the parts of the selected tables, or 0 if the root is lost
   * @param readByteCount the bytes of this part's tables
   * @param skippedSizes the size that each object needs to hold the tables that are not selected
   * @param losses the cause for each missing or damaged object
   */
  public record Result(
      int partCount,
      long readByteCount,
      Map<String, Long> skippedSizes,
      List<String> reservedNames,
      Map<String, String> losses) {}

  public TableCheck forPart(int otherPartIndex) {
    return new TableCheck(handle, selection, otherPartIndex, /* listsSkippedObjects= */ false);
  }

  /** {@code objects} is the store below the job's prefix. Blocks. */
  public Result runCheck(ObjectStore objects, Executor readAheadExecutor) throws IOException {
    SnapshotRoot root;
    try {
      root = readTwice(() -> SnapshotRoot.loadRoot(objects, handle));
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      String name = Objects.requireNonNull(handle.rootObject());
      return new Result(0, 0, Map.of(), List.of(), Map.of(name, String.valueOf(loss.getMessage())));
    }
    Map<String, Long> skippedSizes = new TreeMap<>();
    List<Table> tables = new ArrayList<>();
    long selectedBytes = 0;
    int partCount = 1;
    for (Table table : RunSet.listTables(root.runs())) {
      if (selection.selectsTable(table)) {
        partCount = (int) (selectedBytes / PART_BYTES) + 1;
        if (partCount == partIndex + 1) tables.add(table);
        selectedBytes += table.getByteCount();
      } else if (listsSkippedObjects) {
        ObjectAudit.addMinSize(table, skippedSizes);
      }
    }
    Map<String, String> losses =
        findLosses(TableReader.createUncachedReader(objects), tables, readAheadExecutor);
    return new Result(
        partCount,
        tables.stream().mapToLong(Table::getByteCount).sum(),
        skippedSizes,
        root.reservedNames(),
        losses);
  }

  private static Map<String, String> findLosses(
      TableReader reader, List<Table> tables, Executor readAheadExecutor) throws IOException {
    ReadAhead<Optional<String>> causes =
        new ReadAhead<>(
            tables.stream()
                .map(
                    table ->
                        new ReadAhead.SizedRead<>(
                            table.getByteCount(), () -> findLoss(reader, table)))
                .toList(),
            TableReader.MAX_VERIFIED_RANGE_BYTES,
            readAheadExecutor);
    Map<String, String> losses = new TreeMap<>();
    for (Table table : tables)
      causes.takeResult().ifPresent(cause -> losses.put(table.getObjectName(), cause));
    return losses;
  }

  private static Optional<String> findLoss(TableReader reader, Table table) throws IOException {
    try {
      return readTwice(
          () -> {
            reader.verifyRemoteTable(table);
            return Optional.empty();
          });
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      return Optional.of(String.valueOf(loss.getMessage()));
    }
  }

  /** A store gives false answers during faults, so only the result of a second call is a loss. */
  static <T> T readTwice(ReadAhead.Read<T> read) throws IOException {
    try {
      return read.readValue();
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      return read.readValue();
    }
  }
}
