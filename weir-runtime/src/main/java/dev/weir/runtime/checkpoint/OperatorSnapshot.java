package dev.weir.runtime.checkpoint;

import dev.weir.state.HashRange;
import dev.weir.state.KeyGroupRange;
import dev.weir.state.StateHandle;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of all or some tasks of one keyed function, in key group order.
 *
 * @param latestInputTime the latest watermark or timer that the function's records have had, up to
 *     which its timers may register successors after the end of the input; null before manifest
 *     version 5
 * @param pendingKeys the keys that still need {@link dev.weir.api.KeyedFunction#processSavedKey};
 *     null before manifest version 6
 * @param heldRecords in an acknowledgement, only those of its checkpoint; none before manifest
 *     version 6
 */
public record OperatorSnapshot(
    String name,
    long watermark,
    List<StateHandle> handles,
    @Nullable Long latestInputTime,
    @Nullable List<HashRange> pendingKeys,
    HeldRecords heldRecords) {
  public OperatorSnapshot {
    heldRecords = Objects.requireNonNullElse(heldRecords, HeldRecords.NONE);
  }

  public OperatorSnapshot(String name, long watermark, List<StateHandle> handles) {
    this(name, watermark, handles, null, List.of(), HeldRecords.NONE);
  }

  public long getLatestInputTime() {
    return latestInputTime == null ? watermark : latestInputTime;
  }

  public OperatorSnapshot withHandles(List<StateHandle> newHandles) {
    return new OperatorSnapshot(
        name, watermark, newHandles, latestInputTime, pendingKeys, heldRecords);
  }

  public OperatorSnapshot withWatermark(long newWatermark) {
    return new OperatorSnapshot(
        name, newWatermark, handles, latestInputTime, pendingKeys, heldRecords);
  }

  public List<HashRange> getPendingKeys() {
    return pendingKeys == null ? List.of() : pendingKeys;
  }

  public OperatorSnapshot withPendingKeys(List<HashRange> newKeys) {
    return new OperatorSnapshot(name, watermark, handles, latestInputTime, newKeys, heldRecords);
  }

  public List<StateHandle> findHandles(KeyGroupRange keyGroups) {
    return handles.stream().filter(handle -> handle.keyGroups().overlapsRange(keyGroups)).toList();
  }
}
