package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker N is in the rack {@code zone-N}. No broker has a {@code replica.selector.class}. */
final class FollowerFetchTest {
  /** It learns of new records, and then of their commit, only after several seconds each. */
  private static final int STALE_BROKER = 2;

  private static final int RECORD_COUNT = 100;
  private static final String LARGE_PREFIX = "x".repeat(10_000);
  private static final long TOTAL_BYTES = (long) RECORD_COUNT * LARGE_PREFIX.length();

  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);

  @TempDir private Path configDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(directory)
            .setBrokerCount(3)
            .addProperties(
                Map.of(
                    "broker.session.timeout.ms", "3000",
                    "broker.heartbeat.interval.ms", "300",
                    "min.insync.replicas", "1",
                    "transaction.state.log.replication.factor", "1",
                    "transaction.state.log.min.isr", "1",
                    "auto.leader.rebalance.enable", "false"))
            .addBrokerProperties(
                STALE_BROKER,
                Map.of(
                    "replica.fetch.min.bytes", "1000000",
                    "replica.fetch.wait.max.ms", "8000"));
    for (int index = 0; index < 3; index++)
      builder.addBrokerProperties(index, Map.of("broker.rack", "zone-" + index));
    cluster = builder.start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void readsOnlyCommittedRecordsFromFollowerAndThenContinuesWithoutIt() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 1))));
    List<String> expectedRecords = new ArrayList<>();
    try (var producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
      producer.initTransactions();
      producer.beginTransaction();
      topic.appendValues(producer, 0, generateValues("aborted", 10));
      producer.abortTransaction();
      producer.beginTransaction();
      expectedRecords.addAll(
          topic.appendValues(producer, 0, generateValues(LARGE_PREFIX, RECORD_COUNT)));
      producer.commitTransaction();
      producer.beginTransaction();
      List<String> openRecords = topic.appendValues(producer, 0, generateValues("open", 10));
      long followerBytes = countWrittenBytes(1);

      // The flag --zone sets this property.
      System.setProperty(KafkaClientConfig.ZONE_PROPERTY, "zone-1");
      try (ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource("direct"))) {
        assertThat(driver.readToOffset(0, RECORD_COUNT + 12)).isEqualTo(expectedRecords);
        assertThat(countWrittenBytes(1) - followerBytes).isGreaterThan(TOTAL_BYTES);

        producer.commitTransaction();
        expectedRecords.addAll(openRecords);
        assertThat(driver.readToOffset(0, RECORD_COUNT + 23)).isEqualTo(expectedRecords);
        cluster.getBroker(1).kill();
        expectedRecords.addAll(topic.appendValues(0, generateValues("after", 10)));
        assertThat(driver.readToOffset(0, RECORD_COUNT + 33)).isEqualTo(expectedRecords);
      } finally {
        System.clearProperty(KafkaClientConfig.ZONE_PROPERTY);
        cluster.getBroker(1).restart();
      }
    }
  }

  @Test
  void asksLeaderWhenFollowerHasNoNewRecords() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, STALE_BROKER))));
    List<String> expectedRecords;
    try (var producer = topic.createProducer(Map.of("request.timeout.ms", 30_000))) {
      expectedRecords = topic.appendValues(producer, 0, List.of("x".repeat((int) TOTAL_BYTES)));
    }
    long leaderBytes = countWrittenBytes(0);

    try (ReaderDriver driver = new ReaderDriver(createSource(STALE_BROKER))) {
      assertThat(driver.readToOffset(0, 1)).isEqualTo(expectedRecords);
    }

    assertThat(countWrittenBytes(0) - leaderBytes).isGreaterThan(TOTAL_BYTES);
  }

  @Test
  void haltsOnFollowerWhoseLogHasDiverged() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 1))));
    topic.appendValues(0, generateValues("value", 10));
    KafkaPosition position;
    try (ReaderDriver driver = new ReaderDriver(createSource(1))) {
      driver.readToOffset(0, 10);
      position = KafkaPosition.decodePosition(driver.reader.getPosition(0));
    }
    topic.appendValues(0, generateValues("later", 10));
    BatchId batch = position.lastBatch();

    for (KafkaPosition lost :
        List.of(
            position.withOffset(10, new BatchId(batch.leaderEpoch(), batch.checksum() ^ 1, null)),
            position.withOffset(30, batch))) {
      List<PartitionPosition> positions = List.of(lost.encodePosition(false));
      try (ReaderDriver driver = new ReaderDriver(createSource(1), positions)) {
        assertThatThrownBy(() -> driver.readRecords(0, 1))
            .isInstanceOf(JobHaltedException.class)
            .hasMessageContaining("truncated below offset=" + lost.offset());
      }
    }
  }

  private Source<String> createSource(int brokerIndex) throws IOException {
    Path file =
        Files.writeString(configDirectory.resolve("config"), "client.rack=zone-" + brokerIndex);
    return TestTopic.createSource(topic.getLocation(), "direct", "kafka-config", file.toString());
  }

  /** Includes what the broker has sent from its log to sockets. */
  private static long countWrittenBytes(int brokerIndex) throws IOException {
    String line =
        Files.readAllLines(
                Path.of("/proc/%d/io".formatted(cluster.getBroker(brokerIndex).getPid())))
            .get(1);
    return Long.parseLong(line.substring("wchar: ".length()));
  }
}
