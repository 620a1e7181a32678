package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.examples.OrderViewJob;
import dev.weir.runtime.control.JobStatus;
import dev.weir.servers.PostgresServer;
import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;

/** The order view example from Kafka to PostgreSQL, with a model that knows what was written. */
final class OrderViewRun implements AutoCloseable {
  static final String JOB_NAME = "order-view";
  private static final String SCHEMA = "order_view";
  private static final String ORDERS = "orders";
  private static final String CUSTOMERS = "customers";
  private static final String LONG_COMPACTION_LAG = "3600000";
  private static final int ORDER_COUNT = 200;
  private static final int CUSTOMER_COUNT = 20;
  private static final int PARTITION_COUNT = 2;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** An order of which the only later record is a tombstone. */
  private static final int QUIET_ORDER = ORDER_COUNT;

  /** {@code parent} is an order's customer or a customer's region. */
  private record Row(int parent, long cents) {}

  /** {@code row} is null for a delete. */
  private record Change(String topic, int key, Row row, Future<RecordMetadata> metadata) {}

  private final FaultTestCluster fixture;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final Random random = new Random(23);
  private final List<Change> changes = new ArrayList<>();

  OrderViewRun(FaultTestCluster fixture) throws IOException {
    this.fixture = fixture;
    admin = fixture.connectAdmin();
    producer =
        new KafkaProducer<>(
            KafkaLocation.parseLocation(getLocation(ORDERS), null)
                .createConfig(FaultTestCluster.NEW_TOPIC_PRODUCER_CONFIG),
            new StringSerializer(),
            new StringSerializer());
  }

  void startJob() throws Exception {
    Map<String, String> compaction =
        Map.of(
            "cleanup.policy", "compact",
            "min.cleanable.dirty.ratio", "0",
            "delete.retention.ms", "0",
            "min.compaction.lag.ms", LONG_COMPACTION_LAG);
    admin
        .createTopics(
            List.of(
                new NewTopic(ORDERS, PARTITION_COUNT, (short) 1).configs(compaction),
                new NewTopic(CUSTOMERS, PARTITION_COUNT, (short) 1).configs(compaction)))
        .all()
        .get();
    setConfig(ConfigResource.Type.BROKER, "", "log.cleaner.backoff.ms", "100");
    writeOrder(QUIET_ORDER, new Row(0, 1_000_000));
    writeRound();
    Path jar =
        Path.of(OrderViewJob.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    fixture.runClientCommand(
        "submit",
        JOB_NAME,
        "--jar=" + jar,
        "--orders=" + getLocation(ORDERS),
        "--customers=" + getLocation(CUSTOMERS),
        "--output=" + fixture.getCluster().getServers().getPostgresLocation(SCHEMA),
        "--parallelism=2",
        "--checkpoint-interval=300ms");
  }

  /** Writes and verifies until an epoch after {@code epoch} has published some, and returns it. */
  long verifyUntilEpochAfter(long epoch) throws Exception {
    JobStatus first = FaultTestCluster.waitUntil(this::verifyRound, job -> job.epoch() > epoch);
    return FaultTestCluster.waitUntil(
            this::verifyRound, job -> job.publishedCheckpoint() > first.latestCheckpoint() + 4)
        .epoch();
  }

  private JobStatus verifyRound() throws Exception {
    writeRound();
    JobStatus status = getActiveStatus();
    if (status.publishedCheckpoint() > 0) assertThat(verifyTables()).isNotNegative();
    return status;
  }

  private JobStatus getActiveStatus() {
    JobStatus status = fixture.getClient().getJob(JOB_NAME);
    assertThat(status.state().isActive()).as("%s", status).isTrue();
    return status;
  }

  /** Returns once the topic has no record of an order that the job has published. */
  void deleteOrderAndCompactTombstone() throws Exception {
    writeOrder(QUIET_ORDER, null);
    RecordMetadata tombstone = changes.getLast().metadata().get();
    TopicPartition partition = new TopicPartition(ORDERS, tombstone.partition());
    setConfig(ConfigResource.Type.TOPIC, ORDERS, "segment.ms", "1");
    setConfig(ConfigResource.Type.TOPIC, ORDERS, "min.compaction.lag.ms", "0");
    FaultTestCluster.waitUntil(
        () -> {
          for (int order = 0; order < ORDER_COUNT; order++) writeOrder(order, drawOrder());
          producer.flush();
          return admin
              .listOffsets(Map.of(partition, OffsetSpec.forTimestamp(0)))
              .partitionResult(partition)
              .get()
              .offset();
        },
        firstOffset -> firstOffset > tombstone.offset());
    setConfig(ConfigResource.Type.TOPIC, ORDERS, "min.compaction.lag.ms", LONG_COMPACTION_LAG);
  }

  void verifyEndOfInput() throws Exception {
    FaultTestCluster.waitUntil(
        () -> {
          getActiveStatus();
          return verifyTables();
        },
        changeCount -> changeCount == changes.size());
  }

  /** Returns the number of changes that the tables reflect, or -1 if they are not complete. */
  private int verifyTables() throws Exception {
    PostgresServer server = fixture.getCluster().getServers().getPostgres();
    try (Connection connection =
            DriverManager.getConnection(
                server.getJdbcUrl(), server.getUser(), server.getPassword());
        Statement statement = connection.createStatement()) {
      connection.setSchema(SCHEMA);
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      List<String> commits =
          readRows(statement, "commit_record FROM weir_commits ORDER BY checkpoint DESC LIMIT 1");
      if (commits.isEmpty()) return 0;
      JsonNode commit = JSON.readTree(commits.getFirst());
      if (!commit.get("complete").asBoolean()) return -1;
      Map<Integer, Row> orders = new HashMap<>();
      Map<Integer, Row> customers = new HashMap<>();
      int changeCount = 0;
      for (Change change : changes) {
        RecordMetadata metadata = change.metadata().get();
        boolean isOrder = change.topic().equals(ORDERS);
        String partitionName = (isOrder ? "" : CUSTOMERS + "/") + metadata.partition();
        if (metadata.offset() >= commit.get("offsets").get(partitionName).asLong()) continue;
        (isOrder ? orders : customers).compute(change.key(), (_, _) -> change.row());
        changeCount++;
      }
      compareTables(statement, orders, customers);
      return changeCount;
    }
  }

  private static void compareTables(
      Statement statement, Map<Integer, Row> orders, Map<Integer, Row> customers)
      throws SQLException {
    List<String> views = new ArrayList<>();
    Map<Integer, LongSummaryStatistics> totalsByRegion = new HashMap<>();
    orders.forEach(
        (id, order) -> {
          Row customer = customers.get(order.parent());
          views.add(
              customer == null
                  ? "%d %d".formatted(id, order.cents())
                  : "%d %d c%d r%d"
                      .formatted(id, order.cents(), order.parent(), customer.parent()));
          if (customer != null)
            totalsByRegion
                .computeIfAbsent(customer.parent(), _ -> new LongSummaryStatistics())
                .accept(order.cents());
        });
    List<String> totals = new ArrayList<>();
    totalsByRegion.forEach(
        (region, all) ->
            totals.add(
                "r%d %d %d %d".formatted(region, all.getCount(), all.getSum(), all.getMax())));
    assertThat(
            readRows(
                statement, "concat_ws(' ', order_id, cents, customer, region) FROM order_views"))
        .containsExactlyInAnyOrderElementsOf(views);
    assertThat(
            readRows(
                statement,
                "concat_ws(' ', region, order_count, cents, max_cents) FROM region_totals"))
        .containsExactlyInAnyOrderElementsOf(totals);
  }

  private static List<String> readRows(Statement statement, String selection) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (ResultSet result = statement.executeQuery("SELECT " + selection)) {
      while (result.next()) rows.add(result.getString(1));
    }
    return rows;
  }

