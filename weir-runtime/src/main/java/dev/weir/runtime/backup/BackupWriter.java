package dev.weir.runtime.backup;

import static dev.weir.runtime.control.RequestException.createRefusal;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.runtime.concurrent.RetryingObjectStore;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.state.SnapshotPart;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.RunSet;
import dev.weir.state.snapshot.SnapshotCopier;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ContentObjects;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.store.ReadAhead;
import dev.weir.state.table.Table;
import dev.weir.state.table.TableLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The leader's part of one backup: it finds the tables that the workers must copy, and then stores
 * the roots and the manifests. Its methods block, and run one after the other.
 *
 * <p>Invariant: the {@link BackupManifest} is stored only after this backup has read each of its
 * tables from the target, and a listing has shown all of its objects. Whatever an interrupted
 * backup has copied serves the next one.
 */
public final class BackupWriter implements AutoCloseable {
  private static final long BYTES_PER_COPY = 128 << 20;
  private static final int MAX_TABLES_PER_COPY = 1000;
  private static final long MAX_ROOT_READ_AHEAD_BYTES = 8 << 20;

  private final BackupTarget target;
  private final JobRecord job;
  private final JobRecord.Configuration configuration;
  private final CheckpointRef checkpoint;
  private final CheckpointManifest manifest;
  private final Scheduler scheduler;
  private final ObjectStore sourceObjects;
  private final ObjectStore targetStore;
  private final BackupSet backups;

  /** The intact copy of each table of the checkpoint, by the table's id. */
  private final Map<String, String> copyNames = new HashMap<>();

  private @Nullable BackupManifest latest;
  private Set<String> latestNames = Set.of();

  public BackupWriter(
      BackupTarget target,
      JobRecord job,
      CheckpointRef checkpoint,
      ObjectStore sourceObjects,
      Scheduler scheduler)
      throws IOException {
    this.target = target;
    this.job = job;
    this.checkpoint = checkpoint;
    this.sourceObjects = sourceObjects;
    this.scheduler = scheduler;
    configuration = Objects.requireNonNull(job.configuration());
    manifest = CheckpointManifest.FORMAT.readDocument(sourceObjects, checkpoint.manifestObject());
    targetStore = new RetryingObjectStore(target.openStoreForBackup(job), scheduler);
    backups = new BackupSet(targetStore, target.name());
  }

  public CheckpointManifest getManifest() {
    return manifest;
  }

  /** Copies the job's definition, and returns the work for the workers. */
  public List<TableCopy> planCopies() throws IOException {
    var _ = new BackupOwner(target, backups, job.id()).checkOwner();
    Map.Entry<Long, ObjectInfo> latestObject = backups.listBackups().lastEntry();
    if (latestObject != null) readLatestBackup(latestObject.getKey());
    String definition = configuration.definitionObject();
    ContentObjects.storeContent(
        backups.getObjects(),
        definition,
        ContentObjects.readContent(sourceObjects, definition),
        scheduler::createUniqueId,
        _ -> true);
    Comparator<ObjectInfo> preference =
        Comparator.comparing((ObjectInfo copy) -> latestNames.contains(copy.name()))
            .thenComparingLong(ObjectInfo::modifiedMillis);
    Map<String, ObjectInfo> existingCopies = new HashMap<>();
    for (ObjectInfo object : new ObjectAudit(backups.getObjects(), latestNames).listObjects()) {
      CopyNames.parseTableId(object.name())
          .ifPresent(id -> existingCopies.merge(id, object, BinaryOperator.maxBy(preference)));
    }
    return planCopies(existingCopies);
  }

  /** A damaged backup must not prevent the next one. */
  private void readLatestBackup(long latestCheckpoint) throws IOException {
    try {
      BackupManifest previous = backups.readManifest(latestCheckpoint);
      latestNames =
          GarbageFinder.readReferences(
              backups.getObjects(),
              previous.checkpoint().manifestObject(),
              scheduler.getReadAheadExecutor());
      latest = previous;
    } catch (ObjectNotFoundException | CorruptObjectException _) {
      // This backup needs nothing of it.
    }
    if (latestCheckpoint > checkpoint.checkpoint())
      throw createRefusal(
          "The backup %s:%d is later than checkpoint %d. Choose another name."
              .formatted(target.name(), latestCheckpoint, checkpoint.checkpoint()));
  }

  private List<TableCopy> planCopies(Map<String, ObjectInfo> existingCopies) throws IOException {
    List<TableCopy> copies = new ArrayList<>();
    Set<String> seenIds = new HashSet<>();
    List<StateHandle> handles = listStoredHandles();
    ReadAhead<SnapshotRoot> roots =
        ObjectAudit.readRoots(sourceObjects, handles, scheduler.getReadAheadExecutor());
    for (StateHandle handle : handles) {
      Map<String, String> batch = new TreeMap<>();
      long batchBytes = 0;
      for (Table table : RunSet.listTables(roots.takeResult().runs())) {
        String id = CopyNames.computeTableId(job.id(), table.getLocation());
        if (!seenIds.add(id)) continue;
        ObjectInfo existing = existingCopies.get(id);
        batch.put(id, existing == null ? "" : existing.name());
        batchBytes += table.getByteCount();
        if (batchBytes >= BYTES_PER_COPY || batch.size() == MAX_TABLES_PER_COPY) {
          copies.add(new TableCopy(target, job.id(), checkpoint.checkpoint(), handle, batch));
          batch = new TreeMap<>();
          batchBytes = 0;
        }
      }
      if (!batch.isEmpty())
        copies.add(new TableCopy(target, job.id(), checkpoint.checkpoint(), handle, batch));
    }
    return copies;
  }

