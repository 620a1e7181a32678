package dev.weir.systemtests.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.chaos.cluster.ChaosCluster.CommandResult;
import dev.weir.cli.chaos.cluster.ChaosCluster.Role;
import dev.weir.systemtests.format.WritableRegistry;
import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongSerializer;

/**
 * Runs {@link BalanceJob} into two topics in which a stock producer has written each key before.
 * {@code balances} has long keys and Avro values, and {@code history} text keys and Protobuf
 * values.
 */
final class BalanceRun implements AutoCloseable {
  private static final int ACCOUNT_COUNT = 200;
  private static final int PAYMENTS_PER_LOAD = 1000;
  private static final int PARTITION_COUNT = 3;

  private final FaultTestCluster fixture;
  private final String name;
  private final String writer;
  private final boolean hasTwoSinks;
  private final WritableRegistry registry = new WritableRegistry();
  private final KafkaProducer<byte[], byte[]> producer;
  private final Random random = new Random(40);
  private final Map<Long, List<Map<String, Object>>> expectedRows = new HashMap<>();
  private boolean hasAddedColumn;
  private long paymentCount;

  BalanceRun(FaultTestCluster fixture, String writer, boolean hasTwoSinks) throws IOException {
    this.fixture = fixture;
    this.writer = writer;
    this.hasTwoSinks = hasTwoSinks;
    name = "balance-" + writer;
    producer = createProducer(FaultTestCluster.NEW_TOPIC_PRODUCER_CONFIG);
  }

