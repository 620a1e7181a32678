package dev.weir.connectors.kafka;

import dev.weir.api.JobHaltedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Pins the cluster that has a given topic, because another one may have taken a retired address of
 * the location. A sink has no saved cluster id, and its commits topic tells its cluster.
 * Thread-safe.
 */
public final class ClusterSearch {
  /** The caller's own request follows, and reports an outage. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final KafkaLocation location;
  private final KafkaClientConfig config;
  private final String topicName;
  private volatile boolean isPinned;

  public ClusterSearch(KafkaLocation location, KafkaClientConfig config, String topicName) {
    this.location = location;
    this.config = config;
    this.topicName = topicName;
    isPinned = location.servers().size() == 1;
  }

  /** Blocks, unless it has succeeded before. It changes nothing while no server has the topic. */
  public void pinCluster() {
    List<InetSocketAddress> servers = new ArrayList<>(location.servers());
    while (!isPinned && !servers.isEmpty()) {
      try (BrokerClient client =
          new BrokerClient(
              new KafkaLocation(servers, location.name(), new ClusterView()), config)) {
        MetadataResponse metadata =
            client.executeOnAnyBroker(
                new MetadataRequest.Builder(List.of(topicName), false),
                MetadataResponse.class,
                TIMEOUT);
        if (metadata.topicsByError(Errors.NONE).contains(topicName)) {
          location
              .cluster()
              .recordBrokers(BrokerClient.getClusterId(metadata), List.copyOf(metadata.brokers()));
          isPinned = true;
        }
        List<Node> askedBrokers = new ArrayList<>(metadata.brokers());
        askedBrokers.add(client.getPreferredBroker());
        for (Node broker : askedBrokers)
          servers.remove(InetSocketAddress.createUnresolved(broker.host(), broker.port()));
      } catch (IOException | JobHaltedException _) {
        return;
      }
    }
  }
}
