package dev.weir.connectors.kafka.sink.client;

import dev.weir.api.ConfigurationException;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.ServerApis;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Refuses, at submission, a server to which the sink could never commit. It refuses only on
 * evidence, so a coordinator that is unavailable for a time delays the first session instead.
 */
public final class ServerRequirements {
  private static final Map<ApiKeys, Integer> MIN_VERSIONS =
      Map.of(
          ApiKeys.FIND_COORDINATOR, 1,
          ApiKeys.INIT_PRODUCER_ID, 3,
          ApiKeys.ADD_PARTITIONS_TO_TXN, 0,
          ApiKeys.END_TXN, 0,
          ApiKeys.DESCRIBE_PRODUCERS, 0,
          ApiKeys.DESCRIBE_TRANSACTIONS, 0,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH, 3,
          ApiKeys.DESCRIBE_CONFIGS, 0);

  private static final String REPLICA_COUNT_KEY = "transaction.state.log.replication.factor";

  private ServerRequirements() {}

  /** Throws {@link ConfigurationException} with the cause. {@code cluster} is current metadata. */
  public static void checkServer(
      SinkSettings settings, RetryingClient client, MetadataResponse cluster) throws IOException {
    if (BrokerClient.getClusterId(cluster).startsWith("redpanda.")) {
      throw new ConfigurationException(
          "The server at %s is Redpanda, whose transactions begin with an offset that no fetch returns, so Weir cannot verify a commit. Use Apache Kafka 3.0 or later, or another kind of output."
              .formatted(settings.location()));
    }
    ServerApis.fetchApis(client.getBrokerClient())
        .checkVersions(
            MIN_VERSIONS, "A Kafka output needs the transactions of Apache Kafka 3.0 or later.");
    FindCoordinatorResponse response =
        client
            .getBrokerClient()
            .executeOnAnyBroker(
                RetryingClient.createCoordinatorQuery(List.of(settings.getTransactionalId())),
                FindCoordinatorResponse.class,
                RetryingClient.REQUEST_TIMEOUT);
    Errors error = Errors.forCode(response.coordinators().getFirst().errorCode());
    if (error == Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED) {
      throw new ConfigurationException(
          "Kafka at %s denies access to the transactional id %s. Grant Describe and Write on it to the principal of --kafka-config."
              .formatted(settings.location(), settings.getTransactionalId()));
    }
    if (error == Errors.COORDINATOR_NOT_AVAILABLE) checkTransactionLog(settings, client);
  }

  /** Kafka's default of three replicas leaves a smaller cluster without transactions. */
  private static void checkTransactionLog(SinkSettings settings, RetryingClient client)
      throws IOException {
    MetadataResponse metadata = client.fetchMetadata(List.of(Topic.TRANSACTION_STATE_TOPIC_NAME));
    if (metadata.topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION).isEmpty()) return;
    int brokerCount = metadata.brokers().size();
    Optional<Integer> replicaCount = readReplicaCount(client, metadata.brokers().iterator().next());
    if (replicaCount.isPresent() && replicaCount.get() > brokerCount) {
      throw new ConfigurationException(
          "Kafka at %s has no transactions, because %s=%d exceeds its %d live brokers. Start more brokers, or lower that setting and transaction.state.log.min.isr."
              .formatted(settings.location(), REPLICA_COUNT_KEY, replicaCount.get(), brokerCount));
    }
  }

  /** Returns nothing if the principal may not read a broker's settings. */
  private static Optional<Integer> readReplicaCount(RetryingClient client, Node broker)
      throws IOException {
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.BROKER.id())
            .setResourceName(broker.idString())
            .setConfigurationKeys(List.of(REPLICA_COUNT_KEY));
    return client
        .getBrokerClient()
        .executeRequest(
            broker,
            new DescribeConfigsRequest.Builder(
                new DescribeConfigsRequestData().setResources(List.of(resource))),
            DescribeConfigsResponse.class,
            RetryingClient.REQUEST_TIMEOUT)
        .data()
        .results()
        .stream()
        .flatMap(result -> result.configs().stream())
        .filter(entry -> entry.name().equals(REPLICA_COUNT_KEY) && entry.value() != null)
        .map(entry -> Integer.valueOf(entry.value()))
        .findFirst();
  }
}
