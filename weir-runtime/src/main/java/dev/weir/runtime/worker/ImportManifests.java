package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.SavepointOrigin;
import dev.weir.runtime.restore.DefinitionCheck;
import dev.weir.runtime.restore.DroppedNames;
import dev.weir.runtime.restore.JobVersion;
import dev.weir.runtime.restore.RestorePlanner;
import dev.weir.runtime.restore.RestoreSpec;
import dev.weir.runtime.restore.StateCodecs;
import dev.weir.runtime.restore.StateDeclarations;
import dev.weir.runtime.restore.TableUpgrade;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the <em>template</em> of an import: its manifest without state, which {@link JobPreparer}
 * fits a new job to. A table has no partitions in it, so the job reads it from its start. Its job
 * id and checkpoint are those of an export; otherwise the id is empty.
 */
public final class ImportManifests {
  private ImportManifests() {}

  /** Gives each stream one partition at {@code watermark}, which the job's real partitions join. */
  public static CheckpointManifest createTemplate(JobVersion version, long watermark) {
    ExecutionPlan plan = version.plan();
    List<SourceSnapshot> streams =
        plan.listSources().stream()
            .filter(node -> !node.isTable())
            .map(node -> new SourceSnapshot(node.name(), List.of(createPartition(node, watermark))))
            .toList();
    List<OperatorSnapshot> operators =
        listFunctions(plan).stream()
            .map(node -> new OperatorSnapshot(node.name(), watermark, List.of()))
            .toList();
    return createManifest(plan, describeShape(version, null), streams, operators, null);
  }

  /**
   * Continues the positions and times of {@code exported}, if {@code version} could continue it as
   * a savepoint. The template has the shape of {@code version}, so no later check sees the change.
   * The arguments are those of {@link RestoreSpec}.
   */
  public static CheckpointManifest continueExport(
      JobVersion version,
      CheckpointManifest exported,
      DroppedNames dropped,
      boolean areFunctionsUnchanged) {
    ExecutionPlan plan = version.plan();
    if (exported.shape().parameterTexts() == null)
      throw new ConfigurationException(
          "The exported checkpoint has a manifest before version 5. Resume its job, and export a new checkpoint.");
    JobShape shape = describeShape(version, exported);
    List<OperatorSnapshot> operators = new ArrayList<>();
    for (OperatorSnapshot operator : exported.operators()) {
      if (shape.operators().containsKey(operator.name()))
        operators.add(operator.withHandles(List.of()).withPendingKeys(List.of()));
      else if (!TableUpgrade.isTableFunction(exported, operator.name()))
        throw new ConfigurationException(
            "The job has no function %s, whose exported state would be lost"
                .formatted(operator.name()));
    }
    DefinitionCheck.checkOmittedParameters(exported.shape(), null, version, dropped);
    DefinitionCheck.checkOmittedInputOptions(
        exported.shape(), Map.of(), List.of(), version, dropped);
    // The template keeps all exported sources, and the submission checks them and the output.
    List<String> deferredNames = new ArrayList<>();
    exported.sources().forEach(source -> deferredNames.add(source.name()));
    plan.listSources().forEach(source -> deferredNames.remove(source.name()));
    listFunctions(plan).forEach(function -> deferredNames.remove(function.name()));
    plan.getGraph()
        .getOutputSchemas()
        .forEach(stream -> deferredNames.add(DroppedNames.STREAM_PREFIX + stream.name()));
    RestorePlanner.checkRestore(
        exported,
        new RestoreSpec(
            version,
            Map.of(),
            new DroppedNames(deferredNames),
            areFunctionsUnchanged,
            /* isOutputNew= */ true,
            /* parallelism= */ 1,
            /* isInputReplaced= */ false,
            /* isFinished= */ false,
            Map.of()));
    List<SourceSnapshot> streams =
        exported.sources().stream().filter(source -> !source.isTable()).toList();
    return createManifest(plan, shape, streams, operators, exported);
  }

