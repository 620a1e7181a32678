package dev.weir.runtime.coordinator.membership;

import dev.weir.api.source.EndOffset;
import dev.weir.api.source.PartitionPosition;
import dev.weir.runtime.protocol.AttemptMetrics.InputSample;
import java.util.List;

/**
 * What the readers of one attempt know of the ends of their partitions.
 *
 * @param isCaughtUp whether they had read all partitions to their ends at the latest trigger
 */
public record InputEnds(List<InputSample> samples, boolean isCaughtUp) {
  public static final InputEnds UNKNOWN = new InputEnds(List.of(), false);

  boolean isAtEnd(String sourceName, PartitionPosition position) {
    return samples.stream()
        .flatMap(sample -> sample.endOffsetsBySource().getOrDefault(sourceName, List.of()).stream())
        .filter(end -> end.partition() == position.partition())
        .anyMatch(
            end -> end.offset() != EndOffset.UNKNOWN_OFFSET && end.offset() <= position.offset());
  }
}
