package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import org.apache.kafka.common.Uuid;

/**
 * A read position, with all that is needed to detect that its log was replaced or truncated.
 *
 * @param lastBatch the batch that holds {@code offset - 1}, as far as it is known
 * @param endOffset the last stable offset at the first start, or {@link #NO_END} if unbounded
 * @param endLeaderEpoch the leader epoch in which {@code endOffset} was read
 * @param endBatch the batch that holds {@code endOffset - 1}, as far as it is known
 */
record KafkaPosition(
    TopicIdentity topic,
    int partition,
    long offset,
    BatchId lastBatch,
    long endOffset,
    int endLeaderEpoch,
    BatchId endBatch) {
  static final int NO_EPOCH = -1;
  static final long NO_END = Long.MAX_VALUE;

  /** The format and its version. The cluster id is last, because it may be any text. */
  private static final String FORMAT_TAG = "kafka2";

  /** Version 1 lacks the three fields after the tag: both checksums, and the end's epoch. */
  private static final String FIRST_FORMAT_TAG = "kafka1";

  private static final int FIELD_COUNT = 10;

  /** Returns an unbounded position. */
  static KafkaPosition createUnbounded(
      TopicIdentity topic, int partition, long offset, int leaderEpoch) {
    return new KafkaPosition(
        topic,
        partition,
        offset,
        new BatchId(leaderEpoch, BatchId.NO_CHECKSUM),
        NO_END,
        NO_EPOCH,
        BatchId.UNKNOWN);
  }

  static KafkaPosition decodePosition(PartitionPosition position) {
    String[] fields =
        position
            .details()
            .replaceFirst("^" + FIRST_FORMAT_TAG + " ", FORMAT_TAG + " -1 -1 -1 ")
            .split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw createFormatFailure(position);
    }
    try {
      long endOffset = Long.parseLong(fields[5]);
      return new KafkaPosition(
          new TopicIdentity(fields[9], fields[7], Uuid.fromString(fields[8])),
          position.partition(),
          position.offset(),
          new BatchId(Integer.parseInt(fields[4]), Long.parseLong(fields[1])),
          endOffset < 0 ? NO_END : endOffset,
          Integer.parseInt(fields[6]),
          new BatchId(Integer.parseInt(fields[3]), Long.parseLong(fields[2])));
    } catch (IllegalArgumentException _) {
      throw createFormatFailure(position);
    }
  }

  PartitionPosition encodePosition(boolean isFinished) {
    String details =
        String.join(
            " ",
            FORMAT_TAG,
            Long.toString(lastBatch.checksum()),
            Long.toString(endBatch.checksum()),
            Integer.toString(endBatch.leaderEpoch()),
            Integer.toString(lastBatch.leaderEpoch()),
            Long.toString(isBounded() ? endOffset : -1),
            Integer.toString(endLeaderEpoch),
            topic.topicName(),
            topic.topicId().toString(),
            topic.clusterId());
    return new PartitionPosition(partition, offset, isFinished, details);
  }

  KafkaPosition withOffset(long newOffset, BatchId newLastBatch) {
    return new KafkaPosition(
        topic, partition, newOffset, newLastBatch, endOffset, endLeaderEpoch, endBatch);
  }

  /** Returns the leader epoch of {@code lastBatch}, or {@link #NO_EPOCH}. */
  int leaderEpoch() {
    return lastBatch.leaderEpoch();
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
