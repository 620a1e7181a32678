package dev.weir.runtime.checkpoint;

import dev.weir.state.KeyGroupRange;
import dev.weir.state.StateHandle;
import java.util.List;

/** The state of all or some tasks of one keyed function, in key group order. */
public record OperatorSnapshot(String name, long watermark, List<StateHandle> handles) {
  public List<StateHandle> findHandles(KeyGroupRange keyGroups) {
    return handles.stream().filter(handle -> handle.keyGroups().overlapsRange(keyGroups)).toList();
  }
}
