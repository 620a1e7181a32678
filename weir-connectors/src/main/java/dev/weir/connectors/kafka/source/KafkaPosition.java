package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import org.apache.kafka.common.Uuid;

/**
 * A read position, with all that is needed to detect that its log was replaced or truncated.
 *
 * @param leaderEpoch the leader epoch of the batch that holds {@code offset - 1}, or {@link
 *     #NO_EPOCH} if nothing was read
 * @param endOffset the last stable offset at the first start, or {@link #NO_END} if unbounded
 * @param endLeaderEpoch the leader epoch in which {@code endOffset} was read
 */
record KafkaPosition(
    TopicIdentity topic,
    int partition,
    long offset,
    int leaderEpoch,
    long endOffset,
    int endLeaderEpoch) {
  static final int NO_EPOCH = -1;
  static final long NO_END = Long.MAX_VALUE;

  /** The format and its version. The cluster id is last, because it may be any text. */
  private static final String FORMAT_TAG = "kafka1";

  private static final int FIELD_COUNT = 7;

  static KafkaPosition decodePosition(PartitionPosition position) {
    String[] fields = position.details().split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw createFormatFailure(position);
    }
    try {
      long endOffset = Long.parseLong(fields[2]);
      return new KafkaPosition(
          new TopicIdentity(fields[6], fields[4], Uuid.fromString(fields[5])),
          position.partition(),
          position.offset(),
          Integer.parseInt(fields[1]),
          endOffset < 0 ? NO_END : endOffset,
          Integer.parseInt(fields[3]));
    } catch (IllegalArgumentException _) {
      throw createFormatFailure(position);
    }
  }

  PartitionPosition encodePosition(boolean isFinished) {
    String details =
        String.join(
            " ",
            FORMAT_TAG,
            Integer.toString(leaderEpoch),
            Long.toString(isBounded() ? endOffset : -1),
            Integer.toString(endLeaderEpoch),
            topic.topicName(),
            topic.topicId().toString(),
            topic.clusterId());
    return new PartitionPosition(partition, offset, isFinished, details);
  }

  KafkaPosition withOffset(long newOffset, int newLeaderEpoch) {
    return new KafkaPosition(
        topic, partition, newOffset, newLeaderEpoch, endOffset, endLeaderEpoch);
  }

  boolean isBounded() {
    return endOffset != NO_END;
  }

  private static JobHaltedException createFormatFailure(PartitionPosition position) {
    return new JobHaltedException(
        ("The saved position of partition=%d is not a Kafka position of format %s; resume the job"
                + " with its original --input and version of Weir")
            .formatted(position.partition(), FORMAT_TAG));
  }
}
