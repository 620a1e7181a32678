package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointManifest;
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
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Compares what a job's objects should be with a listing of them. It lists each prefix at most
 * once, so an instance serves one check. Its methods block.
 */
public final class ObjectAudit {
  private static final long MAX_READ_AHEAD_BYTES = 8 << 20;

  /** A listing has one concurrent range for this many expected objects, up to a limit. */
  private static final int MIN_RANGE_NAME_COUNT = 4000;

  private static final int MAX_RANGE_COUNT = 16;

  private final ObjectStore objects;
  private final Set<String> expectedNames = new HashSet<>();
  private final Map<String, Map<String, ObjectInfo>> listingsByPrefix = new HashMap<>();

  /** {@code objects} is the store below the job's prefix. */
  public ObjectAudit(ObjectStore objects) {
    this(objects, List.of());
  }

  /** {@code expectedNames} serve only to divide a long listing into ranges. */
  public ObjectAudit(ObjectStore objects, Collection<String> expectedNames) {
    this.objects = objects;
    this.expectedNames.addAll(expectedNames);
  }

  /** Returns the job's own objects. */
  public Collection<ObjectInfo> listObjects() throws IOException {
    return listPrefix(ObjectNames.DATA_PREFIX).values();
  }

  /** Returns the names of the job's own objects. */
  public Collection<String> listNames() throws IOException {
    return listPrefix(ObjectNames.DATA_PREFIX).keySet();
  }

  /**
   * Returns the cause for each object of the state of {@code handles}, or of {@code output}, that
   * is missing or too short, or has a damaged root. It reads the roots, and no table.
   */
  public SortedMap<String, IOException> findLosses(
      List<StateHandle> handles, List<StagedPart> output, Executor readAheadExecutor)
      throws IOException {
    SortedMap<String, IOException> losses = new TreeMap<>();
    Map<String, Long> minSizes = new TreeMap<>();
    List<StateHandle> storedHandles =
        handles.stream().filter(handle -> handle.rootObject() != null).toList();
    ReadAhead<SnapshotRoot> roots = readRoots(objects, storedHandles, readAheadExecutor);
    for (StateHandle handle : storedHandles) {
      try {
        addMinSizes(roots.takeResult(), minSizes);
      } catch (ObjectNotFoundException | CorruptObjectException loss) {
        losses.put(Objects.requireNonNull(handle.rootObject()), loss);
      }
    }
    addMinSizes(output, minSizes);
    expectedNames.addAll(minSizes.keySet());
    losses.putAll(findLosses(minSizes));
    return losses;
  }

  /**
   * Returns those of an import's {@code manifestNames} whose objects all exist, or all if there are
   * none. Of two builds that end together, the first may delete the tables of the second.
   */
  public List<String> selectCompleteManifests(List<String> manifestNames) throws IOException {
    if (manifestNames.size() == 1) return manifestNames;
    List<String> completeNames = new ArrayList<>();
    for (String name : manifestNames) {
      List<StateHandle> handles =
          CheckpointManifest.FORMAT.readDocument(objects, name).streamHandles().toList();
      if (findLosses(handles, List.of(), /* readAheadExecutor= */ _ -> {}).isEmpty())
        completeNames.add(name);
    }
    return completeNames.isEmpty() ? manifestNames : completeNames;
  }

  /** Each of {@code handles} must have a root. */
  public static ReadAhead<SnapshotRoot> readRoots(
      ObjectStore objects, List<StateHandle> handles, Executor readAheadExecutor) {
    return new ReadAhead<>(
        handles.stream()
            .map(
                handle ->
                    new ReadAhead.SizedRead<>(
                        Math.max(1, handle.rootLength()),
                        () -> SnapshotRoot.loadRoot(objects, handle)))
            .toList(),
        MAX_READ_AHEAD_BYTES,
        readAheadExecutor);
  }

  /** Adds the size that each object needs to hold the tables of {@code root}. */
  static void addMinSizes(SnapshotRoot root, Map<String, Long> minSizes) {
    RunSet.listTables(root.runs()).forEach(table -> addMinSize(table, minSizes));
  }

  static void addMinSize(Table table, Map<String, Long> minSizes) {
    long endOffset = (long) table.getLocation().offset() + table.getByteCount();
    minSizes.merge(table.getObjectName(), endOffset, Math::max);
  }

  /** Returns the cause for each object of {@code output} that is missing or too short. */
  public SortedMap<String, IOException> findOutputLosses(
      List<StagedPart> output, Executor readAheadExecutor) throws IOException {
    Map<String, Long> minSizes = new TreeMap<>();
    addMinSizes(output, minSizes);
    ReadAhead<Optional<IOException>> reads =
        new ReadAhead<>(
            minSizes.entrySet().stream()
                .map(entry -> new ReadAhead.SizedRead<>(1, () -> readLastByte(entry)))
                .toList(),
            MAX_READ_AHEAD_BYTES,
            readAheadExecutor);
    SortedMap<String, IOException> losses = new TreeMap<>();
    for (String name : minSizes.keySet())
      reads.takeResult().ifPresent(loss -> losses.put(name, loss));
    return losses;
  }

  private static void addMinSizes(List<StagedPart> output, Map<String, Long> minSizes) {
    for (StagedPart part : output)
      minSizes.merge(part.object(), (long) part.offset() + part.length(), Math::max);
  }

  /** A listing may be incomplete during a fault, so a read confirms each loss. */
  SortedMap<String, IOException> findLosses(Map<String, Long> minSizes) throws IOException {
    SortedMap<String, IOException> losses = new TreeMap<>();
    for (Map.Entry<String, Long> entry : minSizes.entrySet()) {
      if (getListedSize(entry.getKey()) >= entry.getValue()) continue;
      readLastByte(entry).ifPresent(loss -> losses.put(entry.getKey(), loss));
    }
    return losses;
  }

  /** Returns the failure if the object is missing or too short, also in a second read. */
  private Optional<IOException> readLastByte(Map.Entry<String, Long> minSize) throws IOException {
    try {
      var _ =
          TableCheck.readTwice(() -> objects.getRange(minSize.getKey(), minSize.getValue() - 1, 1));
      return Optional.empty();
    } catch (ObjectNotFoundException | CorruptObjectException loss) {
      return Optional.of(loss);
    }
  }

  /** Returns -1 if the listing lacks {@code name}. */
  long getListedSize(String name) throws IOException {
    return findListedObject(name).map(ObjectInfo::byteCount).orElse(-1L);
  }

  /** {@code name} may be an object of another job. */
  public Optional<ObjectInfo> findListedObject(String name) throws IOException {
    return Optional.ofNullable(listPrefix(name.substring(0, name.lastIndexOf('/') + 1)).get(name));
  }

  private Map<String, ObjectInfo> listPrefix(String prefix) throws IOException {
    Map<String, ObjectInfo> listing = listingsByPrefix.get(prefix);
    if (listing != null) return listing;
    listing = new LinkedHashMap<>();
    for (ObjectInfo object : objects.listObjects(prefix, selectSplitNames(prefix)))
      listing.put(object.name(), object);
    listingsByPrefix.put(prefix, listing);
    return listing;
  }

  private List<String> selectSplitNames(String prefix) {
    List<String> names =
        expectedNames.stream().filter(name -> name.startsWith(prefix)).sorted().toList();
    int rangeCount = Math.min(MAX_RANGE_COUNT, names.size() / MIN_RANGE_NAME_COUNT);
    return IntStream.range(1, rangeCount)
        .mapToObj(index -> names.get(names.size() / rangeCount * index))
        .toList();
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
