package dev.weir.runtime.checkpoint;

import dev.weir.api.graph.NamedSink;
import dev.weir.api.sink.ClockAdvance;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.Erasure;
import dev.weir.api.sink.Sinks;
import dev.weir.api.source.PartitionPosition;
import dev.weir.state.HashRange;
import dev.weir.state.StateHandle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint: where each partition resumes, where each task's state is, and the output that it
 * adds.
 *
 * @param checkpointId a random identifier, since copies of one state give their checkpoints the
 *     same numbers; null before version 3, and before a job's first checkpoint
 * @param replacedSources what versions have removed or relocated since the last checkpoint; only in
 *     a restore point, from version 5
 * @param backlog the unpublished checkpoints that this one's save removes from the job's record,
 *     oldest first. The manifest of the first may list earlier ones. From version 7.
 * @param predecessors by sink, its previous saved checkpoint, if it has one. The store also has
 *     manifests that were never saved. Null unless the job combines checkpoints.
 * @param erasure what the barrier has erased, or null. From version 7.
 */
public record CheckpointManifest(
    String jobId,
    long checkpoint,
    @Nullable String checkpointId,
    JobShape shape,
    List<SourceSnapshot> sources,
    List<OperatorSnapshot> operators,
    List<StagedPart> output,
    List<ReplacedSource> replacedSources,
    List<CheckpointRef> backlog,
    @Nullable Map<String, CheckpointRef> predecessors,
    @Nullable Erasure erasure) {
  public static final DocumentFormat<CheckpointManifest> FORMAT =
      new DocumentFormat<>("manifest", 9, CheckpointManifest.class, /* maxPlainBytes= */ 32 << 10);

  public CheckpointManifest {
    replacedSources = Objects.requireNonNullElse(replacedSources, List.of());
    backlog = Objects.requireNonNullElse(backlog, List.of());
  }

  public CheckpointManifest(
      String jobId,
      long checkpoint,
      @Nullable String checkpointId,
      JobShape shape,
      List<SourceSnapshot> sources,
      List<OperatorSnapshot> operators,
      List<StagedPart> output,
      List<ReplacedSource> replacedSources) {
    this(
        jobId,
        checkpoint,
        checkpointId,
        shape,
        sources,
        operators,
        output,
        replacedSources,
        List.of(),
        null,
        null);
  }

  /** Links this manifest to the earlier checkpoints of {@code log}, in which it will be saved. */
  public CheckpointManifest withBacklog(CheckpointLog log) {
    return new CheckpointManifest(
        jobId,
        checkpoint,
        checkpointId,
        shape,
        sources,
        operators,
        output,
        replacedSources,
        log.listOverflow(),
        shape.getOutput().combinesCheckpoints() ? log.getLastSavedBySink() : null,
        erasure);
  }

  public CheckpointManifest withErasure(@Nullable Erasure newErasure) {
    return new CheckpointManifest(
        jobId,
        checkpoint,
        checkpointId,
        shape,
        sources,
        operators,
        output,
        replacedSources,
        backlog,
        predecessors,
        newErasure);
  }

  public CheckpointManifest(
      String jobId,
      long checkpoint,
      @Nullable String checkpointId,
      JobShape shape,
      List<SourceSnapshot> sources,
      List<OperatorSnapshot> operators,
      List<StagedPart> output) {
    this(jobId, checkpoint, checkpointId, shape, sources, operators, output, List.of());
  }

  /** Returns the job watermark, which is below that of the sources while a function trails. */
  public long computeWatermark() {
    return LongStream.concat(
            sources.stream().mapToLong(SourceSnapshot::computeWatermark),
            operators.stream().mapToLong(OperatorSnapshot::watermark))
        .min()
        .orElseThrow();
  }

  /**
   * Returns whether all streams have ended, no saved key is pending, and all timers have fired,
   * which none does while tables are loaded. A table does not keep a job running.
   */
  public boolean isInputFinished() {
    return sources.stream()
            .filter(source -> !source.isTable())
            .flatMap(source -> source.listPositions().stream())
            .allMatch(PartitionPosition::isFinished)
        && operators.stream().allMatch(operator -> operator.watermark() == Long.MAX_VALUE)
        && !hasPendingKeys();
  }

  /** Returns the lowest clock of each source's active partitions, if any partition is idle. */
  public Map<String, Long> computeIdleClocks() {
    Map<String, Long> clocksBySource = new LinkedHashMap<>();
    if (sources.stream()
        .flatMap(source -> source.partitions().stream())
        .allMatch(partition -> partition.idleness() == null)) return clocksBySource;
    for (SourceSnapshot source : sources)
      source.findLowestActiveClock().ifPresent(clock -> clocksBySource.put(source.name(), clock));
    return clocksBySource;
  }

  public boolean hasPendingKeys() {
    return operators.stream().anyMatch(operator -> !operator.getPendingKeys().isEmpty());
  }

  /**
   * Returns this manifest as the tasks of {@code job} restore it. All state is pending that the job
   * had before its first checkpoint, or that it may have had, if a release without scans started it
   * from a savepoint.
   */
  public CheckpointManifest resolvePendingKeys(JobRecord job) {
    CheckpointLog log = job.checkpoints();
    boolean isNewOutput = log.published() == null && log.unpublished().isEmpty();
    List<OperatorSnapshot> resolved = new ArrayList<>();
    for (OperatorSnapshot operator : operators) {
      boolean isPending = isNewOutput || (operator.pendingKeys() == null && job.origin() != null);
      resolved.add(
          isPending && !operator.handles().isEmpty()
              ? operator.withPendingKeys(List.of(HashRange.ALL))
              : operator);
    }
    JobShape resolvedShape =
        isNewOutput ? shape.withOutput(shape.getOutput().withScannedStreams(null)) : shape;
    return new CheckpointManifest(
        jobId, checkpoint, checkpointId, resolvedShape, sources, resolved, output, replacedSources);
  }

  private boolean isScanned(String sinkName) {
    OutputShape outputShape = shape.getOutput();
    return outputShape.findSink(sinkName).stream()
        .flatMap(sink -> sink.streams().stream())
        .anyMatch(outputShape::isScanned);
  }

  /** Returns this checkpoint with other positions and state, and without its output. */
  public CheckpointManifest withState(
      List<SourceSnapshot> newSources, List<OperatorSnapshot> newOperators) {
    return new CheckpointManifest(
        jobId, checkpoint, checkpointId, shape, newSources, newOperators, List.of());
  }

  public Stream<PartitionPosition> streamPositions() {
    return sources.stream().flatMap(source -> source.listPositions().stream());
  }

  public Stream<StateHandle> streamHandles() {
    return operators.stream().flatMap(operator -> operator.handles().stream());
  }

  /** Replaces each handle that is a key of {@code replacements}. */
  public CheckpointManifest withHandles(Map<StateHandle, StateHandle> replacements) {
    return new CheckpointManifest(
        jobId,
        checkpoint,
        checkpointId,
        shape,
        sources,
        operators.stream()
            .map(
                operator ->
                    operator.withHandles(
                        operator.handles().stream()
                            .map(handle -> replacements.getOrDefault(handle, handle))
                            .toList()))
            .toList(),
        output,
        replacedSources,
        backlog,
        predecessors,
        erasure);
  }

  public CheckpointRef createRef(String manifestObject, long triggerEpochMillis) {
    return new CheckpointRef(checkpoint, checkpointId, manifestObject, triggerEpochMillis);
  }

  /** Returns the commit record for the default sink. */
  public CommitRecord createCommitRecord(long epoch) {
    return createCommitRecord(epoch, Sinks.DEFAULT_NAME);
  }

  public CommitRecord createCommitRecord(long epoch, String sinkName) {
    Map<String, Long> offsets = new LinkedHashMap<>();
    Map<String, Long> startOffsets = new LinkedHashMap<>();
    List<ClockAdvance> advances = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      SourceSnapshot source = sources.get(index);
      for (PartitionState partition : source.partitions()) {
        PartitionPosition position = partition.position();
        String name = PartitionState.formatName(index, source.name(), position.partition());
        offsets.put(name, position.offset());
        if (position.startOffset() != 0) startOffsets.put(name, position.startOffset());
        if (partition.idleness() == PartitionState.Idleness.ADVANCED)
          advances.add(new ClockAdvance(name, position.offset(), partition.clock()));
      }
    }
    List<Integer> finished =
        sources.getFirst().listPositions().stream()
            .filter(PartitionPosition::isFinished)
            .map(PartitionPosition::partition)
            .toList();
    long watermark = computeWatermark();
    boolean isInfinite = watermark == Long.MIN_VALUE || watermark == Long.MAX_VALUE;
    boolean mayLackChanges =
        sources.stream()
            .flatMap(source -> source.partitions().stream())
            .anyMatch(partition -> partition.mayLackChanges() != null);
    boolean predatesScans = operators.stream().anyMatch(operator -> operator.pendingKeys() == null);
    return new CommitRecord(
        checkpoint,
        offsets,
        startOffsets,
        finished,
        NamedSink.formatOwnerId(jobId, sinkName),
        checkpointId,
        epoch,
        predatesScans ? null : !(hasPendingKeys() && isScanned(sinkName)) && !mayLackChanges,
        predatesScans || isInfinite ? null : watermark,
        advances,
        erasure == null ? List.of() : List.of(erasure),
        isInputFinished());
  }

  /** Returns the {@link JobShape#offsetBase} for an input whose offsets may start again. */
  public long computeNextOffsetBase() {
    return shape.getOffsetBase()
        + sources.stream()
            .flatMap(source -> source.listPositions().stream())
            .mapToLong(PartitionPosition::offset)
            .max()
            .orElse(0);
  }

  /** Returns this state at {@code mirrorSources}, which continue its sources with other offsets. */
  public CheckpointManifest withMirrorSources(List<SourceSnapshot> mirrorSources) {
    return new CheckpointManifest(
        jobId,
        checkpoint,
        checkpointId,
        shape.withOffsetBase(computeNextOffsetBase()),
        mirrorSources,
        operators,
        List.of());
  }
}
