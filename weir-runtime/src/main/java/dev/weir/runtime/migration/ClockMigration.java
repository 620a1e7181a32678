package dev.weir.runtime.migration;

import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.snapshot.StateDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Before manifest version 6, a partition's first record started its clock. This class turns each
 * clock that a single record has set into its partition's first value.
 *
 * <p>Invariant: no partition gets a watermark or an expiry limit below one that a function has
 * acted on.
 */
public final class ClockMigration {
  private final ExecutionPlan plan;
  private final Scheduler scheduler;
  private final Set<String> decidedRecords = new HashSet<>();

  public ClockMigration(ExecutionPlan plan, Scheduler scheduler) {
    this.plan = plan;
    this.scheduler = scheduler;
  }

  /** Returns whether the manifest is older than version 5, which marks single records. */
  public static boolean predatesFirstOffsets(JobShape shape) {
    return shape.clockJumpDecisions() == null;
  }

  /** Returns whether tasks must not continue {@code source} before a preparation. */
  public static boolean isDue(JobShape shape, SourceNode<?> node, SourceSnapshot source) {
    return ShapeMigration.isDue(shape)
        || source.partitions().stream().anyMatch(partition -> partition.firstOffset() != null)
        || (needsSearch(shape, node)
            && source.partitions().stream().anyMatch(FirstRecordSearch::isCandidate));
  }

  private static boolean needsSearch(JobShape shape, SourceNode<?> node) {
    return predatesFirstOffsets(shape) && !node.isTable() && node.eventTime().hasClockLimits();
  }

  /** Returns whether the decision on this record, which has been read, was one on a saved clock. */
  public boolean hasUsedDecision(String partitionName, long offset) {
    return decidedRecords.contains(partitionName + ":" + offset);
  }

  /** Blocks. Unless {@code isInputReadable}, the sources are not those of {@code saved}. */
  public CheckpointManifest migrateManifest(
      CheckpointManifest saved, ClockJumpDecisions decisions, boolean isInputReadable)
      throws IOException {
    boolean isUnused = isWatermarkUnused(saved);
    List<OperatorSnapshot> operators =
        saved.operators().stream()
            .map(operator -> isUnused ? clearWatermark(operator) : operator)
            .toList();
    List<SourceSnapshot> sources = new ArrayList<>();
    for (SourceSnapshot source : saved.sources()) {
      Set<Integer> singles = new HashSet<>();
      for (SourceNode<?> node : plan.listSources()) {
        if (!isInputReadable
            || !node.name().equals(source.name())
            || !needsSearch(saved.shape(), node)) continue;
        FirstRecordSearch search = new FirstRecordSearch(node, source, sources.size(), scheduler);
        singles.addAll(search.findPartitions(decisions));
        decidedRecords.addAll(search.getDecidedRecords());
      }
      sources.add(migrateSource(source, singles, computeUsedWatermark(source, operators)));
    }
    return new CheckpointManifest(
        saved.jobId(),
        saved.checkpoint(),
        saved.checkpointId(),
        saved.shape(),
        sources,
        operators,
        List.of());
  }

  private static SourceSnapshot migrateSource(
      SourceSnapshot source, Set<Integer> singles, long watermark) {
    long expiryLimit = watermark == Long.MIN_VALUE ? Long.MIN_VALUE : source.computeExpiryLimit();
    List<PartitionState> partitions = new ArrayList<>();
    for (PartitionState partition : source.partitions()) {
      boolean isSingle =
          partition.firstOffset() != null || singles.contains(partition.position().partition());
      partitions.add(
          isSingle
              ? new PartitionState(partition.position(), EventTime.NO_CLOCK, watermark, null, null)
                  .raiseExpiryLimit(expiryLimit)
                  .withFirstValues(List.of(partition.clock()))
              : partition);
    }
    return new SourceSnapshot(source.name(), partitions, source.isTable());
  }

  /** Returns the highest watermark of the functions that {@code source} feeds. */
  private long computeUsedWatermark(SourceSnapshot source, List<OperatorSnapshot> operators) {
    long watermark =
        operators.stream()
            .filter(
                operator ->
                    plan.listUpstreamSources(operator.name()).stream()
                        .anyMatch(node -> node.name().equals(source.name())))
            .mapToLong(OperatorSnapshot::watermark)
            .max()
            .orElse(Long.MIN_VALUE);
    return Math.min(watermark, source.computeWatermark());
  }

  private OperatorSnapshot clearWatermark(OperatorSnapshot operator) {
    return plan.listUpstreamSources(operator.name()).isEmpty()
        ? operator
        : new OperatorSnapshot(
            operator.name(),
            Long.MIN_VALUE,
            operator.handles(),
            operator.latestInputTime(),
            operator.pendingKeys(),
            operator.heldRecords());
  }

  /**
   * Returns whether the job watermark stems from first records alone. It is then at most each
   * record's, so it has closed no window, and tasks of version 5 expired no state at it.
   */
  private static boolean isWatermarkUnused(CheckpointManifest saved) {
    List<PartitionState> started =
        saved.sources().stream()
            .filter(source -> !source.isTable())
            .flatMap(source -> source.partitions().stream())
            .filter(ClockMigration::hasStarted)
            .toList();
    return !started.isEmpty()
        && started.stream().allMatch(partition -> partition.firstOffset() != null)
        && saved.shape().operators().values().stream()
            .flatMap(operator -> operator.states().values().stream())
            .flatMap(state -> Stream.ofNullable(state.expiry()))
            .allMatch(expiry -> expiry.initialExpiredTime() == StateDescriptor.NOT_EXPIRED);
  }

  private static boolean hasStarted(PartitionState partition) {
    return partition.clock() != EventTime.NO_CLOCK
        || partition.watermark() != Long.MIN_VALUE
        || partition.position().isFinished();
  }
}
