package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import dev.weir.state.store.ReadAhead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a job's savepoints reference, and whether they are intact. One thread uses it at a time. */
final class SavepointReferences {
  /** One object, which many savepoints usually share. */
  private static final class Reference {
    final String name;
    int savepointCount;

    /** The size that its tables need, or 0 if the name is only reserved. */
    long minSize;

    Reference(String name) {
      this.name = name;
    }
  }

  private final ObjectStore objects;
  private final Executor readAheadExecutor;
  private final Set<CheckpointRef> readSavepoints = new HashSet<>();
  private final Map<String, Reference> referencesByName = new HashMap<>();

  /** Also has the names of a savepoint that was read only in part. */
  private final Map<CheckpointRef, List<Reference>> referencesBySavepoint = new HashMap<>();

  private List<CheckpointRef> savepoints = List.of();
  private volatile @Nullable String damage;

  SavepointReferences(ObjectStore objects, Executor readAheadExecutor) {
    this.objects = objects;
    this.readAheadExecutor = readAheadExecutor;
  }

  /** Returns the names that the readable savepoints reference or have reserved. */
  Set<String> getNames() {
    return referencesByName.keySet();
  }

  /**
   * Returns the highest checkpoint for which an object of an unreadable savepoint can be named, or
   * -1 if all were read.
   */
  long getUnreadLimit() {
    return savepoints.stream()
        .filter(savepoint -> !readSavepoints.contains(savepoint))
        .mapToLong(
            savepoint -> ObjectNames.parseCheckpoint(savepoint.manifestObject()).orElseThrow())
        .max()
        .orElse(-1);
  }

  /** Describes a savepoint that cannot be restored. Thread-safe. */
  Optional<String> findDamage() {
    return Optional.ofNullable(damage);
  }

  /**
   * Reads the roots of each savepoint once, and all manifests whenever the savepoints have changed
   * or there is an {@code audit}. Adds the names of deleted savepoints to {@code releasedNames}.
   * Blocks.
   */
  void updateSavepoints(
      List<CheckpointRef> current, @Nullable ObjectAudit audit, Set<String> releasedNames)
      throws IOException {
    if (audit == null && current.equals(savepoints)) return;
    for (CheckpointRef savepoint : List.copyOf(referencesBySavepoint.keySet())) {
      if (!current.contains(savepoint)) releaseSavepoint(savepoint, releasedNames);
    }
    savepoints = current;
    String newDamage = null;
    for (CheckpointRef savepoint : current) {
      try {
        readSavepoint(savepoint, releasedNames);
      } catch (ObjectNotFoundException | CorruptObjectException loss) {
        newDamage = describeDamage(savepoint.checkpoint(), loss);
      }
    }
    damage = audit != null && newDamage == null ? findLostObject(audit) : newDamage;
  }

  private @Nullable String findLostObject(ObjectAudit audit) throws IOException {
    Map<String, Long> minSizes = new HashMap<>();
    for (Reference reference : referencesByName.values()) {
      if (reference.minSize > 0) minSizes.put(reference.name, reference.minSize);
    }
    Map.Entry<String, IOException> loss = audit.findLosses(minSizes).firstEntry();
    if (loss == null) return null;
    Reference lost = referencesByName.get(loss.getKey());
    long latestCheckpoint =
        referencesBySavepoint.entrySet().stream()
            .filter(entry -> entry.getValue().contains(lost))
            .mapToLong(entry -> entry.getKey().checkpoint())
            .max()
            .orElseThrow();
    return describeDamage(latestCheckpoint, loss.getValue());
  }

  private void readSavepoint(CheckpointRef savepoint, Set<String> releasedNames)
      throws IOException {
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, savepoint.manifestObject());
    if (readSavepoints.contains(savepoint)) return;
    Map<String, Long> minSizes = new HashMap<>(Map.of(savepoint.manifestObject(), 0L));
    List<StateHandle> handles =
        manifest.streamHandles().filter(handle -> handle.rootObject() != null).toList();
    ReadAhead<SnapshotRoot> roots = ObjectAudit.readRoots(objects, handles, readAheadExecutor);
    try {
      for (StateHandle handle : handles) {
        SnapshotRoot root = roots.takeResult();
        String rootName = Objects.requireNonNull(handle.rootObject());
        root.listReferencedObjects(rootName).forEach(name -> minSizes.putIfAbsent(name, 0L));
        ObjectAudit.addMinSizes(root, minSizes);
        minSizes.merge(rootName, 1L, Math::max);
      }
      readSavepoints.add(savepoint);
    } finally {
      List<Reference> references = new ArrayList<>(minSizes.size());
      minSizes.forEach((name, size) -> references.add(addReference(name, size)));
      releaseReferences(referencesBySavepoint.put(savepoint, references), releasedNames);
    }
  }

  private Reference addReference(String name, long minSize) {
    Reference reference = referencesByName.computeIfAbsent(name, Reference::new);
    reference.savepointCount++;
    reference.minSize = Math.max(reference.minSize, minSize);
    return reference;
  }

  private void releaseSavepoint(CheckpointRef savepoint, Set<String> releasedNames) {
    readSavepoints.remove(savepoint);
    releaseReferences(referencesBySavepoint.remove(savepoint), releasedNames);
  }

  private void releaseReferences(@Nullable List<Reference> references, Set<String> releasedNames) {
    if (references == null) return;
    for (Reference reference : references) {
      if (--reference.savepointCount > 0) continue;
      referencesByName.remove(reference.name);
      releasedNames.add(reference.name);
    }
  }

  private static String describeDamage(long checkpoint, IOException loss) {
    return "Savepoint %d cannot be restored: %s. Restore the object from a backup, or delete the savepoint."
        .formatted(checkpoint, loss.getMessage());
  }
}
