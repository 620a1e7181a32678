package dev.weir.connectors.kafka.source;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;

/** The newest view of a topic. A partition without a leader is not in the map. */
record TopicMetadata(
    TopicIdentity identity,
    int partitionCount,
    List<Node> brokers,
    Map<Integer, Leader> leadersByPartition) {
  record Leader(Node broker, int epoch) {}
}
