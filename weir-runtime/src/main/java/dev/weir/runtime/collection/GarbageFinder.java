package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.storage.UploadNames;
import dev.weir.state.store.ReadAhead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects that no checkpoint can reference any more. It examines only
 * <em>candidates</em>: names that were written, released or listed. One thread uses it at a time.
 *
 * <p>Invariant: garbage is named for a checkpoint up to the published one of some durable record,
 * and neither that checkpoint nor a savepoint references it. If it may hold staged output, all of
 * that record's sinks have published its checkpoint. By {@link ObjectNames} that holds however old
 * the record is. It also holds for a copy of the record, which may save other checkpoints, but
 * cannot publish them in the same output. A copy whose job does not run is checked by {@link
 * ObjectAudit#findLaterManifest}. Only {@link #takeLeftovers} returns later names.
 */
public final class GarbageFinder {
  private final ObjectStore objects;
  private final NavigableSet<String> candidates = new TreeSet<>();

  /** The workers that reference each name in {@link #applied}. A restore shares objects. */
  private final Map<String, Integer> referenceCounts = new HashMap<>();

  /** The names in {@link #referenceCounts} that a compaction has reserved and not yet written. */
  private final Set<String> unwrittenNames = new HashSet<>();

  /** The written names of checkpoints after {@link #applied}, such as those of spilled state. */
  private final Set<String> earlyWrittenNames = new HashSet<>();

  /** The names that are no candidates until all sinks have their checkpoints. */
  private final NavigableSet<String> backlogNames = new TreeSet<>();

  private final SavepointReferences savepoints;
  private @Nullable SavedChanges applied;
  private volatile boolean isIndependent;
  private volatile @Nullable List<String> importIds;

  public GarbageFinder(ObjectStore objects, Executor readAheadExecutor) {
    this.objects = objects;
    savepoints = new SavepointReferences(objects, readAheadExecutor);
  }

  /**
   * Applies a published checkpoint. The caller passes all of an attempt's checkpoints, in order.
   */
  public void applyChanges(SavedChanges saved) {
    if (applied != null) {
      candidates.add(applied.ref().manifestObject());
      if (applied.epoch() != saved.epoch()) {
        candidates.addAll(referenceCounts.keySet());
        referenceCounts.clear();
      }
    }
    applied = saved;
    updateUnwrittenNames(saved);
    for (ObjectChanges changes : saved.changes()) {
      candidates.addAll(changes.writtenNames());
      candidates.addAll(changes.releasedNames());
      changes.addedNames().forEach(name -> referenceCounts.merge(name, 1, Integer::sum));
      for (String name : changes.releasedNames())
        referenceCounts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private void updateUnwrittenNames(SavedChanges saved) {
    long checkpoint = saved.ref().checkpoint();
    unwrittenNames.retainAll(referenceCounts.keySet());
    for (ObjectChanges changes : saved.changes()) {
      earlyWrittenNames.addAll(changes.writtenNames());
      // A restored name belongs to an earlier checkpoint or to another job.
      for (String name : changes.addedNames()) {
        if (ObjectNames.parseCheckpoint(name).orElse(-1) == checkpoint) unwrittenNames.add(name);
      }
    }
    unwrittenNames.removeAll(earlyWrittenNames);
    earlyWrittenNames.removeIf(name -> ObjectNames.parseCheckpoint(name).orElse(-1) <= checkpoint);
  }

  /**
   * Makes every stored object a candidate, to find what no acknowledgement has reported. Returns
   * the names that the applied checkpoint references, and that were written but are not listed.
   * Blocks.
   */
  public List<String> listCandidates(ObjectAudit audit) throws IOException {
    audit.listNames().stream()
        .filter(name -> ObjectNames.parseCheckpoint(name).isPresent())
        .forEach(candidates::add);
    List<String> unlistedNames = new ArrayList<>();
    for (String name : new TreeSet<>(referenceCounts.keySet())) {
      if (!unwrittenNames.contains(name) && audit.getListedSize(name) < 0) unlistedNames.add(name);
    }
    return unlistedNames;
  }

  /**
   * Returns and forgets the garbage among the candidates. It reads the published checkpoint only if
   * its changes were not applied. While a savepoint is unreadable, only later objects are garbage.
   * With an {@code audit}, it also checks the savepoints. Blocks.
   */
  public List<String> takeGarbage(CheckpointLog log, @Nullable ObjectAudit audit)
      throws IOException {
    CheckpointRef published = Objects.requireNonNull(log.published());
    savepoints.updateSavepoints(log.savepoints(), audit, candidates);
    Set<String> savepointNames = savepoints.getNames();
    long unreadLimit = savepoints.getUnreadLimit();
    Set<String> publishedNames =
        applied != null && applied.ref().equals(published)
            ? referenceCounts.keySet()
            : readReferences(objects, published.manifestObject());
    if (!isIndependent) {
      candidates.removeIf(ObjectNames::isSharedName);
      importIds =
          Stream.concat(publishedNames.stream(), savepointNames.stream())
              .filter(ObjectNames::isImportName)
              .map(ObjectNames::extractImportId)
              .distinct()
              .sorted()
              .toList();
      isIndependent =
          unreadLimit < 0
              && Stream.concat(publishedNames.stream(), savepointNames.stream())
                  .noneMatch(ObjectNames::isSharedName);
    }
    long completed = log.getCompletedNumber();
    while (!backlogNames.isEmpty() && !isInBacklog(backlogNames.first(), completed))
      candidates.add(backlogNames.removeFirst());
    List<String> dueNames =
        candidates.stream()
            .filter(name -> ObjectNames.parseCheckpoint(name).orElse(-1) > unreadLimit)
            .filter(
                name ->
                    ObjectNames.parseCheckpoint(name).orElse(Long.MAX_VALUE)
                        <= log.getPublishedNumber())
            .toList();
    dueNames.forEach(candidates::remove);
    dueNames.stream().filter(name -> isInBacklog(name, completed)).forEach(backlogNames::add);
    return dueNames.stream()
        .filter(name -> !backlogNames.contains(name))
        .filter(name -> !name.equals(published.manifestObject()))
        .filter(name -> !UploadNames.containsAnyTry(publishedNames, name))
        .filter(name -> !UploadNames.containsAnyTry(savepointNames, name))
        .toList();
  }

  /**
   * Returns and forgets the candidates that ended attempts have written after the latest saved
   * checkpoint. No attempt uses their numbers again. Those of another start id may belong to a copy
   * of {@code record}. There are none while a manifest shows that it has lost writes.
   */
  public List<String> takeLeftovers(JobRecord record, List<CheckpointRef> retained) {
    String startId = record.coldStarts().startId();
    if (startId == null || ObjectAudit.findLaterManifest(candidates, record).isPresent())
      return List.of();
    CheckpointLog log = record.getRetainedCheckpoints().withRetained(retained);
    long lastSaved =
        Stream.of(
                Stream.ofNullable(log.saved()),
                Stream.ofNullable(log.published()),
                log.unpublished().stream(),
                log.savepoints().stream())
            .flatMap(refs -> refs)
            .mapToLong(CheckpointRef::checkpoint)
            .max()
            .orElse(0);
    List<String> names =
        candidates.stream()
            .filter(name -> ObjectNames.hasStartId(name, startId))
            .filter(name -> ObjectNames.parseEpoch(name).orElseThrow() < record.epoch())
            .filter(name -> ObjectNames.parseCheckpoint(name).orElseThrow() > lastSaved)
            .toList();
    names.forEach(candidates::remove);
    return names;
  }

  private static boolean isInBacklog(String name, long completedCheckpoint) {
    return ObjectNames.parseCheckpoint(name).orElseThrow() > completedCheckpoint
        && (ObjectNames.isManifestName(name)
            || name.contains("-bundle-")
            || name.contains("-spilled-"));
  }

  /**
   * Returns whether {@link #takeGarbage} has found no reference to another job's objects. Later
   * checkpoints inherit their references, so none of them can have one. Thread-safe.
   */
  public boolean isIndependent() {
    return isIndependent;
  }

  /** Returns the imports that the job reads, once {@link #takeGarbage} has run. Thread-safe. */
  public Optional<List<String>> findImportIds() {
    return Optional.ofNullable(importIds);
  }

  /** Describes a savepoint that cannot be restored. Thread-safe. */
  public Optional<String> findSavepointDamage() {
    return savepoints.findDamage();
  }

  public static Set<String> readReferences(ObjectStore objects, String manifestName)
      throws IOException {
    return readReferences(objects, manifestName, /* readAheadExecutor= */ _ -> {});
  }

  public static Set<String> readReferences(
      ObjectStore objects, String manifestName, Executor readAheadExecutor) throws IOException {
    Set<String> names = new HashSet<>(List.of(manifestName));
    CheckpointManifest manifest = CheckpointManifest.FORMAT.readDocument(objects, manifestName);
    List<StateHandle> handles =
        manifest.streamHandles().filter(handle -> handle.rootObject() != null).toList();
    ReadAhead<SnapshotRoot> roots = ObjectAudit.readRoots(objects, handles, readAheadExecutor);
    for (StateHandle handle : handles)
      names.addAll(
          roots.takeResult().listReferencedObjects(Objects.requireNonNull(handle.rootObject())));
    return names;
  }
}
