package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.FenceableCluster;
import dev.weir.servers.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two of three brokers are cut off from the controller, and only they answer. */
final class CutOffMajorityTest {
  @Test
  void concludesNothingAboutPartitionOfSilentBroker(@TempDir Path directory) throws Exception {
    try (FenceableCluster cluster = new FenceableCluster(directory, Map.of(), 3)) {
      TestTopic topic;
      try (Admin admin = cluster.createAdmin()) {
        topic = new TestTopic(cluster.getAddress(0), admin);
        topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(1, 2))));
      }
      Source<String> source =
          TestTopic.createSource("kafka://" + cluster.getAddress(1) + "/" + topic.name, "direct");
      List<PartitionPosition> before = source.discoverPartitions(List.of());
      cluster.fenceBroker();
      try (Admin admin = cluster.createAdmin()) {
        NewPartitions extension = NewPartitions.increaseTo(2, List.of(List.of(0, 1)));
        admin.createPartitions(Map.of(topic.name, extension)).all().get();
      }
      Polling.waitUntil(
          () -> source.discoverPartitions(before),
          found -> found.size() == 2,
          Duration.ofMinutes(1));
      List<PartitionPosition> after = source.discoverPartitions(before);
      assertThat(after).hasSize(2);

      cluster.getCluster().getBroker(0).kill();
      assertThatThrownBy(() -> source.discoverPartitions(before))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("the brokers [0] did not answer");
      // The partition that they lack must not halt the job.
      assertThatThrownBy(() -> source.checkReachable(after)).isInstanceOf(IOException.class);
    }
  }
}
