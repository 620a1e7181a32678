package dev.weir.api.source;

import java.util.Objects;

/**
 * The saved read position of one partition.
 *
 * @param offset the next unread offset
 * @param isFinished whether bounded input was read to its end
 * @param details what else the source needs to resume and to recognize its input; versioned by the
 *     source
 * @param startOffset the offset at which the job started, for the commit record; a source sets it
 *     when it discovers the partition, and the engine keeps it
 */
public record PartitionPosition(
    int partition, long offset, boolean isFinished, String details, long startOffset) {
  public PartitionPosition {
    // A job's own source or a stored manifest may give null, which no message may contain.
    details = Objects.requireNonNullElse(details, "");
  }

  public PartitionPosition(int partition, long offset, boolean isFinished, String details) {
    this(partition, offset, isFinished, details, 0);
  }

  /** Returns this position as the first one of its partition. */
  public PartitionPosition markAsStart() {
    return new PartitionPosition(partition, offset, isFinished, details, offset);
  }
}
