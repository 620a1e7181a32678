package dev.weir.connectors.kafka.source;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * The newest view of a topic. A partition without a leader is not in the map.
 *
 * @param unconfirmedCause why the leaders may have been replaced, or null if they are confirmed
 */
record TopicMetadata(
    TopicIdentity identity,
    int partitionCount,
    List<Node> brokers,
    Map<Integer, Leader> leadersByPartition,
    @Nullable String unconfirmedCause) {
  /** {@code inSyncReplicas} are those of {@code epoch}, and include the leader. */
  record Leader(Node broker, int epoch, List<Node> inSyncReplicas, int replicaCount) {}
}
