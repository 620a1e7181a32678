package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

final class EndProbeTest {
  @Test
  void doubtsTheEndOfAPartitionThatLacksAReplicaOrALeader() {
    List<Node> brokers = List.of(new Node(1, "a", 1), new Node(2, "b", 1));
    Map<Integer, TopicMetadata.Leader> leaders =
        Map.of(
            0, new TopicMetadata.Leader(brokers.getFirst(), 0, brokers, 2),
            1, new TopicMetadata.Leader(brokers.getFirst(), 0, brokers.subList(0, 1), 2));
    TopicIdentity topic = new TopicIdentity("cluster", "topic", Uuid.ONE_UUID);
    List<Integer> partitions = List.of(0, 1, 2);

    assertThat(
            EndProbe.listHealthyPartitions(
                new TopicMetadata(topic, 3, brokers, leaders, null), partitions))
        .containsExactly(0);
    assertThat(
            EndProbe.listHealthyPartitions(
                new TopicMetadata(topic, 3, brokers, leaders, "no quorum"), partitions))
        .isEmpty();
  }
}
