package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.READER_NAMES;
import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 0 leads, and broker 1 is the follower in the readers' rack. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class FailedFollowerTest {
  @TempDir private static Path directory;
  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory.resolve("kafka"))
            .setBrokerCount(2)
            .addProperties(
                Map.of(
                    "replica.selector.class",
                    "org.apache.kafka.common.replica.RackAwareReplicaSelector"))
            .addBrokerProperties(0, Map.of("broker.rack", "remote"))
            .addBrokerProperties(1, Map.of("broker.rack", "local"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
    Files.writeString(directory.resolve("config"), "client.rack=local");
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void readsBatchFromLeaderIfTheFollowersCopyIsDamaged() throws Exception {
    List<String> expectedRecords = createTopicWithRecords();
    try (FileChannel channel = FileChannel.open(getFollowerLog(), StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'!'}), channel.size() - 3);
    }
    for (String readerName : READER_NAMES) {
      try (ReaderDriver driver = new ReaderDriver(createSource(readerName))) {
        assertThat(driver.readToOffset(0, 10)).isEqualTo(expectedRecords);
      }
    }
  }

  /** The CRC covers neither the base offset, which ends at index 7, nor the leader epoch. */
  @ParameterizedTest
  @CsvSource({"direct, 7, 8", "consumer, 7, 8", "direct, 14, 1"})
  void readsBatchFromLeaderIfTheFollowersHeaderIsDamaged(
      String readerName, int fieldIndex, byte value) throws Exception {
    var _ = createTopicWithRecords();
    Source<String> source = createSource(readerName);
    long batchIndex = Files.size(getFollowerLog());
    try (ReaderDriver driver = new ReaderDriver(source)) {
      driver.readToOffset(0, 10);
      PartitionPosition position = driver.reader.getPosition(0);
      List<String> expectedRecords;
      try (var producer = topic.createProducer(Map.of("linger.ms", 10_000))) {
        expectedRecords = topic.appendValues(producer, 0, generateValues("later", 10));
      }
      try (FileChannel channel = FileChannel.open(getFollowerLog(), StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.wrap(new byte[] {value}), batchIndex + fieldIndex);
      }
      try (ReaderDriver next = new ReaderDriver(source, List.of(position))) {
        assertThat(next.readRecords(0, 10)).isEqualTo(expectedRecords);
        assertThat(KafkaPosition.decodePosition(next.reader.getPosition(0)).leaderEpoch()).isZero();
      }
    }
  }

  @Test
  void savesNoImpossibleEpochOfLeadersBatch() throws Exception {
    List<String> expectedRecords = createTopicWithRecords();
    Path log =
        cluster
            .getBroker(0)
            .getDataDirectory()
            .resolve(topic.name + "-0/" + "0".repeat(20) + ".log");
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
      for (long batchIndex : listBatchIndexes(log))
        channel.write(ByteBuffer.wrap(new byte[] {1}), batchIndex + 14);
    }
    try (ReaderDriver driver = new ReaderDriver(topic.createUnboundedSource("direct"))) {
      assertThat(driver.readToOffset(0, 10)).isEqualTo(expectedRecords);
      assertThat(KafkaPosition.decodePosition(driver.reader.getPosition(0)).leaderEpoch())
          .isEqualTo(KafkaPosition.NO_EPOCH);
      topic.appendValues(0, List.of("later"));
      assertThat(driver.readToOffset(0, 11)).endsWith("10=later");
    }
  }

  private static List<Long> listBatchIndexes(Path log) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(log));
    List<Long> indexes = new ArrayList<>();
    for (int index = 0; index < bytes.limit(); index += BatchHeader.getBatchBytes(bytes, index))
      indexes.add((long) index);
    return indexes;
  }

  private Path getFollowerLog() {
    return cluster
        .getBroker(1)
        .getDataDirectory()
        .resolve(topic.name + "-0/" + "0".repeat(20) + ".log");
  }

  /** The pause also stops the controllers' quorum, so the follower stays in sync. */
  @Test
  @Order(Integer.MAX_VALUE)
  void readsFromLeaderWhileTheFollowerIsSilent() throws Exception {
    List<String> expectedRecords = createTopicWithRecords();
    List<PartitionPosition> positions = createSource("direct").discoverPartitions(List.of());
    cluster.getBroker(1).pause();
    try (ReaderDriver direct = new ReaderDriver(createSource("direct"), positions);
        ReaderDriver consumer = new ReaderDriver(createSource("consumer"), positions)) {
      for (ReaderDriver driver : List.of(direct, consumer))
        assertThat(driver.readRecords(0, 10)).isEqualTo(expectedRecords);
    } finally {
      cluster.getBroker(1).resume();
    }
  }

  private List<String> createTopicWithRecords() throws Exception {
    topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(0, 1))));
    return topic.appendValues(0, generateValues("value", 10));
  }

  private Source<String> createSource(String readerName) {
    return TestTopic.createSource(
        topic.getLocation(), readerName, "kafka-config", directory.resolve("config").toString());
  }
}
