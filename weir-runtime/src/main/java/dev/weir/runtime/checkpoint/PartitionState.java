package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;

/**
 * One input partition at a barrier. {@code clock} and {@code watermark} are {@link Long#MIN_VALUE}
 * until they start.
 */
public record PartitionState(PartitionPosition position, long clock, long watermark) {
  /** Returns the name of a partition in commit records and in {@code --on-clock-jump}. */
  public static String formatName(int sourceIndex, String sourceName, int partition) {
    return sourceIndex == 0 ? Integer.toString(partition) : sourceName + "/" + partition;
  }
}
