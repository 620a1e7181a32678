package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import org.apache.kafka.common.Uuid;

/**
 * A read position, with all that is needed to detect that its log was replaced or truncated.
 *
 * @param leaderEpoch the leader epoch of the batch that holds {@code offset - 1}, or {@link
 *     #NO_EPOCH} if the log had no such batch at the first start
 * @param endOffset the last stable offset at the first start, or {@link #NO_END} if unbounded
 * @param endLeaderEpoch the leader epoch in which {@code endOffset} was read
 * @param endRecordEpoch the leader epoch of the batch that holds {@code endOffset - 1}, or {@link
 *     #NO_EPOCH} if it is unknown
 */
record KafkaPosition(
    TopicIdentity topic,
    int partition,
    long offset,
    int leaderEpoch,
    long endOffset,
    int endLeaderEpoch,
    int endRecordEpoch) {
  static final int NO_EPOCH = -1;
  static final long NO_END = Long.MAX_VALUE;

  /** The format and its version. The cluster id is last, because it may be any text. */
  private static final String FORMAT_TAG = "kafka2";

  /** Version 1 lacks the field after the tag, which is {@code endRecordEpoch}. */
  private static final String FIRST_FORMAT_TAG = "kafka1";

  private static final int FIELD_COUNT = 8;

  /** Returns an unbounded position. */
  static KafkaPosition createUnbounded(
      TopicIdentity topic, int partition, long offset, int leaderEpoch) {
    return new KafkaPosition(topic, partition, offset, leaderEpoch, NO_END, NO_EPOCH, NO_EPOCH);
  }

  static KafkaPosition decodePosition(PartitionPosition position) {
    String[] fields =
        position
            .details()
            .replaceFirst("^" + FIRST_FORMAT_TAG + " ", FORMAT_TAG + " " + NO_EPOCH + " ")
            .split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw createFormatFailure(position);
    }
    try {
      long endOffset = Long.parseLong(fields[3]);
      return new KafkaPosition(
          new TopicIdentity(fields[7], fields[5], Uuid.fromString(fields[6])),
          position.partition(),
          position.offset(),
          Integer.parseInt(fields[2]),
          endOffset < 0 ? NO_END : endOffset,
          Integer.parseInt(fields[4]),
          Integer.parseInt(fields[1]));
    } catch (IllegalArgumentException _) {
      throw createFormatFailure(position);
    }
  }

  PartitionPosition encodePosition(boolean isFinished) {
    String details =
        String.join(
            " ",
            FORMAT_TAG,
            Integer.toString(endRecordEpoch),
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
        topic, partition, newOffset, newLeaderEpoch, endOffset, endLeaderEpoch, endRecordEpoch);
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
