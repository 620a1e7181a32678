package dev.weir.runtime.worker;

import dev.weir.api.ConfigurationException;
import dev.weir.api.graph.SourceNode;
import dev.weir.api.source.EventTime;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.JobShape;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.control.ClockJumpDecisions;
import dev.weir.runtime.task.ExecutionPlan;
import dev.weir.state.snapshot.StateDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clocks and watermarks with which a job continues a checkpoint, and at which partitions join.
 *
 * <p>A rejection of a first record that was saved discards its clock value. Invariant: a function's
 * watermark moves back only while no partition has delivered more than its first record. That
 * watermark is at most each record's, so it has closed no window, and tasks expire no state at it.
 */
final class SavedClocks {
  private final ExecutionPlan plan;
  private final List<SourceSnapshot> sources = new ArrayList<>();
  private final List<OperatorSnapshot> operators;
  private final boolean hasOnlyFirstRecords;
  private final boolean isInputReplaced;

  /** The sources with which the previous configuration has continued the checkpoint. */
  private final List<SourceSnapshot> previousSources;

  /** The saved first records whose clock values are discarded, as {@code PARTITION:OFFSET}. */
  private final Set<String> discardedRecords = new HashSet<>();

  /** The results of {@link FirstRecordSearch}, if the checkpoint predates first offsets. */
  private final Map<String, Map<Integer, Long>> firstOffsetsBySource;

  SavedClocks(
      ExecutionPlan plan,
      @Nullable CheckpointManifest saved,
      @Nullable CheckpointManifest restorePoint,
      ClockJumpDecisions decisions,
      ClockJumpDecisions previousDecisions,
      Map<String, Map<Integer, Long>> firstOffsetsBySource,
      boolean isInputReplaced) {
    this.plan = plan;
    this.isInputReplaced = isInputReplaced;
    this.firstOffsetsBySource = firstOffsetsBySource;
    previousSources = restorePoint == null ? List.of() : restorePoint.sources();
    operators = saved == null ? List.of() : saved.operators();
    List<SourceSnapshot> savedSources =
        saved == null ? List.of() : listSources(saved, previousDecisions);
    List<PartitionState> startedPartitions =
        savedSources.stream()
            .filter(source -> !source.isTable())
            .flatMap(source -> source.partitions().stream())
            .filter(SavedClocks::hasStarted)
            .toList();
    hasOnlyFirstRecords =
        saved != null
            && !mayHaveExpiredState(saved.shape())
            && !startedPartitions.isEmpty()
            && startedPartitions.stream().allMatch(partition -> partition.firstOffset() != null);
    for (SourceSnapshot source : savedSources)
      sources.add(applyRejections(source, sources.size(), decisions));
  }

  static boolean predatesFirstOffsets(JobShape shape) {
    return shape.clockJumpDecisions() == null;
  }

  private List<SourceSnapshot> listSources(
      CheckpointManifest saved, ClockJumpDecisions previousDecisions) {
    if (!predatesFirstOffsets(saved.shape())) return saved.sources();
    List<SourceSnapshot> inferred = new ArrayList<>();
    for (SourceSnapshot source : saved.sources())
      inferred.add(
          source.isTable()
              ? source
              : inferFirstOffsets(source, inferred.size(), previousDecisions));
    return inferred;
  }

  /**
   * An added partition took the lowest clock of the others, so its first record started none. A
   * clock that leads the lowest of the others by at most a jump is therefore trusted, as is one
   * whose first record was rejected when it was read.
   */
  private SourceSnapshot inferFirstOffsets(
      SourceSnapshot source, int sourceIndex, ClockJumpDecisions previousDecisions) {
    Map<Integer, Long> firstOffsets = firstOffsetsBySource.getOrDefault(source.name(), Map.of());
    long lowestClock =
        new SourceSnapshot(
                source.name(),
                source.partitions().stream()
                    .filter(
                        partition -> !firstOffsets.containsKey(partition.position().partition()))
                    .toList())
            .computeLowestClock();
    long maxJumpMillis =
        plan.listSources().stream()
            .filter(node -> node.name().equals(source.name()))
            .mapToLong(node -> node.eventTime().maxClockJump().toMillis())
            .findFirst()
            .orElse(Long.MAX_VALUE);
    List<PartitionState> partitions = new ArrayList<>();
    for (PartitionState partition : source.partitions()) {
      Long firstOffset = firstOffsets.get(partition.position().partition());
      if (firstOffset == null) {
        partitions.add(partition);
        continue;
      }
      boolean isTrusted = isClockTrusted(partition.clock(), lowestClock, maxJumpMillis);
      String name =
          PartitionState.formatName(sourceIndex, source.name(), partition.position().partition());
      boolean wasRejected =
          !previousDecisions.getRecordDecisions(name).getOrDefault(firstOffset, true);
      partitions.add(
          wasClockDiscarded(source, partition) || !(isTrusted || wasRejected)
              ? partition.withFirstOffset(firstOffset)
              : partition);
    }
    return new SourceSnapshot(source.name(), partitions);
  }

