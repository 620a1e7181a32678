package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;

/**
 * Asks one broker for a response that only the active controller can give. It tells a broker whose
 * peers are down from one that is cut off and only believes so.
 */
final class ControllerCheck {
  /** A broker that is cut off answers nothing on this connection until the request has expired. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private ControllerCheck() {}

  /** Returns whether the metadata that {@code broker} sends from now on is current. Blocks. */
  static boolean isBrokerCurrent(BrokerClient client, Node broker) throws IOException {
    PendingResponse<DescribeQuorumResponse> pending =
        client.sendRequest(
            broker,
            new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)),
            DescribeQuorumResponse.class,
            TIMEOUT);
    while (!pending.isDone()) client.pollNetwork(AnyBrokerRequest.POLL_INTERVAL_MILLIS);
    try {
      return hasReachedController(pending.getResponse(), broker.id());
    } catch (JobHaltedException halt) {
      // Without KRaft there are no eligible leader replicas, so the in-sync replicas decide.
      return halt.getCause() instanceof UnsupportedVersionException;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean hasReachedController(DescribeQuorumResponse response, int brokerId) {
    // The controller authorizes the request, so its refusal also proves the link.
    if (response.data().errorCode() == Errors.CLUSTER_AUTHORIZATION_FAILED.code()) return true;
    Optional<PartitionData> quorum =
        response.data().topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .filter(partition -> partition.errorCode() == Errors.NONE.code())
            .findFirst();
    return quorum.isPresent()
        && Stream.concat(quorum.get().currentVoters().stream(), quorum.get().observers().stream())
            .anyMatch(
                replica ->
                    replica.replicaId() == brokerId
                        && replica.logEndOffset() >= quorum.get().highWatermark());
  }
}
