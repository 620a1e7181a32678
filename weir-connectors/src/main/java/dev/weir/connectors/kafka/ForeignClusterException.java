package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;

/** An address has answered as a broker of another cluster, so it got no other request. */
final class ForeignClusterException extends IOException {
  private static final long serialVersionUID = 1;

  ForeignClusterException(String address, String actualClusterId, String expectedClusterId) {
    super(
        "the job uses Kafka cluster %s, but the broker at %s belongs to cluster %s"
            .formatted(expectedClusterId, address, actualClusterId));
  }

  /** Returns the halt for a {@code location} that has no address in the job's cluster. */
  JobHaltedException createHalt(KafkaLocation location) {
    return new JobHaltedException(
        "Cannot use %s: %s; resume the job with its original --input and --output"
            .formatted(location, getMessage()));
  }
}