  private void writeRound() {
    for (int count = 0; count < 50; count++)
      writeOrder(random.nextInt(ORDER_COUNT), random.nextInt(5) == 0 ? null : drawOrder());
    for (int count = 0; count < 3; count++) {
      int id = random.nextInt(CUSTOMER_COUNT);
      Row row = random.nextInt(5) == 0 ? null : new Row(random.nextInt(4), 0);
      String json =
          row == null ? null : "{\"name\":\"c%d\",\"region\":\"r%d\"}".formatted(id, row.parent());
      sendChange(CUSTOMERS, id, row, Integer.toString(id), json);
    }
    producer.flush();
  }

  private Row drawOrder() {
    return new Row(random.nextInt(CUSTOMER_COUNT), random.nextInt(10_000));
  }

  /** Orders with an even id have the schema envelope. A tombstone follows each delete. */
  private void writeOrder(int id, Row row) {
    String envelope = id % 2 == 0 ? "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}" : "%s";
    String key = envelope.formatted("{\"id\":%d}".formatted(id));
    String event =
        row == null
            ? "{\"before\":{\"id\":%d},\"after\":null,\"op\":\"d\"}".formatted(id)
            : "{\"before\":null,\"after\":{\"id\":%d,\"customer_id\":%d,\"cents\":%d},\"op\":\"u\"}"
                .formatted(id, row.parent(), row.cents());
    sendChange(ORDERS, id, row, key, envelope.formatted(event));
    if (row == null) sendChange(ORDERS, id, null, key, null);
  }

  private void sendChange(String topic, int id, Row row, String key, String value) {
    changes.add(new Change(topic, id, row, producer.send(new ProducerRecord<>(topic, key, value))));
  }

  private void setConfig(ConfigResource.Type type, String resource, String name, String value)
      throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(Map.of(new ConfigResource(type, resource), List.of(change)))
        .all()
        .get();
  }

  private String getLocation(String topic) {
    return fixture.getCluster().getServers().getKafkaLocation(topic);
  }

  @Override
  public void close() {
    producer.close();
    admin.close();
  }
}
