package dev.weir.runtime.coordinator.membership;

import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.checkpoint.SourceSnapshot;
import dev.weir.runtime.protocol.Failure;
import java.util.List;
import java.util.Objects;

/**
 * Where in its input a job has failed. A save alone shows no progress: the first checkpoint of a
 * recovery may cover no record of the failing partition, or only the reference tables.
 *
 * @param savedInput the input of the latest saved checkpoint at the time of the failure
 */
record FailurePoint(Failure failure, InputProgress savedInput) {
  /**
   * The extent of a checkpoint's input.
   *
   * @param offsetSum over the streams
   * @param watermark of the streams, or {@link Long#MIN_VALUE} if they have none
   * @param pendingSourceCount the sources that may have the failing record ahead of them
   */
  record InputProgress(long offsetSum, long watermark, long pendingSourceCount) {}

  static FailurePoint createPoint(Failure failure, List<SourceSnapshot> savedSources) {
    return new FailurePoint(failure, measureInput(failure, savedSources));
  }

  /**
   * Returns whether the checkpoint with {@code sources} is beyond the failure. For one without a
   * record, as in a timer, the watermark must have advanced, or the streams if there is none. If
   * the input is idle, only an attempt that {@code isStable} shows that the failure has ended.
   */
  boolean isPassedBy(List<SourceSnapshot> sources, boolean isStable) {
    InputProgress input = measureInput(failure, sources);
    if (savedInput.pendingSourceCount() > 0)
      return input.pendingSourceCount() < savedInput.pendingSourceCount();
    return isStable
        || (savedInput.watermark() == Long.MIN_VALUE
            ? input.offsetSum() > savedInput.offsetSum()
            : input.watermark() > savedInput.watermark());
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
