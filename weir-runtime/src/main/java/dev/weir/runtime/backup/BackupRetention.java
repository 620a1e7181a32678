package dev.weir.runtime.backup;

import dev.weir.runtime.collection.GarbageFinder;
import dev.weir.runtime.collection.ObjectAudit;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Deletes old backups, and what interrupted ones have left.
 *
 * <p>Invariant: it deletes only objects that were written for a checkpoint before the latest
 * backup's, and no copy of a table that a kept backup has. A later checkpoint cannot have such a
 * table again, so a replaced leader that still deletes does no harm to a later backup.
 */
record BackupRetention(BackupSet backups, Executor readAheadExecutor) {
  /** It deletes no table while a kept backup is unreadable. Blocks. */
  void deleteOldBackups(int keptCount) throws IOException {
    ObjectStore objects = backups.getObjects();
    List<Long> kept = backups.listBackups().descendingKeySet().stream().limit(keptCount).toList();
    if (kept.isEmpty()) return;
    List<String> oldManifests =
        backups.listManifestObjects().stream()
            .filter(object -> BackupSet.parseCheckpoint(object) < kept.getLast())
            .map(ObjectInfo::name)
            .toList();
    if (!oldManifests.isEmpty()) objects.deleteObjects(oldManifests);
    Set<String> keptNames = new HashSet<>();
    for (long checkpoint : kept) {
      String manifestObject = backups.readManifest(checkpoint).checkpoint().manifestObject();
      keptNames.addAll(GarbageFinder.readReferences(objects, manifestObject, readAheadExecutor));
    }
    Set<String> keptIds = new HashSet<>();
    keptNames.forEach(name -> CopyNames.parseTableId(name).ifPresent(keptIds::add));
    List<String> garbage =
        new ObjectAudit(objects, keptNames)
            .listNames().stream()
                .filter(
                    name ->
                        ObjectNames.parseCheckpoint(name).orElse(Long.MAX_VALUE) < kept.getFirst())
                .filter(name -> !keptNames.contains(name))
                .filter(name -> CopyNames.parseTableId(name).filter(keptIds::contains).isEmpty())
                .toList();
    if (!garbage.isEmpty()) objects.deleteObjects(garbage);
  }
}
