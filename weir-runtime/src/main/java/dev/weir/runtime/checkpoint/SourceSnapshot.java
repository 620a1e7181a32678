package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;
import java.util.List;

/** All or some partitions of one source, in partition order. */
public record SourceSnapshot(String name, List<PartitionState> partitions) {
  /** Returns the minimum watermark of the unfinished partitions. */
  public long computeWatermark() {
    return partitions.stream()
        .filter(partition -> !partition.position().isFinished())
        .mapToLong(PartitionState::watermark)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the minimum expiry limit of the partitions. */
  public long computeExpiryLimit() {
    return partitions.stream()
        .mapToLong(PartitionState::getExpiryLimit)
        .min()
        .orElse(Long.MIN_VALUE);
  }

  public List<PartitionPosition> listPositions() {
    return partitions.stream().map(PartitionState::position).toList();
  }
}
