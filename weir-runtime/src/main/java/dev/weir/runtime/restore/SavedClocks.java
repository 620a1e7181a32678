package dev.weir.runtime.restore;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.task.ExecutionPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The clocks and watermarks with which a job continues a checkpoint, and at which partitions join.
 */
final class SavedClocks {
  private final ExecutionPlan plan;
  private final List<SourceSnapshot> sources;
  private final List<OperatorSnapshot> operators;
  private final boolean isInputReplaced;

  SavedClocks(ExecutionPlan plan, @Nullable CheckpointManifest saved, boolean isInputReplaced) {
    this.plan = plan;
    this.isInputReplaced = isInputReplaced;
    sources = saved == null ? List.of() : saved.sources();
    operators = saved == null ? List.of() : saved.operators();
  }

  Optional<SourceSnapshot> findSource(SourceNode<?> node) {
    return sources.stream()
        .filter(source -> source.name().equals(node.name()) && source.isTable() == node.isTable())
        .findFirst();
  }

  /** Returns the snapshot of a keyed function of the plan, or null if its sources determine it. */
  @Nullable OperatorSnapshot findFunction(String name) {
    return operators.stream()
        .filter(operator -> operator.name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the state of a partition of {@code node} that the checkpoint does not continue. */
  PartitionState createPartition(SourceNode<?> node, PartitionPosition position) {
    if (node.isTable()) return createUnstartedPartition(position);
    SourceSnapshot source = findSource(node).orElse(null);
    if (source == null) return joinFunctions(node, position);
    if (!isInputReplaced || source.computeWatermark() != Long.MAX_VALUE)
      return joinSource(source, position);
    // A finished source has no watermark to continue, so its replacement joins as a new source.
    return joinFunctions(node, position)
        .withReplacedClock(
            source.partitions().stream()
                .mapToLong(PartitionState::clock)
                .max()
                .orElse(EventTime.NO_CLOCK));
  }

  private static PartitionState createUnstartedPartition(PartitionPosition position) {
    return new PartitionState(position, EventTime.NO_CLOCK, Long.MIN_VALUE, null, null);
  }

  /** The watermark plus the allowed delay would be in the future while a raised delay holds it. */
  private static PartitionState joinSource(SourceSnapshot source, PartitionPosition position) {
    return new PartitionState(
            position, source.computeLowestClock(), source.computeWatermark(), null, null)
        .raiseExpiryLimit(source.computeExpiryLimit());
  }

  /**
   * Starts a new source at the highest watermark of the saved functions that it feeds. Its clock is
   * at most that of the other sources of that function.
   */
  private PartitionState joinFunctions(SourceNode<?> node, PartitionPosition position) {
    OperatorSnapshot function =
        operators.stream()
            .filter(operator -> plan.listUpstreamSources(operator.name()).contains(node))
            .max(Comparator.comparingLong(OperatorSnapshot::watermark))
            .orElse(null);
    if (function == null || function.watermark() == Long.MIN_VALUE)
      return createUnstartedPartition(position);
    long watermark = function.watermark();
    long lowestClock =
        plan.listUpstreamSources(function.name()).stream()
            .flatMap(source -> findSource(source).stream())
            .mapToLong(SourceSnapshot::computeLowestClock)
            .filter(clock -> clock >= watermark)
            .min()
            .orElse(watermark);
    long delayMillis = node.eventTime().allowedDelay().toMillis();
    // The difference is unsigned, because it can exceed Long.MAX_VALUE.
    long clock =
        Long.compareUnsigned(lowestClock - watermark, delayMillis) > 0
            ? watermark + delayMillis
            : lowestClock;
    return new PartitionState(position, clock, watermark, null, null);
  }
}
