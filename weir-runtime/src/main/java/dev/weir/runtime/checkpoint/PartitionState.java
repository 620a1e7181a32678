package dev.weir.runtime.checkpoint;

import dev.weir.api.source.PartitionPosition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One input partition at a barrier. {@code clock} and {@code watermark} are {@link Long#MIN_VALUE}
 * until they start.
 *
 * @param run the clock values that are ahead of the clock, or null if there are none
 * @param expiryLimit the time up to which, inclusive, data has expired, or null if none has
 * @param firstValues the one or two clock values of a partition whose clock awaits the third
 * @param firstOffset only in manifest version 5: the offset of the only record that has set the
 *     clock, or null
 * @param idleness null if the partition is not idle, and before manifest version 7
 * @param mayLackChanges true if compaction may have removed changes of a change stream before the
 *     position, which the job has not made up for yet; otherwise null. From manifest version 8
 * @param replacedClock the clock that a finished source had reached before this partition replaced
 *     it, while that is after {@code clock}; otherwise null. From manifest version 8
 */
public record PartitionState(
    PartitionPosition position,
    long clock,
    long watermark,
    @Nullable Run run,
    @Nullable Long expiryLimit,
    List<Long> firstValues,
    @Nullable Long firstOffset,
    @Nullable Idleness idleness,
    @Nullable Boolean mayLackChanges,
    @Nullable Long replacedClock) {
  public PartitionState {
    firstValues = Objects.requireNonNullElse(firstValues, List.of());
  }

  public PartitionState(
      PartitionPosition position,
      long clock,
      long watermark,
      @Nullable Run run,
      @Nullable Long expiryLimit) {
    this(position, clock, watermark, run, expiryLimit, List.of(), null, null, null, null);
  }

  /** The bounds of the clock values that were ahead since the clock last advanced. */
  public record Run(long earliest, long latest) {}

  /** Whether this barrier has raised the clock of an idle partition. */
  public enum Idleness {
    UNCHANGED,
    ADVANCED
  }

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
        : new PartitionState(
            position,
            clock,
            watermark,
            run,
            minLimit,
            firstValues,
            firstOffset,
            idleness,
            mayLackChanges,
            replacedClock);
  }

  public PartitionState withPosition(PartitionPosition newPosition) {
    return new PartitionState(
        newPosition,
        clock,
        watermark,
        run,
        expiryLimit,
        firstValues,
        firstOffset,
        idleness,
        mayLackChanges,
        replacedClock);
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
    return new PartitionState(
        unfinished,
        clock,
        watermark,
        run,
        expiryLimit,
        firstValues,
        firstOffset,
        idleness,
        mayLackChanges,
        replacedClock);
  }

  public PartitionState withFirstValues(List<Long> newFirstValues) {
    return new PartitionState(
        position,
        clock,
        watermark,
        run,
        expiryLimit,
        newFirstValues,
        null,
        idleness,
        mayLackChanges,
        replacedClock);
  }

  public PartitionState withIdleness(Idleness newIdleness) {
    return new PartitionState(
        position,
        clock,
        watermark,
        run,
        expiryLimit,
        firstValues,
        firstOffset,
        newIdleness,
        mayLackChanges,
        replacedClock);
  }

  /** Returns this state with {@code newReplacedClock}, if that is after the clock. */
  public PartitionState withReplacedClock(long newReplacedClock) {
    return new PartitionState(
        position,
        clock,
        watermark,
        run,
        expiryLimit,
        firstValues,
        firstOffset,
        idleness,
        mayLackChanges,
        newReplacedClock > clock ? newReplacedClock : null);
  }

  public PartitionState markLackingChanges() {
    return new PartitionState(
        position,
        clock,
        watermark,
        run,
        expiryLimit,
        firstValues,
        firstOffset,
        idleness,
        true,
        replacedClock);
  }
}
