package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/** The causes for which both readers halt the job, with one wording for each. */
final class InputFailures {
  private InputFailures() {}

  static JobHaltedException createDeleted(
      String topicName, int partition, long offset, long firstOffset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: offset=%d was deleted before the job read it (the log now"
                + " starts at offset %d); raise the topic's retention and start a new job")
            .formatted(topicName, partition, offset, firstOffset),
        new OffsetOutOfRangeException("offset=" + offset));
  }

  /** Returns whether {@code halt} is from {@link #createDeleted}. */
  static boolean isDeleted(JobHaltedException halt) {
    return halt.getCause() instanceof OffsetOutOfRangeException;
  }

  static JobHaltedException createCompacted(ReadPosition position, long offset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: offset=%d is missing and is not part of an aborted"
                + " transaction, so compaction has removed records that the job has not read;"
                + " restore the log, or start a new job on a topic or offset range that was never"
                + " compacted")
            .formatted(position.getTopicName(), position.getPartition(), offset));
  }

  /** {@code subject} names the partition, the offset, and what is too large. */
  static JobHaltedException createOversized(String topicName, String subject, int limitBytes) {
    return new JobHaltedException(
        ("Kafka topic %s %s exceeds the limit of %d MiB, which is about a 16th of the heap and at most"
                + " 1 GiB; raise -Xmx in WEIR_JAVA_OPTIONS and resume the job")
            .formatted(topicName, subject, limitBytes >> 20));
  }

  static JobHaltedException createTruncated(String topicName, int partition, long offset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: the log was truncated below offset=%d, so Kafka has lost"
                + " records (unclean leader election or lost disk); restore the log, or start a new"
                + " job")
            .formatted(topicName, partition, offset));
  }

  static JobHaltedException createChangedOutcome(String topicName, int partition, long offset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: a transaction with records below offset=%d has another outcome"
                + " than when the job read it, so the log was truncated and Kafka has lost its marker;"
                + " restore the log, or start a new job")
            .formatted(topicName, partition, offset));
  }

  static JobHaltedException createCorrupt(
      String topicName, int partition, long offset, String cause) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: the record batch at offset=%d is corrupt (%s); move the"
                + " partition's leader to an intact replica and resume the job")
            .formatted(topicName, partition, offset, cause));
  }

  /** The cause of an outage, because a read from tiered storage may also return no batch. */
  static String describeMissingBatch(long offset) {
    return ("the leader returns no record batch at offset=%d, which is before the end of its log;"
            + " if that lasts, the batch's length is corrupt, so move the partition's leader to an"
            + " intact replica")
        .formatted(offset);
  }

  static JobHaltedException createUnauthorized(String topicName) {
    return new JobHaltedException(
        ("Access to Kafka topic %s was denied; grant Read and DescribeConfigs on it to the"
                + " principal of --kafka-config")
            .formatted(topicName));
  }
}
