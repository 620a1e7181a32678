package dev.weir.runtime.coordinator.attempt;

import dev.weir.runtime.checkpoint.CheckpointManifest;
import dev.weir.runtime.checkpoint.CheckpointRef;
import dev.weir.runtime.checkpoint.OperatorSnapshot;
import dev.weir.runtime.checkpoint.PartitionState;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.checkpoint.StagedPart;
import dev.weir.runtime.collection.ObjectChanges;
import dev.weir.runtime.control.JobStatus;
import dev.weir.runtime.platform.Scheduler;
import dev.weir.runtime.protocol.CheckpointTimings;
import dev.weir.runtime.protocol.Failure;
import dev.weir.runtime.protocol.Report;
import dev.weir.runtime.protocol.UpsertKeyColumns;
import dev.weir.state.StateHandle;
import dev.weir.state.storage.ObjectNames;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Collects the acknowledgements of one checkpoint.
 *
 * <p>Invariant: a manifest exists only when every worker of the attempt has acknowledged, and
 * covers every partition and key group.
 */
final class PendingCheckpoint {
  private final long checkpoint;
  private final String checkpointId;
  private final long triggerNanos;
  private final long triggerEpochMillis;
  private final int workerCount;
  private final TriggeredErasure erasure;
  private final SortedMap<Integer, Report.Acknowledged> acknowledgements = new TreeMap<>();
  private final Map<String, Long> advanceNanosBySource = new TreeMap<>();
  private final BitSet workersWithBarrier = new BitSet();
  private long barrierNanos;
  private long acknowledgedNanos;

  PendingCheckpoint(
      long checkpoint, int workerCount, TriggeredErasure erasure, Scheduler scheduler) {
    this.erasure = erasure;
    this.checkpoint = checkpoint;
    this.workerCount = workerCount;
    checkpointId = scheduler.createUniqueId();
    triggerNanos = scheduler.getNanos();
    triggerEpochMillis = scheduler.getEpochMillis();
  }

  TriggeredErasure getErasure() {
    return erasure;
  }

  long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  long getTriggerNanos() {
    return triggerNanos;
  }

  /**
   * Returns whether {@code acknowledgement} was the last one missing. A repeated one, or one for
   * another checkpoint, is ignored.
   */
  boolean addAcknowledgement(int workerIndex, Report.Acknowledged acknowledgement, long nowNanos) {
    if (acknowledgement.checkpoint() != checkpoint
        || acknowledgements.putIfAbsent(workerIndex, acknowledgement) != null) return false;
    acknowledgedNanos = nowNanos;
    return acknowledgements.size() == workerCount;
  }

  /** Ignores a report for another checkpoint. */
  void addBarrier(int workerIndex, Report.BarrierInjected barrier, long nowNanos) {
    if (barrier.checkpoint() != checkpoint) return;
    workersWithBarrier.set(workerIndex);
    barrierNanos = nowNanos;
    barrier
        .watermarkAgeNanosBySource()
        .forEach(
            (name, ageNanos) -> advanceNanosBySource.merge(name, nowNanos - ageNanos, Math::max));
  }

  /** Returns a time after the barriers of all source tasks, once they have sent them. */
  OptionalLong findBarrierNanos() {
    return workersWithBarrier.cardinality() == workerCount
        ? OptionalLong.of(barrierNanos)
        : OptionalLong.empty();
  }

  /** Returns the latest time at which each unbounded stream's watermark may have advanced. */
  Map<String, Long> getAdvanceNanosBySource() {
    return advanceNanosBySource;
  }

  OptionalInt findMissingWorker() {
    return IntStream.range(0, workerCount)
        .filter(index -> !acknowledgements.containsKey(index))
        .findFirst();
  }

  /** Returns why the checkpoint must not be saved, if two tasks may have written one upsert key. */
  Optional<Failure> findKeyConflict() {
    return UpsertKeyColumns.findConflict(
            acknowledgements.values().stream().flatMap(each -> each.keyColumns().stream()).toList())
        .map(halt -> Failure.classifyFailure("check the upsert keys", halt));
  }

  Optional<String> findHaltMessage() {
    return acknowledgements.values().stream()
        .flatMap(acknowledgement -> Stream.ofNullable(acknowledgement.haltMessage()))
        .findFirst();
  }

  String createManifestName(long epoch) {
    return ObjectNames.createName(checkpoint, epoch, "manifest-" + checkpointId);
  }

