package dev.weir.state;

import org.jspecify.annotations.Nullable;

/**
 * Locates one task's snapshot. It is stored in the checkpoint manifest.
 *
 * @param rootObject the object with the root that lists all others, or null if there is no state
 * @param rootLength 0 if the root is the whole object, as in manifests of version 1
 * @param stateByteCount the bytes of a full snapshot
 * @param uploadedByteCount the bytes uploaded since the previous snapshot, compaction included
 * @param changedByteCount the uncompressed keys and values that the job changed since then
 */
public record StateHandle(
    KeyGroupRange keyGroups,
    @Nullable String rootObject,
    int rootOffset,
    int rootLength,
    long stateByteCount,
    long uploadedByteCount,
    long changedByteCount) {
  /** Returns this handle with the uploaded and changed bytes of an earlier {@code spill} added. */
  public StateHandle addByteCounts(StateHandle spill) {
    return new StateHandle(
        keyGroups,
        rootObject,
        rootOffset,
        rootLength,
        stateByteCount,
        uploadedByteCount + spill.uploadedByteCount,
        changedByteCount + spill.changedByteCount);
  }
}
