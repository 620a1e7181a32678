package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableReader;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Compares what a job's objects should be with a listing of them. It lists each prefix at most
 * once, so an instance serves one check. Its methods block.
 */
public final class ObjectAudit {
  private static final long MAX_READ_AHEAD_BYTES = 8 << 20;
  private static final long MAX_TABLE_READ_AHEAD_BYTES = 32 << 20;

  private final ObjectStore objects;
  private final Map<String, Map<String, Long>> sizesByPrefix = new HashMap<>();

  /** {@code objects} is the store below the job's prefix. */
  public ObjectAudit(ObjectStore objects) {
    this.objects = objects;
  }

  /** Returns the names of the job's own objects. */
  public Collection<String> listNames() throws IOException {
    return listSizes(ObjectNames.DATA_PREFIX).keySet();
  }

  /**
   * Returns the cause for each object of the state of {@code handles}, or of {@code output}, that
   * is missing or too short, or has a damaged root. It reads the roots, and no table.
   */
  public SortedMap<String, IOException> findLosses(
      List<StateHandle> handles, List<StagedPart> output, Executor readAheadExecutor)
      throws IOException {
    return findLosses(handles, output, new TreeMap<>(), readAheadExecutor);
  }

  /**
   * Is like {@link #findLosses(List, List, Executor)}, and also checks every checksum of each table
   * that is not in the thread-safe set {@code verifiedTables}. It adds the intact ones to that set.
   */
  public SortedMap<String, IOException> findLossesAndDamage(
      List<StateHandle> handles,
      List<StagedPart> output,
      Set<String> verifiedTables,
      ReadBudget.Account account,
      Executor readAheadExecutor)
      throws IOException {
    Map<String, Table> tablesByName = new TreeMap<>();
    SortedMap<String, IOException> losses =
        findLosses(handles, output, tablesByName, readAheadExecutor);
    List<Table> tables =
        tablesByName.values().stream()
            .filter(table -> !verifiedTables.contains(table.getName()))
            .filter(table -> !losses.containsKey(table.getObjectName()))
            .toList();
    TableReader reader = TableReader.createUncachedReader(objects);
    ReadAhead<Optional<IOException>> damages =
        new ReadAhead<>(
            tables.stream().map(table -> createTableRead(reader, table, account)).toList(),
            MAX_TABLE_READ_AHEAD_BYTES,
            readAheadExecutor);
    for (Table table : tables) {
      damages
          .takeResult()
          .ifPresentOrElse(
              damage -> losses.put(table.getObjectName(), damage),
              () -> verifiedTables.add(table.getName()));
    }
    return losses;
  }

  private static ReadAhead.SizedRead<Optional<IOException>> createTableRead(
      TableReader reader, Table table, ReadBudget.Account account) {
    long byteCount = Math.min(table.getByteCount(), TableReader.MAX_VERIFIED_RANGE_BYTES);
    ReadAhead.Read<Optional<IOException>> read =
        () -> findDamage(reader, table).isEmpty() ? Optional.empty() : findDamage(reader, table);
    return new ReadAhead.SizedRead<>(byteCount, () -> account.runRead(byteCount, read));
  }

  /** A store gives false answers during faults, so only the result of a second call is a loss. */
  private static Optional<IOException> findDamage(TableReader reader, Table table)
      throws IOException {
    try {
      reader.verifyRemoteTable(table);
      return Optional.empty();
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      return Optional.of(loss);
    }
  }