  void submitJob() throws Exception {
    try (Admin admin = fixture.connectAdmin()) {
      admin
          .createTopics(
              Stream.of("input", "balances", "history")
                  .map(
                      topic ->
                          new NewTopic(
                              getTopic(topic), Optional.of(PARTITION_COUNT), Optional.empty()))
                  .toList())
          .all()
          .get();
    }
    try (LongSerializer longs = new LongSerializer()) {
      for (long account = 0; account < ACCOUNT_COUNT; account++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    getTopic("balances"), longs.serialize("", account), new byte[0]));
        var _ =
            producer.send(
                new ProducerRecord<>(
                    getTopic("history"), Long.toString(account).getBytes(UTF_8), new byte[0]));
      }
    }
    generatePayments();
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "submit",
                "balance",
                "--jar=" + fixture.writeJobJar(BalanceJob.class),
                "--name=" + name,
                "--input=" + getLocation("input"),
                "--input-format=json",
                "--checkpoint-interval=300ms",
                "--parallelism=4",
                "--kafka-writer=" + writer,
                formatOutputFlag("long")));
    if (hasTwoSinks)
      arguments.add("--output=history=" + getLocation("second") + "?" + formatHistoryOptions());
    fixture.runClientCommand(arguments.toArray(String[]::new));
    waitUntilPublished();
  }

  /** An open transaction of another producer holds the publication. The registry stays down. */
  void killBetweenSaveAndPublication() throws Exception {
    registry.setAvailable(false);
    try (KafkaProducer<byte[], byte[]> other =
        createProducer(Map.of("transactional.id", name, "transaction.timeout.ms", 600_000))) {
      other.initTransactions();
      other.beginTransaction();
      other.send(new ProducerRecord<>(getTopic("balances"), 0, new byte[1], new byte[1])).get();
      long publishedCount = paymentCount;
      generatePayments();
      var _ =
          fixture.waitForJob(
              name,
              job ->
                  job.consumedOffsetCount() > publishedCount
                      || job.publishedCheckpoint() + 1 < job.latestCheckpoint());
      fixture.killNodes(Role.WORKER);
      other.abortTransaction();
    }
    fixture.startProcesses();
    generatePayments();
    waitUntilPublished();
    registry.setAvailable(true);
  }

  void assertChangesRefused() throws IOException {
    assertUpgradeRefused(formatOutputFlag("text"), "The key-format of the stream balances");
    assertUpgradeRefused("--added-column=required", "READER_FIELD_MISSING_DEFAULT_VALUE");
    assertThat(registry.listSchemas(getTopic("history") + "-value")).hasSize(1);
  }

  void addNullableColumn() throws Exception {
    fixture.runClientCommand("upgrade", name, "--added-column=nullable");
    hasAddedColumn = true;
    assertThat(registry.listSchemas(getTopic("history") + "-value"))
        .hasSize(2)
        .last()
        .asString()
        .contains("added = 4;", "cents = 2;");
    generatePayments();
    waitUntilPublished();
    fixture.getClient().stopJob(name);
  }

  void verifyOutput() throws Exception {
    assertThat(readRows("history", key -> Long.valueOf(new String(key, UTF_8))))
        .isEqualTo(expectedRows);
    Map<Long, List<Map<String, Object>>> balances =
        readRows("balances", key -> ByteBuffer.wrap(key).getLong());
    assertThat(balances.keySet()).isEqualTo(expectedRows.keySet());
    expectedRows.forEach(
        (account, rows) -> {
          List<Map<String, Object>> expected =
              rows.stream()
                  .map(row -> (long) row.get("cents") % 5 == 0 ? Map.<String, Object>of() : row)
                  .toList();
          assertThat(expected)
              .containsSubsequence(balances.get(account))
              .endsWith(balances.get(account).getLast());
        });
  }

  @Override
  public void close() {
    producer.close();
    registry.close();
  }

  /**
   * Asserts that each row is in the partition of the stock producer's record. A tombstone is empty.
   */
  private Map<Long, List<Map<String, Object>>> readRows(
      String topic, Function<byte[], Long> keyParser) throws Exception {
    Map<Long, List<Map<String, Object>>> rowsByKey = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      var _ =
          KafkaLocation.parseLocation(getLocation(topic), null)
              .scanPartition(partition, records::add);
      Map<Long, List<Map<String, Object>>> partitionRows = new HashMap<>();
      for (ConsumerRecord<byte[], byte[]> record : records) {
        Long key = keyParser.apply(record.key());
        if (record.value() != null && record.value().length == 0) {
          partitionRows.put(key, new ArrayList<>());
        } else {
          assertThat(partitionRows).containsKey(key);
          partitionRows
              .get(key)
              .add(record.value() == null ? Map.of() : registry.decodeValue(record.value()));
        }
      }
      rowsByKey.putAll(partitionRows);
    }
    return rowsByKey;
  }

  private void generatePayments() {
    for (int index = 0; index < PAYMENTS_PER_LOAD; index++) {
      long account = paymentCount++ % ACCOUNT_COUNT;
      long cents = random.nextInt(1, 100);
      byte[] json = "{\"account\":%d,\"cents\":%d}".formatted(account, cents).getBytes(UTF_8);
      var _ =
          producer.send(
              new ProducerRecord<>(
                  getTopic("input"), (int) (account % PARTITION_COUNT), null, json));
      List<Map<String, Object>> rows =
          expectedRows.computeIfAbsent(account, _ -> new ArrayList<>());
      long sum = cents + (rows.isEmpty() ? 0 : (long) rows.getLast().get("cents"));
      rows.add(new HashMap<>(Map.of("account", account, "cents", sum)));
      if (sum % 2 != 0) rows.getLast().put("parity", "odd");
      if (hasAddedColumn) rows.getLast().put("added", -1L);
    }
    producer.flush();
  }

  private void waitUntilPublished() throws Exception {
    var saved =
        fixture.waitForJob(
            name, job -> !job.state().isActive() || job.consumedOffsetCount() >= paymentCount);
    var published =
        fixture.waitForJob(
            name,
            job ->
                !job.state().isActive()
                    || (job.publishedCheckpoint() >= saved.latestCheckpoint()
                        && job.sinks().stream()
                            .allMatch(
                                sink -> sink.publishedCheckpoint() >= saved.latestCheckpoint())));
    assertThat(published.state().isActive()).as("%s", published).isTrue();
  }

  private void assertUpgradeRefused(String flag, String expectedCause) throws IOException {
    CommandResult result = fixture.getCluster().runClientCommand(List.of("upgrade", name, flag));
    assertThat(result.exitCode()).as(result.output()).isNotZero();
    assertThat(result.output()).contains(expectedCause);
  }

  private String formatOutputFlag(String keyFormat) throws IOException {
    return "--output=%s?balances.topic=%s&balances.format=confluent-avro&balances.key-format=%s&%s"
        .formatted(
            getLocation("first"),
            getTopic("balances"),
            keyFormat,
            hasTwoSinks ? "registry=" + registry.getUrl() : formatHistoryOptions());
  }

  private String formatHistoryOptions() {
    return "history.topic=%s&format=confluent-protobuf&registry=%s"
        .formatted(getTopic("history"), registry.getUrl());
  }

  private String getTopic(String suffix) {
    return name + "-" + suffix;
  }

  private String getLocation(String suffix) throws IOException {
    return fixture.getCluster().getServers().getKafkaLocation(getTopic(suffix));
  }

  private KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties)
      throws IOException {
    return new KafkaProducer<>(
        KafkaLocation.parseLocation(getLocation("input"), null).createConfig(properties),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }
}
