package dev.weir.connectors.kafka.source;

import dev.weir.connectors.kafka.source.TopicMetadata.Leader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker from which one partition is fetched: an in-sync follower in the reader's rack,
 * or else the leader. See journal/zones.md.
 *
 * <p>Invariant: a follower only supplies records. Any other answer of it, and any silence, sends
 * the partition back to the leader, so only a leader's log can halt the job or count as idle.
 */
final class ReplicaSelector {
  /** A follower that is cut off from its leader answers with no records and no error. */
  static final long MAX_IDLE_MILLIS = 2_000;

  /** The time for which a follower that is cut off stays in sync, by Kafka's default. */
  static final long RETRY_DELAY_MILLIS = 30_000;

  private final Optional<String> rack;

  /** The leader, while a follower is selected. */
  private @Nullable Node bypassedLeader;

  private long retryMillis = Long.MIN_VALUE;

  ReplicaSelector(Optional<String> rack) {
    this.rack = rack;
  }

  /** {@code idleMillis} is the time for which the partition has had no records to fetch. */
  Node selectReplica(Leader leader, long idleMillis, long nowMillis) {
    List<Node> localReplicas =
        leader.inSyncReplicas().stream()
            .filter(node -> rack.isPresent() && rack.get().equals(node.rack()))
            .toList();
    boolean usesFollower =
        !localReplicas.isEmpty()
            && !localReplicas.contains(leader.broker())
            && idleMillis < MAX_IDLE_MILLIS
            && nowMillis >= retryMillis;
    bypassedLeader = usesFollower ? leader.broker() : null;
    return usesFollower ? localReplicas.getFirst() : leader.broker();
  }

  boolean isOnFollower() {
    return bypassedLeader != null;
  }

  /** Gives up the selected follower, and returns the leader. */
  Node leaveFollower(long nowMillis) {
    Node leader = Objects.requireNonNull(bypassedLeader);
    bypassedLeader = null;
    retryMillis = nowMillis + RETRY_DELAY_MILLIS;
    return leader;
  }
}