  /** Adds the tables of each intact root to {@code tablesByName}. */
  private SortedMap<String, IOException> findLosses(
      List<StateHandle> handles,
      List<StagedPart> output,
      Map<String, Table> tablesByName,
      Executor readAheadExecutor)
      throws IOException {
    SortedMap<String, IOException> losses = new TreeMap<>();
    Map<String, Long> minSizes = new TreeMap<>();
    List<StateHandle> storedHandles =
        handles.stream().filter(handle -> handle.rootObject() != null).toList();
    ReadAhead<SnapshotRoot> roots =
        new ReadAhead<>(
            storedHandles.stream().map(this::createRootRead).toList(),
            MAX_READ_AHEAD_BYTES,
            readAheadExecutor);
    for (StateHandle handle : storedHandles) {
      try {
        SnapshotRoot root = roots.takeResult();
        addMinSizes(root, minSizes);
        RunSet.listTables(root.runs()).forEach(table -> tablesByName.put(table.getName(), table));
      } catch (ObjectNotFoundException | CorruptObjectException loss) {
        losses.put(Objects.requireNonNull(handle.rootObject()), loss);
      }
    }
    for (StagedPart part : output)
      minSizes.merge(part.object(), (long) part.offset() + part.length(), Math::max);
    losses.putAll(findLosses(minSizes));
    return losses;
  }

  private ReadAhead.SizedRead<SnapshotRoot> createRootRead(StateHandle handle) {
    return new ReadAhead.SizedRead<>(
        Math.max(1, handle.rootLength()), () -> SnapshotRoot.loadRoot(objects, handle));
  }

  /** Adds the size that each object needs to hold the tables of {@code root}. */
  static void addMinSizes(SnapshotRoot root, Map<String, Long> minSizes) {
    for (Table table : RunSet.listTables(root.runs())) {
      long endOffset = (long) table.getLocation().offset() + table.getByteCount();
      minSizes.merge(table.getObjectName(), endOffset, Math::max);
    }
  }

  /** A listing may be incomplete during a fault, so a read confirms each loss. */
  SortedMap<String, IOException> findLosses(Map<String, Long> minSizes) throws IOException {
    SortedMap<String, IOException> losses = new TreeMap<>();
    for (Map.Entry<String, Long> entry : minSizes.entrySet()) {
      if (getListedSize(entry.getKey()) >= entry.getValue()) continue;
      try {
        var _ = objects.getRange(entry.getKey(), entry.getValue() - 1, 1);
      } catch (ObjectNotFoundException | CorruptObjectException loss) {
        losses.put(entry.getKey(), loss);
      }
    }
    return losses;
  }

  /** Returns -1 if the listing lacks {@code name}, which may be an object of another job. */
  long getListedSize(String name) throws IOException {
    return listSizes(name.substring(0, name.lastIndexOf('/') + 1)).getOrDefault(name, -1L);
  }

  private Map<String, Long> listSizes(String prefix) throws IOException {
    Map<String, Long> sizes = sizesByPrefix.get(prefix);
    if (sizes != null) return sizes;
    sizes = new TreeMap<>();
    for (ObjectInfo object : objects.listObjects(prefix))
      sizes.put(object.name(), object.byteCount());
    sizesByPrefix.put(prefix, sizes);
    return sizes;
  }

  /**
   * Describes a manifest among {@code names} that no attempt of {@code record} can have stored. A
   * copy of the record has then continued the job, and needs objects that this one would delete.
   */
  public static Optional<String> findLaterManifest(Collection<String> names, JobRecord record) {
    return names.stream()
        .filter(ObjectNames::isManifestName)
        .filter(name -> isLater(name, record))
        .findFirst()
        .map(
            name ->
                "The snapshot store is ahead of the state: it has %s, and the job's record is at epoch %d. This cluster's metadata is a copy or a backup of one that has continued the job. Use that cluster; or end it, and continue the job in a new cluster with --from-savepoint JOB_ID:CHECKPOINT."
                    .formatted(JobRecord.getPrefix(record.id()) + name, record.epoch()));
  }

  /** A first submission that was never accepted leaves a manifest of any number in epoch 0. */
  private static boolean isLater(String name, JobRecord record) {
    long epoch = ObjectNames.parseEpoch(name).orElseThrow();
    long checkpoint = ObjectNames.parseCheckpoint(name).orElseThrow();
    return epoch > record.epoch()
        || (epoch > 0 && checkpoint > record.checkpoints().nextCheckpoint() + 1);
  }
}
