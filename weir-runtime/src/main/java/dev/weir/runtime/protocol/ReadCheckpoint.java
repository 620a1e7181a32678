package dev.weir.runtime.protocol;

import dev.weir.state.StateHandle;
import java.util.List;
import java.util.Map;

/** The part of a published checkpoint that has the keys which one worker answers for. */
public record ReadCheckpoint(long checkpoint, Map<String, FunctionState> functionsByName) {
  /** The snapshots of one keyed function. */
  public record FunctionState(long watermark, List<StateHandle> handles) {}
}