  CheckpointRef createRef(String manifestObject) {
    return new CheckpointRef(checkpoint, checkpointId, manifestObject, triggerEpochMillis);
  }

  CheckpointManifest buildManifest(CheckpointManifest previous, int parallelism) {
    return new CheckpointManifest(
        previous.jobId(),
        checkpoint,
        checkpointId,
        previous.shape(),
        previous.sources().stream().map(this::mergeSource).toList(),
        previous.operators().stream()
            .map(operator -> mergeOperator(operator, parallelism))
            .toList(),
        acknowledgements.values().stream()
            .flatMap(acknowledgement -> acknowledgement.output().stream())
            .toList());
  }

  List<ObjectChanges> listObjectChanges(ObjectChanges leaderChanges) {
    return Stream.concat(
            acknowledgements.values().stream().map(Report.Acknowledged::objects),
            Stream.of(leaderChanges))
        .toList();
  }

  JobStatus.CheckpointStatus describeSaved(
      CheckpointManifest manifest, Map<String, Long> leaderRequestCounts, long nowNanos) {
    Map<String, Long> requestCounts = new TreeMap<>(leaderRequestCounts);
    for (Report.Acknowledged acknowledgement : acknowledgements.values())
      acknowledgement
          .storeRequestCounts()
          .forEach((method, count) -> requestCounts.merge(method, count, Long::sum));
    CheckpointTimings timings =
        acknowledgements.values().stream()
            .map(Report.Acknowledged::timings)
            .reduce(CheckpointTimings.ZERO, CheckpointTimings::mergeWith);
    return new JobStatus.CheckpointStatus(
        checkpoint,
        triggerEpochMillis,
        timings.startDelayMillis(),
        timings.alignmentMillis(),
        timings.pauseMillis(),
        timings.uploadMillis(),
        TimeUnit.NANOSECONDS.toMillis(nowNanos - acknowledgedNanos),
        TimeUnit.NANOSECONDS.toMillis(nowNanos - triggerNanos),
        -1,
        timings.slowestChannel(),
        manifest.streamHandles().mapToLong(StateHandle::stateByteCount).sum(),
        manifest.streamHandles().mapToLong(StateHandle::uploadedByteCount).sum(),
        manifest.streamHandles().mapToLong(StateHandle::changedByteCount).sum(),
        manifest.output().stream().mapToLong(StagedPart::rowCount).sum(),
        requestCounts);
  }

  SourceSnapshot mergeSource(SourceSnapshot previous) {
    List<PartitionState> partitions =
        acknowledgements.values().stream()
            .flatMap(acknowledgement -> acknowledgement.sources().stream())
            .filter(source -> source.name().equals(previous.name()))
            .flatMap(source -> source.partitions().stream())
            .sorted(Comparator.comparingInt(partition -> partition.position().partition()))
            .toList();
    checkCount("partitions of " + previous.name(), partitions.size(), previous.partitions().size());
    return new SourceSnapshot(previous.name(), partitions, previous.isTable());
  }

  private OperatorSnapshot mergeOperator(OperatorSnapshot previous, int parallelism) {
    String name = previous.name();
    List<OperatorSnapshot> parts =
        acknowledgements.values().stream()
            .flatMap(acknowledgement -> acknowledgement.operators().stream())
            .filter(operator -> operator.name().equals(name))
            .toList();
    List<StateHandle> handles =
        parts.stream()
            .flatMap(part -> part.handles().stream())
            .sorted(Comparator.comparingInt(handle -> handle.keyGroups().start()))
            .toList();
    checkCount("snapshots of " + name, handles.size(), parallelism);
    long latestInputTime =
        parts.stream().mapToLong(OperatorSnapshot::getLatestInputTime).max().orElseThrow();
    long watermark = parts.getFirst().watermark();
    return new OperatorSnapshot(
        name,
        watermark,
        handles,
        latestInputTime,
        parts.stream().flatMap(part -> part.getPendingKeys().stream()).toList(),
        previous
            .heldRecords()
            .addCheckpoint(parts.stream().map(OperatorSnapshot::heldRecords).toList(), watermark));
  }

  private void checkCount(String subject, int count, int expectedCount) {
    if (count != expectedCount)
      throw new IllegalStateException(
          "Checkpoint %d has %d %s, expected %d"
              .formatted(checkpoint, count, subject, expectedCount));
  }
}
