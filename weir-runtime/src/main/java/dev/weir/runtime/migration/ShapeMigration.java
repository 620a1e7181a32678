package dev.weir.runtime.migration;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.restore.StreamUpgrade;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Completes the shape in an older manifest. State roots have the expiries of time maps before
 * version 3, and the earlier value schemas before version 5. Only the job's previous code has its
 * stream keys and parameter texts before version 5. Blocks.
 */
public final class ShapeMigration {
  private final JobVersion version;
  private final Retrier.IoCall<Optional<JobVersion>> previousLoader;

  /** {@code previousLoader} gives nothing if that code cannot be loaded. */
  public ShapeMigration(JobVersion version, Retrier.IoCall<Optional<JobVersion>> previousLoader) {
    this.version = version;
    this.previousLoader = previousLoader;
  }

  /**
   * Returns {@code manifest} with a complete shape.
   *
   * @param objects null while the job runs, because it then deletes its state roots
   * @param laterShape that of a later restore point, whose parameter texts stand in. They differ
   *     only if the checkpoint has allowed new parameters.
   */
  public CheckpointManifest migrateManifest(
      CheckpointManifest manifest, @Nullable ObjectStore objects, @Nullable JobShape laterShape)
      throws IOException {
    JobShape shape = manifest.shape();
    Map<String, String> texts = shape.parameterTexts();
    Map<String, JobShape.StreamKey> keys = shape.streamKeys();
    if (texts == null && laterShape != null) texts = laterShape.parameterTexts();
    if (texts == null || keys == null) {
      Optional<JobVersion> previous = previousLoader.call();
      if (texts == null) texts = previous.map(JobVersion::parameterTexts).orElse(null);
      if (keys == null)
        keys = StreamUpgrade.describeKeys(previous.orElse(version).plan().getGraph());
    }
    return new CheckpointManifest(
        manifest.jobId(),
        manifest.checkpoint(),
        manifest.checkpointId(),
        new JobShape(
            shape.jobType(),
            shape.parameters(),
            texts,
            shape.graph(),
            objects == null ? shape.operators() : completeShapes(manifest, objects),
            shape.sinkType(),
            shape.streamColumns(),
            keys,
            shape.shardCounts(),
            shape.clockJumpDecisions(),
            shape.output()),
        manifest.sources(),
        manifest.operators(),
        manifest.output(),
        manifest.replacedSources());
  }

  private static Map<String, JobShape.OperatorShape> completeShapes(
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
