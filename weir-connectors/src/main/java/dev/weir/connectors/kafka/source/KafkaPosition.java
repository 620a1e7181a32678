package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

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
  private static final String FORMAT_TAG = "kafka3";

  /** Version 2 lacks the two fields after the tag: the transactions around both batches. */
  private static final String SECOND_FORMAT_TAG = "kafka2";

  /** Version 1 also lacks the next three: both checksums, and the end's epoch. */
  private static final String FIRST_FORMAT_TAG = "kafka1";

  private static final String UNKNOWN_PRODUCERS = "?";
  private static final String NO_PRODUCERS = "-";
  private static final int FIELD_COUNT = 12;

  /** Returns an unbounded position. */
  static KafkaPosition createUnbounded(
      TopicIdentity topic, int partition, long offset, int leaderEpoch) {
    return new KafkaPosition(
        topic,
        partition,
        offset,
        new BatchId(leaderEpoch, BatchId.NO_CHECKSUM, null),
        NO_END,
        NO_EPOCH,
        BatchId.UNKNOWN);
  }

  static KafkaPosition decodePosition(PartitionPosition position) {
    String[] fields =
        position
            .details()
            .replaceFirst("^" + FIRST_FORMAT_TAG + " ", SECOND_FORMAT_TAG + " -1 -1 -1 ")
            .replaceFirst("^" + SECOND_FORMAT_TAG + " ", FORMAT_TAG + " ? ? ")
            .split(" ", FIELD_COUNT);
    if (fields.length != FIELD_COUNT || !fields[0].equals(FORMAT_TAG)) {
      throw createFormatFailure(position);
    }
    try {
      long endOffset = Long.parseLong(fields[7]);
      return new KafkaPosition(
          new TopicIdentity(fields[11], fields[9], Uuid.fromString(fields[10])),
          position.partition(),
          position.offset(),
          new BatchId(
              Integer.parseInt(fields[6]),
              Long.parseLong(fields[3]),
              parseProducers(fields[1].split("/", 2)[0]),
              OpenTransactions.parseTransactions(fields[1])),
          endOffset < 0 ? NO_END : endOffset,
          Integer.parseInt(fields[8]),
          new BatchId(
              Integer.parseInt(fields[5]), Long.parseLong(fields[4]), parseProducers(fields[2])));
    } catch (IllegalArgumentException _) {
      throw createFormatFailure(position);
    }
  }

  PartitionPosition encodePosition(boolean isFinished) {
    String details =
        String.join(
            " ",
            FORMAT_TAG,
            formatProducers(lastBatch.abortedProducerIds())
                + lastBatch.openTransactions().formatTransactions(),
            formatProducers(endBatch.abortedProducerIds()),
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

  private static @Nullable Set<Long> parseProducers(String text) {
    return switch (text) {
      case UNKNOWN_PRODUCERS -> null;
      case NO_PRODUCERS -> Set.of();
      default ->
          Arrays.stream(text.split(",", -1))
              .map(Long::valueOf)
              .collect(Collectors.toUnmodifiableSet());
    };
  }

  private static String formatProducers(@Nullable Set<Long> producerIds) {
    if (producerIds == null) return UNKNOWN_PRODUCERS;
    return producerIds.isEmpty()
        ? NO_PRODUCERS
        : producerIds.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
  }

  private static JobHaltedException createFormatFailure(PartitionPosition position) {
    return new JobHaltedException(
        ("The saved position of partition=%d is not a Kafka position of format %s; resume the job"
                + " with its original --input and version of Weir")
            .formatted(position.partition(), FORMAT_TAG));
  }
}
