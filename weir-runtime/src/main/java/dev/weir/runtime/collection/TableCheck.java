package dev.weir.runtime.collection;

import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.store.ReadAhead.SizedRead;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableGroup;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A worker's read of one task's snapshot from the store: its root, and one part of the selected
 * tables. Only small tables are in the first part. The checks of one {@link #runChecks} share their
 * requests, and hold at most {@link TableReader#MAX_VERIFIED_RANGE_BYTES} of tables at a time.
 *
 * @param listsSkippedObjects whether the result has {@link SnapshotResult#skippedSizes}
 */
public record TableCheck(
    StateHandle handle, TableSelection selection, int partIndex, boolean listsSkippedObjects) {
  private static final long PART_BYTES = 32 << 20;

  /** A smaller read counts as this size, which limits the requests that run at once. */
  private static final int MIN_READ_BYTES = TableReader.MAX_VERIFIED_RANGE_BYTES / 8;

  /** A check's result without the losses of its {@code tables}, which are not read yet. */
  private record Plan(SnapshotResult result, List<Table> tables) {}

  /**
   * What a check has found.
   *
   * @param partCount the parts of the selected tables, or 0 if the root is lost
   * @param readByteCount the bytes of this part's tables
   * @param skippedSizes the size that each object needs to hold the tables that are not selected
   * @param losses the cause for each missing or damaged object
   */
  public record SnapshotResult(
      int partCount,
      long readByteCount,
      Map<String, Long> skippedSizes,
      List<String> reservedNames,
      Map<String, String> losses) {}

  /** What the checks of one request have found, in their order. */
  public record Result(List<SnapshotResult> snapshots) {}

  public TableCheck forPart(int otherPartIndex) {
    return new TableCheck(handle, selection, otherPartIndex, /* listsSkippedObjects= */ false);
  }

  /**
   * Runs {@code checks}, whose roots must be in one object. {@code objects} is the store below the
   * job's prefix. Blocks.
   */
  public static Result runChecks(
      List<TableCheck> checks, ObjectStore objects, Executor readAheadExecutor) throws IOException {
    Map<StateHandle, byte[]> rootBytesByHandle = readAdjacentRoots(checks, objects);
    List<Plan> plans =
        runReads(
            checks.stream()
                .map(
                    check ->
                        new SizedRead<>(
                            MIN_READ_BYTES,
                            () -> check.planCheck(objects, rootBytesByHandle.get(check.handle))))
                .toList(),
            readAheadExecutor);
    Map<String, String> causesByTableName =
        findLosses(
            TableReader.createUncachedReader(objects),
            plans.stream().flatMap(plan -> plan.tables().stream()).toList(),
            readAheadExecutor);
    for (Plan plan : plans) {
      for (Table table : plan.tables()) {
        String cause = causesByTableName.get(table.getName());
        if (cause != null) plan.result().losses().put(table.getObjectName(), cause);
      }
    }
    return new Result(plans.stream().map(Plan::result).toList());
  }

  /** Returns the unverified bytes of all roots if one small request gets them, and else none. */
  private static Map<StateHandle, byte[]> readAdjacentRoots(
      List<TableCheck> checks, ObjectStore objects) throws IOException {
    List<StateHandle> handles = checks.stream().map(TableCheck::handle).toList();
    int start = handles.stream().mapToInt(StateHandle::rootOffset).min().orElseThrow();
    int end =
        handles.stream().mapToInt(each -> each.rootOffset() + each.rootLength()).max().orElse(0);
    if (handles.size() == 1
        || end - start > TableGroup.MAX_BYTES
        || handles.stream().anyMatch(each -> each.rootLength() == 0)) return Map.of();
    Map<StateHandle, byte[]> bytesByHandle = new HashMap<>();
    try {
      String name = Objects.requireNonNull(handles.getFirst().rootObject());
      byte[] bytes = objects.getRange(name, start, end - start);
      for (StateHandle handle : handles) {
        int offset = handle.rootOffset() - start;
        bytesByHandle.put(handle, Arrays.copyOfRange(bytes, offset, offset + handle.rootLength()));
      }
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      // The read of each root shows whether that one is lost.
    }
    return bytesByHandle;
  }

  private Plan planCheck(ObjectStore objects, byte @Nullable [] rootBytes) throws IOException {
    SnapshotRoot root;
    try {
      root = loadRoot(objects, rootBytes);
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      Map<String, String> losses =
          Map.of(Objects.requireNonNull(handle.rootObject()), String.valueOf(loss.getMessage()));
      return new Plan(new SnapshotResult(0, 0, Map.of(), List.of(), losses), List.of());
    }
    Map<String, Long> skippedSizes = new TreeMap<>();
    List<Table> selectedTables = new ArrayList<>();
    for (Table table : RunSet.listTables(root.runs())) {
      if (selection.selectsTable(table)) selectedTables.add(table);
      else if (listsSkippedObjects) ObjectAudit.addMinSize(table, skippedSizes);
    }
    selectedTables.sort(Comparator.comparing(TableCheck::isLarge));
    List<Table> tables = new ArrayList<>();
    long position = 0;
    int partCount = 1;
    for (Table table : selectedTables) {
      if (isLarge(table)) position = Math.max(position, PART_BYTES);
      partCount = (int) (position / PART_BYTES) + 1;
      if (partCount == partIndex + 1) tables.add(table);
      position += table.getByteCount();
    }
    long byteCount = tables.stream().mapToLong(Table::getByteCount).sum();
    return new Plan(
        new SnapshotResult(
            partCount, byteCount, skippedSizes, root.reservedNames(), new TreeMap<>()),
        tables);
  }

  private static boolean isLarge(Table table) {
    return table.getByteCount() > TableGroup.MAX_BYTES;
  }

  private SnapshotRoot loadRoot(ObjectStore objects, byte @Nullable [] rootBytes)
      throws IOException {
    if (rootBytes != null) {
      try {
        return SnapshotRoot.parseRoot(
            objects, Objects.requireNonNull(handle.rootObject()), handle.rootOffset(), rootBytes);
      } catch (ObjectNotFoundException | CorruptObjectException _) {
        // The response may be at fault, and not the object.
      }
    }
    return readTwice(() -> SnapshotRoot.loadRoot(objects, handle));
  }

  /** Returns the cause for the name of each lost one of {@code tables}. */
  private static Map<String, String> findLosses(
      TableReader reader, List<Table> tables, Executor readAheadExecutor) throws IOException {
    Map<String, String> causesByTableName = new HashMap<>();
    runReads(
            TableGroup.groupTables(tables).stream()
                .map(
                    group ->
                        new SizedRead<>(
                            Math.max(group.range().length(), MIN_READ_BYTES),
                            () -> findLosses(reader, group)))
                .toList(),
            readAheadExecutor)
        .forEach(causesByTableName::putAll);
    return causesByTableName;
  }

  private static <T> List<T> runReads(List<SizedRead<T>> reads, Executor readAheadExecutor)
      throws IOException {
    ReadAhead<T> results =
        new ReadAhead<>(reads, TableReader.MAX_VERIFIED_RANGE_BYTES, readAheadExecutor);
    List<T> values = new ArrayList<>();
    while (values.size() < reads.size()) values.add(results.takeResult());
    return values;
  }

  private static Map<String, String> findLosses(TableReader reader, TableGroup group)
      throws IOException {
    if (group.tables().size() > 1) {
      try {
        reader.verifyRemoteGroup(group);
        return Map.of();
      } catch (ObjectNotFoundException | CorruptObjectException _) {
        // The read of each table shows whether that one is lost.
      }
    }
    Map<String, String> causesByTableName = new HashMap<>();
    for (Table table : group.tables())
      findLoss(reader, table).ifPresent(cause -> causesByTableName.put(table.getName(), cause));
    return causesByTableName;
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
