package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;
import org.jspecify.annotations.Nullable;

/**
 * One input partition at a barrier. {@code clock} and {@code watermark} are {@link Long#MIN_VALUE}
 * until they start.
 *
 * @param run the clock values that are ahead of the clock, or null if there are none
 * @param expiryLimit the time up to which, inclusive, data has expired, or null if none has
 * @param firstOffset the offset of the record that started the clock, until the next record has
 *     been compared with it; null otherwise, in a source without a limit on clock jumps, and before
 *     manifest version 5
 */
public record PartitionState(
    PartitionPosition position,
    long clock,
    long watermark,
    @Nullable Run run,
    @Nullable Long expiryLimit,
    @Nullable Long firstOffset) {
  public PartitionState(
      PartitionPosition position,
      long clock,
      long watermark,
      @Nullable Run run,
      @Nullable Long expiryLimit) {
    this(position, clock, watermark, run, expiryLimit, null);
  }

  /** The bounds of the clock values that were ahead since the clock last advanced. */
  public record Run(long earliest, long latest) {}

  /** Returns the name of a partition in commit records and in {@code --on-clock-jump}. */
  public static String formatName(int sourceIndex, String sourceName, int partition) {
    return sourceIndex == 0 ? Integer.toString(partition) : sourceName + "/" + partition;
  }

  /** Returns {@link #expiryLimit}, or {@link Long#MIN_VALUE} if nothing has expired. */
  public long getExpiryLimit() {
    return expiryLimit == null ? Long.MIN_VALUE : expiryLimit;
  }

  /** Returns this state with an expiry limit of at least {@code minLimit}. */
  public PartitionState raiseExpiryLimit(long minLimit) {
    return minLimit <= getExpiryLimit()
        ? this
        : new PartitionState(position, clock, watermark, run, minLimit, firstOffset);
  }

  /** Returns this state with a position from which reading continues. */
  public PartitionState clearFinished() {
    PartitionPosition unfinished =
        new PartitionPosition(
            position.partition(),
            position.offset(),
            false,
            position.details(),
            position.startOffset());
    return new PartitionState(unfinished, clock, watermark, run, expiryLimit, firstOffset);
  }

  public PartitionState withFirstOffset(@Nullable Long newFirstOffset) {
    return new PartitionState(position, clock, watermark, run, expiryLimit, newFirstOffset);
  }
}