  private static boolean isClockTrusted(long clock, long lowestClock, long maxJumpMillis) {
    return lowestClock != EventTime.NO_CLOCK
        && (clock <= lowestClock || Long.compareUnsigned(clock - lowestClock, maxJumpMillis) <= 0);
  }

  /** A rejection that is newer than the checkpoint has lowered the partition's watermark. */
  private boolean wasClockDiscarded(SourceSnapshot source, PartitionState partition) {
    return previousSources.stream()
        .filter(previous -> previous.name().equals(source.name()))
        .flatMap(previous -> previous.partitions().stream())
        .filter(previous -> previous.position().partition() == partition.position().partition())
        .anyMatch(previous -> previous.watermark() < partition.watermark());
  }

  /** Before manifest version 5, tasks expired state at their first watermark too. */
  private static boolean mayHaveExpiredState(JobShape shape) {
    return predatesFirstOffsets(shape)
        || shape.operators().values().stream()
            .flatMap(operator -> operator.states().values().stream())
            .flatMap(state -> Stream.ofNullable(state.expiry()))
            .anyMatch(expiry -> expiry.initialExpiredTime() != StateDescriptor.NOT_EXPIRED);
  }

  private static boolean hasStarted(PartitionState partition) {
    return partition.clock() != EventTime.NO_CLOCK
        || partition.watermark() != Long.MIN_VALUE
        || partition.position().isFinished();
  }

  /** Lets each partition whose first record is rejected join the others anew. */
  private SourceSnapshot applyRejections(
      SourceSnapshot source, int sourceIndex, ClockJumpDecisions decisions) {
    List<PartitionState> others =
        source.partitions().stream()
            .filter(
                partition ->
                    findRejectedRecord(source, sourceIndex, partition, decisions).isEmpty())
            .toList();
    List<PartitionState> partitions = new ArrayList<>();
    for (PartitionState partition : source.partitions()) {
      String record = findRejectedRecord(source, sourceIndex, partition, decisions).orElse(null);
      if (record == null) {
        partitions.add(partition);
        continue;
      }
      discardedRecords.add(record);
      PartitionState joined =
          hasOnlyFirstRecords
              ? createUnstartedPartition(partition.position())
              : joinSource(new SourceSnapshot(source.name(), others), partition.position());
      if (!hasOnlyFirstRecords && joined.watermark() >= partition.watermark()) {
        throw new ConfigurationException(
            "Invalid --on-clock-jump %1$s=reject: the job watermark has followed the clock of this first record, and the rows of that time stand. Resume with --on-clock-jump %1$s=accept, or start a new job that rejects the record."
                .formatted(record));
      }
      partitions.add(joined);
    }
    return new SourceSnapshot(source.name(), partitions, source.isTable());
  }

  private static Optional<String> findRejectedRecord(
      SourceSnapshot source,
      int sourceIndex,
      PartitionState partition,
      ClockJumpDecisions decisions) {
    String name =
        PartitionState.formatName(sourceIndex, source.name(), partition.position().partition());
    return Optional.ofNullable(partition.firstOffset())
        .filter(offset -> !decisions.findDecision(name, offset, partition.clock()).orElse(true))
        .map(offset -> name + ":" + offset);
  }

  /** Returns whether the rejection of this record takes effect although it has been read. */
  boolean isDiscarded(String partitionName, long offset) {
    return discardedRecords.contains(partitionName + ":" + offset);
  }

  Optional<SourceSnapshot> findSource(SourceNode<?> node) {
    return sources.stream()
        .filter(source -> source.name().equals(node.name()) && source.isTable() == node.isTable())
        .findFirst();
  }

  /** Returns the snapshot of a keyed function of the plan, or null if its sources determine it. */
  @Nullable OperatorSnapshot findFunction(String name) {
    OperatorSnapshot saved =
        operators.stream()
            .filter(operator -> operator.name().equals(name))
            .findFirst()
            .orElse(null);
    if (!hasOnlyFirstRecords || plan.listUpstreamSources(name).isEmpty()) return saved;
    return saved == null
        ? new OperatorSnapshot(name, Long.MIN_VALUE, List.of())
        : new OperatorSnapshot(
            name, Long.MIN_VALUE, saved.handles(), saved.latestInputTime(), saved.pendingKeys());
  }

  /** Returns the state of a partition of {@code node} that the checkpoint does not continue. */
  PartitionState createPartition(SourceNode<?> node, PartitionPosition position) {
    if (node.isTable()) return createUnstartedPartition(position);
    // A finished source has no watermark to continue, so its replacement joins as a new source.
    return findSource(node)
        .filter(source -> !isInputReplaced || source.computeWatermark() != Long.MAX_VALUE)
        .map(source -> joinSource(source, position))
        .orElseGet(() -> joinFunctions(node, position));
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
            .map(OperatorSnapshot::name)
            .filter(name -> plan.listUpstreamSources(name).contains(node))
            .map(name -> Objects.requireNonNull(findFunction(name)))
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
