package dev.weir.runtime.worker;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Reads from state roots what an older manifest lacks: the expiries of time maps before version 3,
 * and the earlier value schemas before version 5.
 */
final class LegacyShapes {
  private LegacyShapes() {}

  /** Returns the shapes of the saved functions, by name. The job must not be running. Blocks. */
  static Map<String, JobShape.OperatorShape> completeShapes(
      CheckpointManifest manifest, ObjectStore objects) throws IOException {
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>(manifest.shape().operators());
    for (OperatorSnapshot operator : manifest.operators()) {
      JobShape.OperatorShape shape = shapes.get(operator.name());
      if (shape != null && shape.earlierValueSchemas() == null && !shape.states().isEmpty())
        shapes.put(operator.name(), completeShape(shape, readStates(operator, objects)));
    }
    return shapes;
  }

  private static Map<String, StateDescriptor> readStates(
      OperatorSnapshot operator, ObjectStore objects) throws IOException {
    Map<String, StateDescriptor> statesByName = new HashMap<>();
    for (StateHandle handle : operator.handles()) {
      if (handle.rootObject() == null) continue;
      for (StateDescriptor state : SnapshotRoot.loadRoot(objects, handle).states()) {
        statesByName.merge(
            state.name(),
            state,
            (first, second) ->
                second.expiredTime() > first.expiredTime()
                    ? second.mergeWith(first)
                    : first.mergeWith(second));
      }
    }
    return statesByName;
  }

  private static JobShape.OperatorShape completeShape(
      JobShape.OperatorShape shape, Map<String, StateDescriptor> storedStates) {
    Map<String, JobShape.StateShape> states = new TreeMap<>(shape.states());
    Map<String, List<String>> earlierSchemas = new TreeMap<>();
    storedStates.forEach(
        (name, stored) -> {
          JobShape.StateShape state = states.get(name);
          if (state == null) return;
          earlierSchemas.put(name, stored.valueSchemas());
          if (!state.isTimeMap() || state.expiry() != null) return;
          states.put(
              name,
              new JobShape.StateShape(
                  state.kind(),
                  state.valueSchema(),
                  new JobShape.Expiry(stored.retentionMillis(), stored.expiredTime())));
        });
    return new JobShape.OperatorShape(shape.keySchema(), states, earlierSchemas);
  }
}
