package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;

/**
 * The time for which one partition of a table certainly has every tombstone that its reader needs.
 *
 * <p>Kafka removes a tombstone no sooner than {@code delete.retention.ms} after the compaction that
 * removes the earlier records of its key. So an unread tombstone of a key that was read lasts until
 * at least that long after {@code startMillis}, which is either before the partition's first read,
 * or a time at which the log ended at or before the present position.
 */
record TombstoneWindow(long startMillis, long retentionMillis) {
  /** The format and its version. The details of a {@link KafkaPosition} follow the window. */
  private static final String FORMAT_TAG = "kafkatable1";

  /** The window of a partition from which nothing was read, and which thus needs no tombstone. */
  static final TombstoneWindow UNREAD = new TombstoneWindow(0, Long.MAX_VALUE);

  /** Half of the retention is left for differences of clocks, and for a compaction's duration. */
  boolean containsTime(long nowMillis) {
    return Math.abs(nowMillis - startMillis) < retentionMillis / 2;
  }

  /** Returns the first time after the window. */
  long computeEndMillis() {
    return startMillis + retentionMillis / 2;
  }

  /** A retention that is raised does not bring back the tombstones that were removed before. */
  TombstoneWindow limitRetention(long currentRetentionMillis) {
    return new TombstoneWindow(startMillis, Math.min(retentionMillis, currentRetentionMillis));
  }

  PartitionPosition wrapPosition(PartitionPosition position, boolean isFinished) {
    return new PartitionPosition(
        position.partition(),
        position.offset(),
        isFinished,
        FORMAT_TAG + " " + startMillis + " " + retentionMillis + " " + position.details());
  }

  static TombstoneWindow decodeWindow(PartitionPosition position) {
    String[] fields = splitDetails(position);
    return new TombstoneWindow(Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  static PartitionPosition unwrapPosition(PartitionPosition position) {
    return new PartitionPosition(
        position.partition(), position.offset(), false, splitDetails(position)[3]);
  }

  private static String[] splitDetails(PartitionPosition position) {
    if (position.details().matches("(?s)" + FORMAT_TAG + " \\d{1,19} \\d{1,19} .*"))
      return position.details().split(" ", 4);
    throw new JobHaltedException(
        ("The saved position of partition=%d is not that of a Kafka table of format %s; resume the"
                + " job with its original location and version of Weir")
            .formatted(position.partition(), FORMAT_TAG));
  }
}
