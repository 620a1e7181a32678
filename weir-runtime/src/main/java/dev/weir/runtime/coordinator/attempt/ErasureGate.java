package dev.weir.runtime.coordinator.attempt;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds one erasure back until the job has processed the input that preceded its command. That
 * input would otherwise give the key new, partial state.
 *
 * <p>Invariant: a partition's target is an end offset that its reader has learned after a heartbeat
 * that followed the command. A partition whose source tells no ends must be caught up instead.
 */
final class ErasureGate {
  /** The later a constant is, the further the job has come. */
  enum Status {
    WAITING,
    /** The readers are caught up, but no saved checkpoint has all targets yet. */
    NEEDS_CHECKPOINT,
    OPEN
  }

  private record Partition(String source, int index) {}

  private final long generation;
  private final long startNanos;

  /** The clock in each worker's latest heartbeat before the command, by instance id. */
  private final Map<String, Long> earlierClocks = new HashMap<>();

  private final Map<String, Long> commandClocks = new HashMap<>();
  private final Set<Partition> partitionsWithEnds = new HashSet<>();

  /** The first clock at which each reader had heard of its partition after the command. */
  private final Map<Partition, Long> knownClocks = new HashMap<>();

  private final Map<Partition, Long> targetOffsets = new HashMap<>();

  /** {@code startNanos} is a time after the command, on the leader's clock. */
  ErasureGate(long generation, long startNanos) {
    this.startNanos = startNanos;
    this.generation = generation;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getGeneration() {
    return generation;
  }

  /** {@code samples} must have the latest one of every worker. */
  Status computeStatus(
      List<InputSample> samples, List<SourceSnapshot> savedSources, boolean isCaughtUp) {
    samples.forEach(this::recordSample);
    Status status = Status.OPEN;
    for (SourceSnapshot source : savedSources) {
      for (PartitionPosition position : source.listPositions()) {
        Status next = computePartitionStatus(source.name(), position, isCaughtUp);
        if (next.compareTo(status) < 0) status = next;
      }
    }
    return status;
  }

  private Status computePartitionStatus(
      String sourceName, PartitionPosition saved, boolean isCaughtUp) {
    if (saved.isFinished()) return Status.OPEN;
    Partition partition = new Partition(sourceName, saved.partition());
    if (!partitionsWithEnds.contains(partition)) return isCaughtUp ? Status.OPEN : Status.WAITING;
    Long targetOffset = targetOffsets.get(partition);
    if (targetOffset == null) return Status.WAITING;
    if (saved.offset() >= targetOffset) return Status.OPEN;
    return isCaughtUp ? Status.NEEDS_CHECKPOINT : Status.WAITING;
  }

  private void recordSample(InputSample sample) {
    long clockMillis = sample.clockMillis();
    if (clockMillis > earlierClocks.computeIfAbsent(sample.instanceId(), _ -> clockMillis))
      commandClocks.putIfAbsent(sample.instanceId(), clockMillis);
    long commandMillis = commandClocks.getOrDefault(sample.instanceId(), Long.MAX_VALUE);
    sample
        .endOffsetsBySource()
        .forEach(
            (sourceName, ends) -> {
              for (EndOffset end : ends) {
                recordEnd(
                    new Partition(sourceName, end.partition()), end, clockMillis, commandMillis);
              }
            });
  }

  private void recordEnd(Partition partition, EndOffset end, long clockMillis, long commandMillis) {
    partitionsWithEnds.add(partition);
    long learnedMillis =
        clockMillis - (end.ageMillis() == 0 ? EndOffset.MAX_CURRENT_AGE_MILLIS : end.ageMillis());
    if (end.offset() == EndOffset.UNKNOWN_OFFSET || learnedMillis < commandMillis) return;
    // An end before an open transaction counts once all that was known after the command precedes
    // it.
    long knownMillis = knownClocks.computeIfAbsent(partition, _ -> clockMillis);
    if (!end.awaitsTransaction() || learnedMillis > knownMillis)
      targetOffsets.putIfAbsent(partition, end.offset());
  }
}
