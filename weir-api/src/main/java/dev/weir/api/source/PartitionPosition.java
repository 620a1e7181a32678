package dev.weir.api.source;

/**
 * The saved read position of one partition.
 *
 * @param offset the next unread offset
 * @param isFinished whether bounded input was read to its end
 * @param details what else the source needs to resume and to recognize its input; versioned by the
 *     source
 */
public record PartitionPosition(int partition, long offset, boolean isFinished, String details) {}
