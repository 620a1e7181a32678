package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.READER_NAMES;
import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.RereadHistory;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.FenceableCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * The first server of the location has led the topic for 10 records, is fenced, and still answers.
 * The new leader has 10 more records.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class FencedBrokerInputTest {
  private static final Map<String, ReaderDriver> RUNNING_DRIVERS = new HashMap<>();
  private static final List<String> RECORDS = new ArrayList<>();

  private static FenceableCluster cluster;
  private static TestTopic topic;
  private static TestTopic recreatedTopic;
  private static TestTopic newTopic;
  private static TestTopic underReplicatedTopic;
  private static Source<String> extendedSource;
  private static List<PartitionPosition> positionsBeforeExtension;
  private static Source<String> boundedTable;
  private static List<PartitionPosition> tablePositions;

  @BeforeAll
  static void fenceLeader(@TempDir Path directory) throws Exception {
    cluster = new FenceableCluster(directory, Map.of());
    String recreatedName;
    TestTopic extendedTopic;
    try (Admin admin = cluster.createAdmin()) {
      topic = new TestTopic(cluster.getAddress(0), admin);
      topic.createTopic(new NewTopic(topic.name, Map.of(0, List.of(1, 0))));
      recreatedName = new TestTopic(cluster.getAddress(0), admin).createTopic(4).name;
      RECORDS.addAll(topic.appendValues(0, generateValues("before", 10)));
      // Broker 1 alone is a majority of this topic's replicas.
      extendedTopic = new TestTopic(cluster.getAddress(0), admin);
      extendedTopic.createTopic(new NewTopic(extendedTopic.name, Map.of(0, List.of(1))));
      extendedSource =
          TestTopic.createSource(
              "kafka://" + cluster.getAddress(1) + "/" + extendedTopic.name, "direct");
      positionsBeforeExtension = extendedSource.discoverPartitions(List.of());
      boundedTable =
          TestTopic.createTable(extendedSource.describeLocation(), "direct", "bounded", "true");
      tablePositions = boundedTable.discoverPartitions(List.of());
      underReplicatedTopic = createUnderReplicatedTopic(admin);
    }
    for (String readerName : READER_NAMES) {
      ReaderDriver driver =
          new ReaderDriver(TestTopic.createSource(getLocation(topic), readerName));
      RUNNING_DRIVERS.put(readerName, driver);
      driver.readToOffset(0, 10);
    }
    cluster.fenceBroker();
    RECORDS.addAll(topic.appendValues(0, generateValues("after", 10)));
    try (Admin admin = cluster.createAdmin()) {
      NewPartitions extension = NewPartitions.increaseTo(2, List.of(List.of(0)));
      admin.createPartitions(Map.of(extendedTopic.name, extension)).all().get();
      recreatedTopic = new TestTopic(cluster.getAddress(0), admin, recreatedName);
      recreatedTopic.deleteTopic();
      recreatedTopic.createTopic(1);
      recreatedTopic.waitForDescription(description -> description.partitions().size() == 1);
      newTopic = new TestTopic(cluster.getAddress(0), admin).createTopic(1);
    }
  }

  /** Broker 1 is alone in sync, because a throttle keeps its new follower behind. */
  private static TestTopic createUnderReplicatedTopic(Admin admin) throws Exception {
    TestTopic created = new TestTopic(cluster.getAddress(0), admin);
    created.createTopic(
        new NewTopic(created.name, Map.of(0, List.of(1)))
            .configs(Map.of("leader.replication.throttled.replicas", "*")));
    ConfigEntry rate = new ConfigEntry("leader.replication.throttled.rate", "1");
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, "1"),
                List.of(new AlterConfigOp(rate, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    created.appendValues(0, generateValues("x".repeat(500_000), 10));
    admin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition(created.name, 0),
                Optional.of(new NewPartitionReassignment(List.of(1, 0)))))
        .all()
        .get();
    created.waitForDescription(
        description -> description.partitions().get(0).replicas().size() == 2);
    // Broker 1 applies the controller's log in order, so it then knows the new replica too.
    TestTopic later = new TestTopic(cluster.getAddress(0), admin);
    later.createTopic(new NewTopic(later.name, Map.of(0, List.of(1))));
    return created;
  }

  @AfterAll
  static void stopCluster() throws IOException {
    RUNNING_DRIVERS.values().forEach(ReaderDriver::close);
    cluster.close();
  }

  @Test
  void takesBoundedEndFromCurrentLeader() throws Exception {
    Source<String> source = TestTopic.createSource(getLocation(topic), "direct", "bounded", "true");
    try (ReaderDriver driver = new ReaderDriver(source)) {
      assertThat(driver.readToEnd(0)).isEqualTo(RECORDS);
    }
  }

  @Test
  void takesEndOffsetsFromCurrentLeader() throws Exception {
    for (Source<String> source :
        List.of(
            TestTopic.createSource(getLocation(topic), "direct"),
            TestTopic.createTable(getLocation(topic), "direct"))) {
      assertThat(source.fetchEndOffsets(source.discoverPartitions(List.of())))
          .contains(Map.of(0, 20L));
    }
  }

  @Test
  void takesStartFromCurrentLeader() throws Exception {
    for (String start : List.of("latest", Instant.now().plusMillis(1).toString())) {
      assertThat(discoverPartitions(getLocation(topic) + "?start=" + start))
          .extracting(PartitionPosition::offset)
          .containsExactly(20L);
    }
  }

  @Test
  void loadsTableFromCurrentLeader() throws Exception {
    for (String readerName : READER_NAMES) {
      Source<String> table =
          TestTopic.createTable(getLocation(topic), readerName, "bounded", "true");
      try (ReaderDriver driver = new ReaderDriver(table)) {
        assertThat(driver.readToEnd(0)).isEqualTo(RECORDS);
      }
    }
  }

  /** The position is at the end of the fenced broker's log, which is no catch-up. */
  @Test
  void rereadsTableThatIsBehindCurrentLeaderToItsEnd() throws Exception {
    Source<String> table = TestTopic.createTable(getLocation(topic), "direct", "bounded", "true");
    PartitionPosition position;
    try (ReaderDriver driver = new ReaderDriver(table)) {
      driver.readRecords(0, 10);
      position = TablePosition.decodePosition(driver.reader.getPosition(0)).logPosition();
    }
    PartitionPosition unverified =
        new TablePosition(RereadHistory.EMPTY, 0, 0, false, position).encodePosition(false);
    try (ReaderDriver driver = new ReaderDriver(table, List.of(unverified))) {
      assertThat(driver.reader.getPosition(0)).isEqualTo(unverified);
      assertThat(driver.readToEnd(0)).isEqualTo(RECORDS.subList(10, 20));
      // The leader that showed the gap is unknown, so one reread does not suffice.
      assertThat(driver.getCollector(0).rereadRecords).hasSize(2 * RECORDS.size());
    }
  }

  @Test
  void movesRunningReadersToCurrentLeader() throws Exception {
    for (ReaderDriver driver : RUNNING_DRIVERS.values()) {
      assertThat(driver.readToOffset(0, 20)).isEqualTo(RECORDS);
    }
  }

  @Test
  void findsTopicsThatFencedBrokerDoesNotKnow() throws Exception {
    assertThat(discoverPartitions(getLocation(newTopic))).hasSize(1);
    assertThat(discoverPartitions(getLocation(recreatedTopic))).hasSize(1);
    assertThat(extendedSource.discoverPartitions(positionsBeforeExtension)).hasSize(2);
  }

  /** The readers are at the end of the fenced broker's log, and get no error from it. */
  @Test
  @Order(Integer.MAX_VALUE) // The pause outlasts the session of broker 0.
  void storesNoOffsetAndReportsOutageWhileOnlyFencedBrokerAnswers() throws Exception {
    List<PartitionPosition> positions = discoverPartitions(getLocation(topic) + "?start=0:10");
    String location = "kafka://" + cluster.getAddress(1) + "/" + topic.name;
    Source<String> source = TestTopic.createSource(location, "direct");
    Source<String> table = TestTopic.createTable(getLocation(topic), "direct");
    List<PartitionPosition> tableStart = table.discoverPartitions(List.of());
    cluster.getCluster().getBroker(0).pause();
    try (ReaderDriver direct = new ReaderDriver(source, positions);
        ReaderDriver tableDriver = new ReaderDriver(table, tableStart);
        ReaderDriver consumer =
            new ReaderDriver(TestTopic.createSource(location, "consumer"), positions)) {
      assertThatThrownBy(() -> discoverPartitions(location + "?start=latest"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("Cannot confirm that the metadata");
      // A replica that is out of sync may have become an eligible leader.
      assertThatThrownBy(() -> discoverPartitions(getLocation(underReplicatedTopic)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("of the replicas [1, 0], [0] did not answer");
      assertThatThrownBy(() -> extendedSource.discoverPartitions(positionsBeforeExtension))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("Cannot confirm that the metadata");
      // A bounded table ignores added partitions.
      assertThat(boundedTable.discoverPartitions(tablePositions)).isEqualTo(tablePositions);
      assertThatThrownBy(() -> source.checkReachable(positions)).isInstanceOf(IOException.class);
      // A table's reader opens in the outage, and stays at its position.
      assertThat(tableDriver.pollRecords(0)).isEmpty();
      assertThat(tableDriver.reader.getPosition(0)).isEqualTo(tableStart.getFirst());
      for (ReaderDriver driver : List.of(direct, consumer, tableDriver)) {
        ReaderDriver.waitUntil(
            "the outage is reported",
            () -> driver.reader.findOutage().orElse("").contains("Cannot confirm"));
      }
      cluster.getCluster().getBroker(0).resume();
      assertThat(tableDriver.readToOffset(0, 20)).isEqualTo(RECORDS);
    } finally {
      cluster.getCluster().getBroker(0).resume();
    }
  }

  private static List<PartitionPosition> discoverPartitions(String location) throws IOException {
    return TestTopic.createSource(location, "direct").discoverPartitions(List.of());
  }

  private static String getLocation(TestTopic testTopic) {
    return "kafka://" + cluster.getBootstrapServers() + "/" + testTopic.name;
  }
}
