package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;
import java.util.List;
import java.util.OptionalLong;

/**
 * All or some partitions of one source, in partition order.
 *
 * @param isTable whether it is a reference table; set only in a manifest, from version 4
 */
public record SourceSnapshot(String name, List<PartitionState> partitions, boolean isTable) {
  public SourceSnapshot(String name, List<PartitionState> partitions) {
    this(name, partitions, false);
  }

  /** Returns the minimum watermark of the unfinished partitions. A table holds none back. */
  public long computeWatermark() {
    if (isTable) return Long.MAX_VALUE;
    return partitions.stream()
        .filter(partition -> !partition.position().isFinished())
        .mapToLong(PartitionState::watermark)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the lowest clock of the unfinished partitions, or {@link Long#MIN_VALUE} if one has
   * none or all are finished.
   */
  public long computeLowestClock() {
    return partitions.stream()
        .filter(partition -> !partition.position().isFinished())
        .mapToLong(PartitionState::clock)
        .min()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns the lowest clock of a stream's partitions that are neither idle nor finished. */
  OptionalLong findLowestActiveClock() {
    return partitions.stream()
        .filter(
            partition ->
                !isTable && partition.idleness() == null && !partition.position().isFinished())
        .mapToLong(PartitionState::clock)
        .min();
  }

  /** Returns the minimum expiry limit of the partitions. */
  public long computeExpiryLimit() {
    return partitions.stream()
        .mapToLong(PartitionState::getExpiryLimit)
        .min()
        .orElse(Long.MIN_VALUE);
  }

  /** Returns whether no partition has passed its start offset, and one is unfinished. */
  public boolean hasReadNothing() {
    List<PartitionPosition> positions = listPositions();
    return positions.stream().allMatch(position -> position.offset() == position.startOffset())
        && !positions.stream().allMatch(PartitionPosition::isFinished);
  }

  public List<PartitionPosition> listPositions() {
    return partitions.stream().map(PartitionState::position).toList();
  }
}
