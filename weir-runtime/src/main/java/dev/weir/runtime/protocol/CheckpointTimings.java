package dev.weir.runtime.protocol;

/**
 * The longest phases among some tasks; see {@link
 * dev.weir.runtime.control.JobStatus.CheckpointStatus}.
 */
public record CheckpointTimings(
    long startDelayMillis,
    long alignmentMillis,
    long pauseMillis,
    long uploadMillis,
    String slowestChannel) {
  public static final CheckpointTimings ZERO = new CheckpointTimings(0, 0, 0, 0, "");

  public CheckpointTimings mergeWith(CheckpointTimings other) {
    return new CheckpointTimings(
        Math.max(startDelayMillis, other.startDelayMillis),
        Math.max(alignmentMillis, other.alignmentMillis),
        Math.max(pauseMillis, other.pauseMillis),
        Math.max(uploadMillis, other.uploadMillis),
        other.alignmentMillis > alignmentMillis || slowestChannel.isEmpty()
            ? other.slowestChannel
            : slowestChannel);
  }
}
