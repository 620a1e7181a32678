package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The read position of one partition of a table.
 *
 * @param generation the number of completed rereads
 * @param hasUnverifiedGap whether a missing offset before the position may have hidden a deletion
 * @param logPosition an encoded {@link KafkaPosition}, which is never finished
 */
record TablePosition(long generation, boolean hasUnverifiedGap, PartitionPosition logPosition) {
  /** The format and its version. Version 1 has two times instead of the first two components. */
  private static final String FORMAT_TAG = "kafkatable2";

  private static final Pattern DETAILS =
      Pattern.compile(
          "(?s)(?:%s (\\d{1,9}) (true|false)|kafkatable1 \\d+ \\d+) (.*)".formatted(FORMAT_TAG));

  static TablePosition decodePosition(PartitionPosition position) {
    Matcher fields = DETAILS.matcher(position.details());
    if (!fields.matches()) {
      throw new JobHaltedException(
          ("The saved position of partition=%d is not that of a Kafka table of format %s; resume the"
                  + " job with its original location and version of Weir")
              .formatted(position.partition(), FORMAT_TAG));
    }
    return new TablePosition(
        fields.group(1) == null ? 0 : Long.parseLong(fields.group(1)),
        Boolean.parseBoolean(fields.group(2)),
        new PartitionPosition(position.partition(), position.offset(), false, fields.group(3)));
  }

  PartitionPosition encodePosition(boolean isFinished) {
    return new PartitionPosition(
        logPosition.partition(),
        logPosition.offset(),
        isFinished,
        FORMAT_TAG + " " + generation + " " + hasUnverifiedGap + " " + logPosition.details());
  }
}
