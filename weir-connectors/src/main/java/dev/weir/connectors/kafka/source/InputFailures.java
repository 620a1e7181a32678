package dev.weir.connectors.kafka.source;

import dev.weir.api.JobHaltedException;

/** The causes for which both readers halt the job, with one wording for each. */
final class InputFailures {
  private InputFailures() {}

  static JobHaltedException createDeleted(
      String topicName, int partition, long offset, long firstOffset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: offset=%d was deleted before the job read it (the log now"
                + " starts at offset %d); raise the topic's retention and start a new job")
            .formatted(topicName, partition, offset, firstOffset));
  }

  static JobHaltedException createTruncated(String topicName, int partition, long offset) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: the log was truncated below offset=%d, so Kafka has lost"
                + " records (unclean leader election or lost disk); restore the log, or start a new"
                + " job")
            .formatted(topicName, partition, offset));
  }

  static JobHaltedException createCorrupt(
      String topicName, int partition, long offset, String cause) {
    return new JobHaltedException(
        ("Kafka topic %s partition=%d: the record batch at offset=%d is corrupt (%s); move the"
                + " partition's leader to an intact replica and resume the job")
            .formatted(topicName, partition, offset, cause));
  }

  static JobHaltedException createUnauthorized(String topicName) {
    return new JobHaltedException(
        ("Access to Kafka topic %s was denied; grant Read and DescribeConfigs on it to the"
                + " principal of --kafka-config")
            .formatted(topicName));
  }
}
