package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.storage.CorruptObjectException;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectNotFoundException;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a job's savepoints reference, and whether they are intact. One thread uses it at a time. */
final class SavepointReferences {
  private final ObjectStore objects;
  private final Set<CheckpointRef> readSavepoints = new HashSet<>();
  private final Set<String> names = new HashSet<>();
  private final Map<String, Long> minSizes = new TreeMap<>();

  /** The latest savepoint that needs each object of {@link #minSizes}. */
  private final Map<String, Long> checkpointsByName = new HashMap<>();

  private List<CheckpointRef> savepoints = List.of();
  private volatile @Nullable String damage;

  SavepointReferences(ObjectStore objects) {
    this.objects = objects;
  }

  /** Returns the names that the readable savepoints reference or have reserved. */
  Set<String> getNames() {
    return names;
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
    // A savepoint that was read only in part has added names too.
    if (!current.containsAll(savepoints)) {
      releasedNames.addAll(names);
      names.clear();
      minSizes.clear();
      checkpointsByName.clear();
      readSavepoints.clear();
    }
    savepoints = current;
    String newDamage = null;
    for (CheckpointRef savepoint : current) {
      try {
        readSavepoint(savepoint);
      } catch (ObjectNotFoundException | CorruptObjectException loss) {
        newDamage = describeDamage(savepoint.checkpoint(), loss);
      }
    }
    if (audit != null && newDamage == null) {
      Map.Entry<String, IOException> loss = audit.findLosses(minSizes).firstEntry();
      if (loss != null)
        newDamage =
            describeDamage(checkpointsByName.getOrDefault(loss.getKey(), 0L), loss.getValue());
    }
    damage = newDamage;
  }

  private void readSavepoint(CheckpointRef savepoint) throws IOException {
    CheckpointManifest manifest =
        CheckpointManifest.FORMAT.readDocument(objects, savepoint.manifestObject());
    if (readSavepoints.contains(savepoint)) return;
    names.add(savepoint.manifestObject());
    Map<String, Long> ownSizes = new HashMap<>();
    for (StateHandle handle : manifest.streamHandles().toList()) {
      if (handle.rootObject() == null) continue;
      SnapshotRoot root = SnapshotRoot.loadRoot(objects, handle);
      names.addAll(root.listReferencedObjects(handle.rootObject()));
      ObjectAudit.addMinSizes(root, ownSizes);
      ownSizes.putIfAbsent(handle.rootObject(), 1L);
    }
    ownSizes.forEach(
        (name, size) -> {
          minSizes.merge(name, size, Math::max);
          checkpointsByName.put(name, savepoint.checkpoint());
        });
    readSavepoints.add(savepoint);
  }

  private static String describeDamage(long checkpoint, IOException loss) {
    return "Savepoint %d cannot be restored: %s. Restore the object from a backup, or delete the savepoint."
        .formatted(checkpoint, loss.getMessage());
  }
}
