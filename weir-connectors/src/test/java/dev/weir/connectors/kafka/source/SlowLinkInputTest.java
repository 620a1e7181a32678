package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.connectors.kafka.sink.RequestProxy;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link on which one large batch takes longer than the timeout of any request. */
final class SlowLinkInputTest {
  private static final String LARGE_VALUE = "x".repeat(RequestProxy.LARGE_FRAME_BYTES);

  private static RequestProxy proxy;
  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    proxy = new RequestProxy();
    proxy.setLargeFrameDuration(Duration.ofSeconds(12));
    cluster = proxy.startBroker(directory, Map.of());
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopBroker() throws IOException {
    admin.close();
    cluster.close();
    proxy.close();
  }

  @Test
  void directReaderVerifiesLargeBatchBeforeItsSavedPosition() throws Exception {
    topic.createTopic(1).appendValues(0, List.of(LARGE_VALUE));
    List<PartitionPosition> positions;
    try (ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource("direct"))) {
      driver.readToOffset(0, 1);
      positions = List.of(driver.reader.getPosition(0));
    }
    List<String> expectedRecords = topic.appendValues(0, List.of(LARGE_VALUE));

    try (ReaderDriver driver =
        new ReaderDriver(TestTopic.createSource(getSlowLocation(), "direct"), positions)) {
      assertThat(driver.readToOffset(0, 2)).isEqualTo(expectedRecords);
    }
  }

  @Test
  void consumerReaderReceivesLargeBatch() throws Exception {
    List<String> expectedRecords = topic.createTopic(1).appendValues(0, List.of(LARGE_VALUE));

    try (ReaderDriver driver =
        new ReaderDriver(TestTopic.createSource(getSlowLocation(), "consumer"))) {
      assertThat(driver.readToOffset(0, 1)).isEqualTo(expectedRecords);
    }
  }

  private String getSlowLocation() {
    return "kafka://" + proxy.getAddress() + "/" + topic.name;
  }
}
