package dev.weir.runtime.worker;

import dev.weir.api.JobArguments;
import dev.weir.api.graph.KeyedNode;
import dev.weir.api.graph.Node;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The parts of an import's manifest that {@link JobPreparer} fits a new job to. */
public final class ImportManifests {
  private ImportManifests() {}

  /** Returns a shape with the job's parameters and functions, and without output. */
  public static JobShape describeShape(String jobType, JobArguments arguments, ExecutionPlan plan) {
    Map<String, JobShape.OperatorShape> shapes = new TreeMap<>();
    for (Node node : plan.getGraph().nodes()) {
      if (node instanceof KeyedNode<?, ?, ?> keyed)
        shapes.put(
            node.name(),
            StateDeclarations.collectDeclarations(keyed, null)
                .describeShape(
                    (_, retentionMillis) ->
                        new JobShape.Expiry(retentionMillis, StateDescriptor.NOT_EXPIRED)));
    }
    return new JobShape(
        jobType,
        new TreeMap<>(arguments.getParameters()),
        new TreeMap<>(arguments.getParameterTexts()),
        plan.describeNodes(),
        shapes,
        "",
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of());
  }

  /**
   * Gives each stream one partition at {@code watermark}, which the job's real partitions join. A
   * table has none, so the job reads it from its start.
   */
  public static List<SourceSnapshot> createSources(ExecutionPlan plan, long watermark) {
    return plan.listSources().stream()
        .map(
            node ->
                new SourceSnapshot(
                    node.name(),
                    node.isTable() ? List.of() : List.of(createPartition(node, watermark)),
                    node.isTable()))
        .toList();
  }

  private static PartitionState createPartition(SourceNode<?> node, long watermark) {
    long clock =
        watermark == Long.MIN_VALUE
            ? EventTime.NO_CLOCK
            : Math.addExact(watermark, node.eventTime().allowedDelay().toMillis());
    return new PartitionState(new PartitionPosition(0, 0, false, ""), clock, watermark, null, null);
  }
}
