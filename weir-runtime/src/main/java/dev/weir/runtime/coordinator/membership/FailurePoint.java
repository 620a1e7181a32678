package dev.weir.runtime.coordinator.membership;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Where in its input a job has failed. A save alone shows no progress: the first checkpoint of a
 * recovery may cover no record of the failing partition, or only the reference tables.
 *
 * @param savedSources the input of the latest saved checkpoint at the time of the failure
 */
record FailurePoint(Failure failure, List<SourceSnapshot> savedSources) {
  /**
   * The extent of a checkpoint's input.
   *
   * @param offsetSum over the streams
   * @param watermark of the streams, or {@link Long#MIN_VALUE} if they have none
   * @param pendingSourceCount the sources that may have the failing record ahead of them
   */
  record InputProgress(long offsetSum, long watermark, long pendingSourceCount) {}

  /**
   * Returns whether the checkpoint with {@code sources} is beyond the failure. One without a
   * record, as in a timer or a callback, may stem from any partition. So the watermark must have
   * advanced, or every partition that is not known to be idle. If all input is idle, only an
   * attempt that {@code isStable} shows that the failure has ended.
   *
   * @param staysCaughtUp whether a partition that has not advanced is idle, even without a known
   *     end
   */
  boolean isPassedBy(
      List<SourceSnapshot> sources, InputEnds ends, boolean staysCaughtUp, boolean isStable) {
    InputProgress savedInput = measureInput(failure, savedSources);
    InputProgress input = measureInput(failure, sources);
    if (savedInput.pendingSourceCount() > 0)
      return input.pendingSourceCount() < savedInput.pendingSourceCount();
    if (isStable || input.watermark() > savedInput.watermark()) return true;
    return input.offsetSum() > savedInput.offsetSum()
        && (staysCaughtUp || countStalledPartitions(sources, ends) == 0);
  }

  /**
   * Returns whether {@code later} is this failure again. That of another key's timer or callback is
   * not, if the job has saved more input in between.
   */
  boolean isRepeatedBy(FailurePoint later) {
    return failure.message().equals(later.failure.message())
        && (Objects.equals(failure.keyHash(), later.failure.keyHash())
            || measureInput(failure, savedSources).offsetSum()
                == measureInput(failure, later.savedSources).offsetSum());
  }

  /** Counts the partitions of streams that have not advanced and are not known to be idle. */
  long countStalledPartitions(List<SourceSnapshot> sources, InputEnds ends) {
    return sources.stream().mapToLong(source -> countStalledPartitions(source, ends)).sum();
  }

  private long countStalledPartitions(SourceSnapshot source, InputEnds ends) {
    if (source.isTable()) return 0;
    Map<Integer, Long> savedOffsets =
        savedSources.stream()
            .filter(saved -> saved.name().equals(source.name()))
            .flatMap(saved -> saved.listPositions().stream())
            .collect(
                Collectors.toMap(
                    PartitionPosition::partition, PartitionPosition::offset, Math::max));
    return source.listPositions().stream()
        .filter(
            position -> position.offset() <= savedOffsets.getOrDefault(position.partition(), 0L))
        .filter(position -> !position.isFinished() && !ends.isAtEnd(source.name(), position))
        .count();
  }

  private static InputProgress measureInput(Failure failure, List<SourceSnapshot> sources) {
    long watermark =
        sources.stream().mapToLong(SourceSnapshot::computeWatermark).min().orElse(Long.MAX_VALUE);
    return new InputProgress(
        sources.stream()
            .filter(source -> !source.isTable())
            .flatMap(source -> source.listPositions().stream())
            .mapToLong(PartitionPosition::offset)
            .sum(),
        watermark == Long.MAX_VALUE ? Long.MIN_VALUE : watermark,
        failure.position() == null
            ? 0
            : countPendingSources(Objects.requireNonNull(failure.position()), sources));
  }

  private static long countPendingSources(Failure.Position record, List<SourceSnapshot> sources) {
    return sources.stream()
        .flatMap(source -> source.listPositions().stream())
        .filter(saved -> saved.partition() == record.partition())
        .filter(saved -> !saved.isFinished() && saved.offset() <= record.offset())
        .count();
  }
}