  /** Requires the results of all copies. A repetition of the latest backup stores nothing. */
  public void completeBackup(
      List<TableCopy.Result> results, Map<String, List<String>> newFingerprints)
      throws IOException {
    results.forEach(result -> copyNames.putAll(result.copyNames()));
    BackupManifest repeated =
        latest != null && latest.checkpoint().checkpoint() == checkpoint.checkpoint()
            ? latest
            : null;
    Map<String, List<String>> fingerprintsBySource = new TreeMap<>(newFingerprints);
    // The input may have been lost, or have returned, since the backup that this one repeats.
    if (repeated != null)
      repeated
          .fingerprintsBySource()
          .forEach(
              (source, earlier) ->
                  fingerprintsBySource.merge(source, earlier, BackupWriter::selectMoreComplete));
    if (repeated != null
        && repeated.configuration().equals(configuration)
        && repeated.fingerprintsBySource().equals(fingerprintsBySource)
        && latestNames.containsAll(copyNames.values())) return;
    String uniqueId = scheduler.createUniqueId();
    CheckpointManifest copy =
        manifest
            .withState(manifest.sources(), manifest.operators())
            .withHandles(storeRoots(uniqueId));
    String manifestObject =
        storeObject("manifest-" + uniqueId, CheckpointManifest.FORMAT.encodeDocument(copy));
    CheckpointManifest stored =
        CheckpointManifest.FORMAT.readDocument(backups.getObjects(), manifestObject);
    Map<String, IOException> losses =
        new ObjectAudit(backups.getObjects())
            .findLosses(
                stored.streamHandles().toList(), List.of(), scheduler.getReadAheadExecutor());
    BackupOwner owner = new BackupOwner(target, backups, job.id());
    for (IOException loss : losses.values()) {
      var _ = owner.checkOwner(); // A job that has won the name deletes the other's copies.
      throw loss;
    }
    owner.claimBackups(uniqueId);
    backups.storeManifest(
        new BackupManifest(
            job.id(),
            copy.createRef(manifestObject, checkpoint.triggerEpochMillis()),
            configuration,
            fingerprintsBySource),
        uniqueId);
  }

  private static List<String> selectMoreComplete(List<String> current, List<String> earlier) {
    return Collections.frequency(current, "") < Collections.frequency(earlier, "")
        ? current
        : earlier;
  }

  private Map<StateHandle, StateHandle> storeRoots(String uniqueId) throws IOException {
    List<StateHandle> handles = listStoredHandles();
    List<ReadAhead.SizedRead<StateHandle>> steps = new ArrayList<>();
    for (StateHandle handle : handles) {
      String suffix = "root-" + uniqueId + "-" + steps.size();
      steps.add(
          new ReadAhead.SizedRead<>(
              Math.max(1, handle.rootLength()), () -> storeRoot(handle, suffix)));
    }
    ReadAhead<StateHandle> results =
        new ReadAhead<>(steps, MAX_ROOT_READ_AHEAD_BYTES, scheduler.getReadAheadExecutor());
    Map<StateHandle, StateHandle> copiedHandles = new HashMap<>();
    for (StateHandle handle : handles) copiedHandles.put(handle, results.takeResult());
    return copiedHandles;
  }

  private StateHandle storeRoot(StateHandle handle, String suffix) throws IOException {
    SnapshotPart root =
        SnapshotCopier.relocateRoot(
            handle,
            SnapshotRoot.loadRoot(sourceObjects, handle),
            location ->
                new TableLocation(
                    Objects.requireNonNull(
                        copyNames.get(CopyNames.computeTableId(job.id(), location))),
                    /* offset= */ 0));
    return root.completion().completeSnapshot(storeObject(suffix, root.bytes()), /* offset= */ 0);
  }

  private String storeObject(String suffix, byte[] content) throws IOException {
    String name = ObjectNames.createName(checkpoint.checkpoint(), /* epoch= */ 0, suffix);
    return backups.getObjects().uploadObject(new UploadNames(name), content);
  }

  private List<StateHandle> listStoredHandles() {
    return manifest.streamHandles().filter(handle -> handle.rootObject() != null).toList();
  }

  /**
   * After {@link #completeBackup}, returns whether it has replaced a copy of the previous backup.
   */
  public boolean hasReplacedCopy() {
    return latestNames.stream()
        .anyMatch(
            name ->
                CopyNames.parseTableId(name)
                    .map(copyNames::get)
                    .filter(copy -> !copy.equals(name))
                    .isPresent());
  }

  /** Deletes all but the latest {@code keptCount} backups. */
  public void deleteOldBackups(int keptCount) throws IOException {
    new BackupRetention(backups, scheduler.getReadAheadExecutor()).deleteOldBackups(keptCount);
  }

  @Override
  public void close() {
    targetStore.close();
  }
}
