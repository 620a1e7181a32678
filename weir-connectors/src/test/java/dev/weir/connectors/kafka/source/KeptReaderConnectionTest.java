package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.connectors.kafka.sink.RequestProxy;
import dev.weir.servers.KafkaCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KeptReaderConnectionTest {
  /** The source is bounded, so no fetch is in flight when a reader closes. */
  @Test
  void nextReaderOfPartitionsNeedsNoNewConnection(@TempDir Path directory) throws Exception {
    try (RequestProxy proxy = new RequestProxy();
        KafkaCluster cluster = proxy.startBroker(directory, Map.of());
        Admin admin = TestTopic.createAdmin(cluster.getBootstrapServers())) {
      TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin).createTopic(1);
      // The second batch needs a direct buffer of the reader.
      topic.appendValues(0, List.of("first"));
      List<String> expectedRecords = topic.appendValues(0, List.of("x".repeat(300 << 10)));
      String location = "kafka://" + proxy.getAddress() + "/" + topic.name;
      List<PartitionPosition> positions;
      try (ReaderDriver driver =
          new ReaderDriver(TestTopic.createSource(location, "direct", "bounded", "true"))) {
        driver.readRecords(0, 1);
        positions = List.of(driver.reader.getPosition(0));
        driver.readToEnd(0);
      }

      var _ = proxy.takeRequestKeys();
      try (ReaderDriver driver =
          new ReaderDriver(
              TestTopic.createSource(location, "direct", "bounded", "true"), positions)) {
        assertThat(driver.readToEnd(0)).isEqualTo(expectedRecords);
      }
      assertThat(proxy.takeRequestKeys()).containsOnly(ApiKeys.FETCH);
    }
  }
}
