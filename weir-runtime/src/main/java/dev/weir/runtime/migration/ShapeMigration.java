package dev.weir.runtime.migration;

import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.concurrent.Retrier;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.restore.StateDeclarations;
import dev.weir.runtime.restore.StreamUpgrade;
import dev.weir.state.StateHandle;
import dev.weir.state.snapshot.SnapshotRoot;
import dev.weir.state.snapshot.StateDescriptor;
import dev.weir.state.storage.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Completes the shape in an older manifest. State roots have the expiries of time maps before
 * version 3, and the earlier value schemas before version 5. Only the job's previous code has its
 * stream keys and parameter texts before version 5, and its jar and the settings of its operators
 * before version 9. Until then, a job that ran through a change of release also kept a shape
 * without the states that the new release declared. Blocks.
 */
public final class ShapeMigration {
  private final JobVersion version;
  private final Retrier.IoCall<Optional<JobVersion>> previousLoader;

  /** {@code previousLoader} gives nothing if that code cannot be loaded. */
  public ShapeMigration(JobVersion version, Retrier.IoCall<Optional<JobVersion>> previousLoader) {
    this.version = version;
    this.previousLoader = previousLoader;
  }

  /** Returns whether an earlier release has prepared the job, whose checkpoints copy its shape. */
  static boolean isDue(JobShape shape) {
    return shape.jarObject() == null;
  }

  /**
   * Returns {@code manifest} with a complete shape.
   *
   * @param objects null while the job runs, because it then deletes its state roots
   * @param laterShape that of a later restore point, whose parameter texts, jar and settings stand
   *     in. They differ only if that version was admitted to the checkpoint.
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
    String jarObject = shape.jarObject();
    Map<String, JobShape.OperatorShape> operators = new TreeMap<>(shape.operators());
    if (objects != null) completeShapes(manifest, objects, operators);
    if (jarObject == null && laterShape != null) {
      jarObject = laterShape.jarObject();
      laterShape
          .operators()
          .forEach((name, later) -> addSettings(operators, name, later.settings()));
    } else if (jarObject == null) {
      JobVersion previous = previousLoader.call().orElse(null);
      if (previous != null) {
        jarObject = previous.jarObject();
        for (Node node : previous.plan().getGraph().nodes()) {
          if (node instanceof KeyedNode<?, ?, ?> function)
            addSettings(
                operators,
                node.name(),
                StateDeclarations.collectDeclarations(function, null).getSettings());
        }
      }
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
            operators,
            shape.sinkType(),
            shape.streamColumns(),
            keys,
            shape.shardCounts(),
            shape.clockJumpDecisions(),
            shape.output(),
            jarObject,
            shape.discardedNames(),
            shape.offsetBase()),
        manifest.sources(),
        manifest.operators(),
        manifest.output(),
        manifest.replacedSources());
  }

  /** Returns {@code manifest} with every state that its roots have, which needs no job code. */
  public static CheckpointManifest completeStates(CheckpointManifest manifest, ObjectStore objects)
      throws IOException {
    Map<String, JobShape.OperatorShape> operators = new TreeMap<>(manifest.shape().operators());
    completeShapes(manifest, objects, operators);
    return new CheckpointManifest(
        manifest.jobId(),
        manifest.checkpoint(),
        manifest.checkpointId(),
        manifest.shape().withOperators(operators),
        manifest.sources(),
        manifest.operators(),
        manifest.output(),
        manifest.replacedSources());
  }

  private static void addSettings(
      Map<String, JobShape.OperatorShape> shapes,
      String name,
      @Nullable Map<String, String> settings) {
    JobShape.OperatorShape shape = shapes.get(name);
    if (shape != null && shape.settings() == null)
      shapes.put(
          name,
          new JobShape.OperatorShape(
              shape.keySchema(), shape.states(), shape.earlierValueSchemas(), settings));
  }

  private static void completeShapes(
      CheckpointManifest manifest, ObjectStore objects, Map<String, JobShape.OperatorShape> shapes)
      throws IOException {
    for (OperatorSnapshot operator : manifest.operators()) {
      JobShape.OperatorShape shape = shapes.get(operator.name());
      if (shape != null && shape.settings() == null && !shape.states().isEmpty())
        shapes.put(operator.name(), completeShape(shape, readStates(operator, objects)));
    }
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
    Map<String, List<String>> earlierSchemas =
        new TreeMap<>(Objects.requireNonNullElse(shape.earlierValueSchemas(), Map.of()));
    storedStates.forEach(
        (name, stored) -> {
          if (shape.earlierValueSchemas() == null || !states.containsKey(name))
            earlierSchemas.put(name, stored.valueSchemas());
          JobShape.StateShape state = states.computeIfAbsent(name, _ -> describeState(stored));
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

  private static JobShape.StateShape describeState(StateDescriptor stored) {
    String kind =
        switch (stored.kind()) {
          case VALUE -> JobShape.StateShape.VALUE_KIND;
          case MAP -> JobShape.StateShape.MAP_KIND_PREFIX + stored.keySchema();
          case TIME_MAP -> JobShape.StateShape.TIME_MAP_KIND;
        };
    return new JobShape.StateShape(kind, stored.valueSchemas().getLast(), null);
  }
}
