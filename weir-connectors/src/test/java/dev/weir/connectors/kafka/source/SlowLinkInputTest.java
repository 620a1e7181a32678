package dev.weir.connectors.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.sink.RequestProxy;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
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

  @AfterEach
  void removeFrameLimits() {
    proxy.setFrameLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);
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

  @Test
  void probeOfEmptyTopicRequiresLargeResponsesButNoLargeRequests() throws Exception {
    assertProbeFailsOnlyWithLimits(1, Integer.MAX_VALUE, 9_000);
    runProbe(1_400, Integer.MAX_VALUE);
  }

  @Test
  void probeOfManyPartitionsRequiresLargeRequests() throws Exception {
    assertProbeFailsOnlyWithLimits(48, 1_400, Integer.MAX_VALUE);
  }

  @Test
  void probeRequiresOnlyRequestSizeOfLargestTask() throws Exception {
    topic.createTopic(48);
    Source<String> source = TestTopic.createSource(getSlowLocation(), "direct");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    proxy.setFrameLimits(1_400, Integer.MAX_VALUE);
    source.checkReachable(positions, partition -> partition / 12);
    assertThatThrownBy(() -> source.checkReachable(positions, partition -> partition / 47))
        .isInstanceOf(IOException.class);
  }

  /** The first batch is small, so a fetch of that batch alone succeeds. */
  @Test
  void consumerReaderReportsOutageWhileLargeResponsesFail() throws Exception {
    topic.createTopic(1).appendValues(0, List.of("small"));
    topic.appendValues(0, List.of("x".repeat(10_000)));
    proxy.setFrameLimits(Integer.MAX_VALUE, 9_000);
    try (ReaderDriver driver =
        new ReaderDriver(TestTopic.createSource(getSlowLocation(), "consumer"))) {
      ReaderDriver.waitUntil("an outage is reported", () -> driver.reader.findOutage().isPresent());
      removeFrameLimits();
      assertThat(driver.readToOffset(0, 2)).hasSize(2);
      assertThat(driver.reader.findOutage()).isEmpty();
    }
  }

  private void assertProbeFailsOnlyWithLimits(
      int partitionCount, int maxRequestBytes, int maxResponseBytes) throws Exception {
    topic.createTopic(partitionCount);
    runProbe(16 << 10, 16 << 10); // Larger frames would delay the probe on a slow link.
    assertThatThrownBy(() -> runProbe(maxRequestBytes, maxResponseBytes))
        .isInstanceOf(IOException.class);
  }

  private void runProbe(int maxRequestBytes, int maxResponseBytes) throws IOException {
    Source<String> source = TestTopic.createSource(getSlowLocation(), "direct");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    proxy.setFrameLimits(maxRequestBytes, maxResponseBytes);
    source.checkReachable(positions);
  }

  private String getSlowLocation() {
    return "kafka://" + proxy.getAddress() + "/" + topic.name;
  }
}
