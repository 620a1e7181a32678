package dev.weir.runtime.task.source;

import dev.weir.api.source.EndOffset;
import dev.weir.runtime.checkpoint.PartitionState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a time by which all records existed that have advanced a source task's watermarks. That is
 * the time of the last advance, or the earlier time at which the task saw end offsets that cover
 * its positions. {@link EndOffset#ageMillis} is unsuitable, because it may exceed an offset's age.
 */
final class WatermarkAdvanceTracker {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Supplier<List<EndOffset>> endOffsetSupplier;
  private final LongSupplier clock;
  private Map<Integer, Long> endOffsetsByPartition = Map.of();
  private long endChangeNanos;
  private @Nullable Long sampleNanos;
  private @Nullable Long advanceNanos;

  WatermarkAdvanceTracker(Supplier<List<EndOffset>> endOffsetSupplier, LongSupplier clock) {
    this.clock = clock;
    this.endOffsetSupplier = endOffsetSupplier;
  }

  void recordAdvance() {
    advanceNanos = clock.getAsLong();
  }

  /** Must also be called while the task reads nothing, because its reader continues to fetch. */
  void sampleEndOffsets() {
    if (sampleNanos != null && clock.getAsLong() - sampleNanos < SAMPLE_PERIOD_NANOS) return;
    Map<Integer, Long> offsets = new HashMap<>();
    for (EndOffset end : endOffsetSupplier.get()) offsets.put(end.partition(), end.offset());
    // The clock is read after the offsets, because the process may pause between the two.
    sampleNanos = clock.getAsLong();
    if (!offsets.equals(endOffsetsByPartition)) endChangeNanos = sampleNanos;
    endOffsetsByPartition = offsets;
  }

  /** Returns null if no watermark has advanced. */
  @Nullable Long findAdvanceNanos(List<PartitionState> partitions) {
    // The clock of an idle partition may come from another source, so no end offset covers it.
    if (partitions.stream()
        .anyMatch(state -> state.idleness() == PartitionState.Idleness.ADVANCED)) {
      recordAdvance();
      endChangeNanos = clock.getAsLong();
    }
    if (advanceNanos == null) return null;
    boolean arePositionsCovered =
        partitions.stream()
            .map(PartitionState::position)
            .allMatch(
                position ->
                    position.offset()
                        <= endOffsetsByPartition.getOrDefault(
                            position.partition(), EndOffset.UNKNOWN_OFFSET));
    return arePositionsCovered ? Math.min(advanceNanos, endChangeNanos) : advanceNanos;
  }
}
