package dev.weir.runtime.collection;

import dev.weir.runtime.checkpoint.CheckpointLog;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.JobRecord;
import dev.weir.runtime.platform.Platform;
import dev.weir.state.storage.ObjectInfo;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * Deletes the objects of a deleted job, except those of the savepoints that other jobs read.
 *
 * <p>Invariant: a deleted job gets no new share, so a pass with an outdated record deletes less.
 */
public final class ObjectPurge {
  private ObjectPurge() {}

  /** Returns whether no object is left. Blocks. */
  public static boolean purgeObjects(Platform platform, JobRecord deleted) throws IOException {
    ObjectStore objects = platform.objects().withPrefix(JobRecord.getPrefix(deleted.id()));
    CheckpointLog log = deleted.getRetainedCheckpoints();
    List<CheckpointRef> retained = new ArrayList<>(log.savepoints());
    retained.addAll(new ShareMarkers(platform, deleted.id()).listUnrecordedShares(log, null));
    SavepointReferences references =
        new SavepointReferences(objects, platform.scheduler().getReadAheadExecutor());
    references.updateSavepoints(retained, null, new HashSet<>());
    // An unreadable savepoint may reference any object.
    if (references.getUnreadLimit() >= 0) return false;
    objects.deleteObjects(
        objects.listObjects("").stream()
            .map(ObjectInfo::name)
            .filter(
                name ->
                    retained.isEmpty()
                        || !(ShareMarkers.isMarker(name) || references.getNames().contains(name)))
            .toList());
    return retained.isEmpty();
  }
}
