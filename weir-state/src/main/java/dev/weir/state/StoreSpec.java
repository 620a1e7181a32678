package dev.weir.state;

import dev.weir.state.storage.ObjectNames;
import dev.weir.state.storage.ObjectStore;
import java.util.List;

/**
 * What a {@link KeyedStore} is opened with.
 *
 * @param jobId names the job's part of the local cache
 * @param objects the job's view of the snapshot store
 * @param taskName unique within the job; a part of object names
 * @param firstCheckpoint the number of the first snapshot; later ones follow without gaps
 * @param restoredHandles the saved snapshots that overlap {@code keyGroups}; empty at the first
 *     start
 */
public record StoreSpec(
    String jobId,
    ObjectStore objects,
    String taskName,
    KeyGroupRange keyGroups,
    ObjectNames.Namer namer,
    long firstCheckpoint,
    List<StateHandle> restoredHandles,
    StoredSchemas schemas) {
  /** Creates the specification of a store whose states are encoded as they are declared. */
  public StoreSpec(
      String jobId,
      ObjectStore objects,
      String taskName,
      KeyGroupRange keyGroups,
      ObjectNames.Namer namer,
      long firstCheckpoint,
      List<StateHandle> restoredHandles) {
    this(
        jobId,
        objects,
        taskName,
        keyGroups,
        namer,
        firstCheckpoint,
        restoredHandles,
        StoredSchemas.NONE);
  }

  public StoreSpec withKeyGroups(KeyGroupRange range) {
    return new StoreSpec(
        jobId, objects, taskName, range, namer, firstCheckpoint, restoredHandles, schemas);
  }
}
