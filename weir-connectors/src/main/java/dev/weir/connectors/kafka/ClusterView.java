package dev.weir.connectors.kafka;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * What all clients of one source or sink know of its Kafka cluster. Thread-safe.
 *
 * <p>Invariant: every listed broker was named in metadata with the pinned cluster id.
 */
public final class ClusterView {
  final LoginBackoff loginBackoff = new LoginBackoff();
  private @Nullable String pinnedClusterId;
  private List<Node> brokers = List.of();

  /**
   * Returns each broker that a client has seen, at its last address. Clients ask them if the
   * bootstrap servers are down.
   */
  public synchronized List<Node> listBrokers() {
    return brokers;
  }

  /**
   * Pins {@code clusterId}, even in place of another, and adds {@code currentBrokers}. A broker
   * that they omit keeps its last address, because it may be restarting.
   */
  public synchronized void recordBrokers(String clusterId, List<Node> currentBrokers) {
    Map<Integer, Node> brokersById = new LinkedHashMap<>();
    currentBrokers.forEach(broker -> brokersById.put(broker.id(), broker));
    if (clusterId.equals(pinnedClusterId))
      brokers.forEach(broker -> brokersById.putIfAbsent(broker.id(), broker));
    pinnedClusterId = clusterId;
    brokers = List.copyOf(brokersById.values());
  }

  synchronized @Nullable String getPinnedClusterId() {
    return pinnedClusterId;
  }

  /** Pins {@code clusterId} if no id is pinned, and returns the pinned one. */
  synchronized String pinIfAbsent(String clusterId) {
    if (pinnedClusterId == null) pinnedClusterId = clusterId;
    return pinnedClusterId;
  }

  /** Forgets {@code address}, which has answered with {@code clusterId}, unless that is pinned. */
  synchronized void forgetForeignAddress(String address, String clusterId) {
    if (clusterId.equals(pinnedClusterId)) return;
    brokers =
        brokers.stream()
            .filter(broker -> !BrokerClient.formatAddress(broker).equals(address))
            .toList();
  }
}
