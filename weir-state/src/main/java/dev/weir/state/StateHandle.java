package dev.weir.state;

import org.jspecify.annotations.Nullable;

/**
 * Locates one task's snapshot. It is stored in the checkpoint manifest.
 *
 * @param rootObject the object that lists all others, or null if there is no state
 * @param stateByteCount the bytes of a full snapshot
 * @param uploadedByteCount the bytes uploaded since the previous snapshot, compaction included
 */
public record StateHandle(
    KeyGroupRange keyGroups,
    @Nullable String rootObject,
    long stateByteCount,
    long uploadedByteCount) {}