  /**
   * Returns the codecs of the states that {@code function} declares when it continues {@code
   * saved}.
   */
  public static Map<String, StateCodecs> listCodecs(
      KeyedNode<?, ?, ?> function, JobShape.@Nullable OperatorShape saved) {
    return StateDeclarations.collectDeclarations(function, saved).listCodecs();
  }

  /** Returns whether a state is neither dropped nor the copy of a reference table. */
  public static boolean isOwnState(String name, JobShape.StateShape state) {
    return !state.equals(JobShape.StateShape.DROPPED)
        && !TableUpgrade.isTableState(name, state.valueSchema());
  }

  public static List<KeyedNode<?, ?, ?>> listFunctions(ExecutionPlan plan) {
    List<KeyedNode<?, ?, ?>> functions = new ArrayList<>();
    for (Node node : plan.getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed) functions.add(keyed);
    }
    functions.sort(Comparator.comparing(KeyedNode::name));
    return functions;
  }

  /** A function that only distributes a table starts as a new one. */
  private static CheckpointManifest createManifest(
      ExecutionPlan plan,
      JobShape shape,
      List<SourceSnapshot> streams,
      List<OperatorSnapshot> operators,
      @Nullable CheckpointManifest exported) {
    Stream<SourceSnapshot> tables =
        plan.listSources().stream()
            .filter(SourceNode::isTable)
            .map(node -> new SourceSnapshot(node.name(), List.of(), /* isTable= */ true));
    return new CheckpointManifest(
        exported == null ? "" : exported.jobId(),
        exported == null ? 0 : exported.checkpoint(),
        /* checkpointId= */ null,
        shape,
        Stream.concat(streams.stream(), tables).toList(),
        operators.stream()
            .filter(operator -> !plan.listUpstreamSources(operator.name()).isEmpty())
            .toList(),
        List.of());
  }

  private static JobShape describeShape(JobVersion version, @Nullable CheckpointManifest exported) {
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>();
    for (KeyedNode<?, ?, ?> function : listFunctions(version.plan())) {
      JobShape.OperatorShape saved =
          exported == null ? null : exported.shape().operators().get(function.name());
      StateDeclarations declarations = StateDeclarations.collectDeclarations(function, saved);
      shapes.put(
          function.name(),
          declarations.describeShape(
              (state, retentionMillis) ->
                  new JobShape.Expiry(
                      retentionMillis, computeExpiredTime(exported, function.name(), state))));
    }
    return new JobShape(
        version.jobType(),
        version.parameters(),
        version.parameterTexts(),
        version.plan().describeNodes(),
        shapes,
        /* sinkType= */ "",
        Map.of(),
        Map.of(),
        Map.of(),
        exported == null ? Map.of() : exported.shape().clockJumpDecisions(),
        /* output= */ null,
        version.jarObject(),
        List.of(),
        exported == null ? null : exported.shape().offsetBase());
  }

  /**
   * A longer retention must not take the entries that had expired at the export for absent ones.
   */
  private static long computeExpiredTime(
      @Nullable CheckpointManifest exported, String functionName, String stateName) {
    if (exported == null) return StateDescriptor.NOT_EXPIRED;
    return exported.operators().stream()
        .filter(operator -> operator.name().equals(functionName))
        .findFirst()
        .flatMap(
            operator ->
                Optional.ofNullable(exported.shape().operators().get(functionName))
                    .map(shape -> shape.states().get(stateName))
                    .map(JobShape.StateShape::expiry)
                    .map(expiry -> expiry.computeExpiredTime(operator.watermark())))
        .orElse(StateDescriptor.NOT_EXPIRED);
  }

  private static PartitionState createPartition(SourceNode<?> node, long watermark) {
    long clock =
        watermark == Long.MIN_VALUE
            ? EventTime.NO_CLOCK
            : Math.addExact(watermark, node.eventTime().allowedDelay().toMillis());
    return new PartitionState(
        new PartitionPosition(0, 0, false, SavepointOrigin.IMPORT_POSITION),
        clock,
        watermark,
        null,
        null);
  }
}
