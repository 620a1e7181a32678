package dev.weir.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.examples.RatingJob;
import dev.weir.runtime.control.JobStatus;
import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.Stream;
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

/** The rating example on compacted topics, with a model that knows only what was written. */
final class RatingRun implements AutoCloseable {
  static final String JOB_NAME = "rating";
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int METER_COUNT = 200;
  private static final int TARIFF_COUNT = 4;
  private static final int PARTITION_COUNT = 2;

  /**
   * {@code value} is a tariff's price in thousandths, a contract's tariff or a reading's energy.
   */
  private record Entry(String source, int key, Integer value, Future<RecordMetadata> metadata) {
    boolean isCoveredBy(JsonNode offsets) throws Exception {
      String prefix = source.equals("readings") ? "" : source + "/";
      return metadata.get().offset() < offsets.path(prefix + metadata.get().partition()).asLong();
    }
  }

  private final FaultTestCluster fixture;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final Path outputDirectory;
  private final Random random = new Random(19);
  private final List<Entry> entries = new ArrayList<>();
  private long backlogChangeCount;

  RatingRun(FaultTestCluster fixture) throws IOException {
    this.fixture = fixture;
    admin = fixture.connectAdmin();
    producer =
        new KafkaProducer<>(
            KafkaLocation.parseLocation(getLocation("readings"), null)
                .createConfig(FaultTestCluster.NEW_TOPIC_PRODUCER_CONFIG),
            new StringSerializer(),
            new StringSerializer());
    outputDirectory = fixture.getCluster().getDirectory().resolve("rating-output");
  }

  /** Writes rounds until compaction has removed the first records of both tables. */
  void writeCompactedTables() throws Exception {
    setConfig(ConfigResource.Type.BROKER, "", "log.cleaner.backoff.ms", "100");
    Map<String, String> compaction =
        Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "1");
    admin
        .createTopics(
            List.of(
                new NewTopic("readings", PARTITION_COUNT, (short) 1),
                new NewTopic("contracts", PARTITION_COUNT, (short) 1).configs(compaction),
                new NewTopic("tariffs", PARTITION_COUNT, (short) 1).configs(compaction)))
        .all()
        .get();
    FaultTestCluster.waitUntil(
        () -> {
          writeRound();
          return Math.min(findFirstOffset("contracts"), findFirstOffset("tariffs"));
        },
        offset -> offset > 0);
    // The model needs every later change, since the job may stop at any offset.
    for (String topic : List.of("contracts", "tariffs"))
      setConfig(ConfigResource.Type.TOPIC, topic, "min.compaction.lag.ms", "3600000");
  }

  void submitJob() throws Exception {
    backlogChangeCount =
        entries.stream().filter(entry -> !entry.source().equals("readings")).count();
    Path jar = Path.of(RatingJob.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    fixture.runClientCommand(
        "submit",
        JOB_NAME,
        "--jar=" + jar,
        "--input=" + getLocation("readings"),
        "--contracts=" + getLocation("contracts"),
        "--tariffs=" + getLocation("tariffs"),
        "--output=" + outputDirectory,
        "--parallelism=2",
        "--checkpoint-interval=300ms");
  }

  /** Writes rounds until an epoch after {@code epoch} has published some, and returns it. */
  long writeUntilEpochAfter(long epoch) throws Exception {
    JobStatus first =
        FaultTestCluster.waitUntil(this::writeRoundAndGetStatus, job -> job.epoch() > epoch);
    return FaultTestCluster.waitUntil(
            this::writeRoundAndGetStatus,
            job -> job.publishedCheckpoint() > first.latestCheckpoint() + 6)
        .epoch();
  }

  private JobStatus writeRoundAndGetStatus() {
    writeRound();
    JobStatus status = fixture.getClient().getJob(JOB_NAME);
    assertThat(status.state().isActive()).as("%s", status).isTrue();
    return status;
  }

  /** Changes one tariff and some contracts, and writes one reading for each meter. */
  private void writeRound() {
    writeEntry("tariffs", random.nextInt(TARIFF_COUNT), drawValue(1000));
    for (int meter = 0; meter < METER_COUNT; meter++) {
      if (random.nextInt(4) == 0) writeEntry("contracts", meter, drawValue(TARIFF_COUNT));
      writeEntry("readings", meter, random.nextInt(1, 100));
    }
    producer.flush();
  }

  private Integer drawValue(int bound) {
    return random.nextInt(8) == 0 ? null : random.nextInt(bound);
  }

  private void writeEntry(String source, int key, Integer value) {
    String template =
        switch (source) {
          case "tariffs" ->
              """
              {"zone":"UTC","peak_start":17,"peak_end":21,"peak_price":%2$de-3,"off_peak_price":0.001}""";
          case "contracts" -> "{\"tariff\":\"%2$d\"}";
          default -> "{\"meter_id\":%d,\"time\":\"2027-01-04T18:00:00Z\",\"energy_wh\":%d}";
        };
    String json = value == null ? null : template.formatted(key, value);
    entries.add(
        new Entry(source, key, value, producer.send(new ProducerRecord<>(source, "" + key, json))));
  }

  /** Stops the job at the end of its input, and reproduces each checkpoint's rows. */
  void stopAndVerify() throws Exception {
    for (Entry entry : entries) assertThat(entry.metadata().get().hasOffset()).isTrue();
    fixture.waitForJob(JOB_NAME, job -> job.consumedOffsetCount() == entries.size());
    fixture.getClient().stopJob(JOB_NAME);
    Map<Integer, Long> expectedCharges = new HashMap<>();
    Map<Integer, Long> charges = new HashMap<>();
    long appliedChangeCount = 0;
    List<Entry> unread = new ArrayList<>(entries);
    Map<String, Map<Integer, Integer>> tables =
        Map.of("contracts", new HashMap<>(), "tariffs", new HashMap<>());
    for (Path checkpoint : listFiles(outputDirectory, "checkpoint-")) {
      JsonNode offsets = JSON.readTree(checkpoint.resolve("commit.json").toFile()).get("offsets");
      List<Entry> covered = new ArrayList<>();
      List<Entry> remaining = new ArrayList<>();
      for (Entry entry : unread) (entry.isCoveredBy(offsets) ? covered : remaining).add(entry);
      unread = remaining;
      int expectedUnratedCount = 0;
      for (Entry reading : covered) {
        if (!reading.source().equals("readings")) continue;
        assertThat(appliedChangeCount).isGreaterThanOrEqualTo(backlogChangeCount);
        Integer price = tables.get("tariffs").get(tables.get("contracts").get(reading.key()));
        if (price == null) expectedUnratedCount++;
        else expectedCharges.merge(reading.key(), (long) price * reading.value(), Long::sum);
      }
      for (Entry change : covered) {
        if (!tables.containsKey(change.source())) continue;
        tables.get(change.source()).put(change.key(), change.value());
        appliedChangeCount++;
      }
      for (JsonNode row : readRows(checkpoint.resolve("totals")))
        charges.put(
            row.get("meter_id").asInt(),
            row.get("charge").decimalValue().movePointRight(6).longValueExact());
      assertThat(charges).as("%s", checkpoint).isEqualTo(expectedCharges);
      assertThat(readRows(checkpoint.resolve("unrated"))).hasSize(expectedUnratedCount);
    }
    assertThat(unread).isEmpty();
    assertThat(charges).hasSizeGreaterThan(METER_COUNT / 2);
  }

  private static List<JsonNode> readRows(Path streamDirectory) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (Path part : listFiles(streamDirectory, "part-")) {
      for (String line : Files.readAllLines(part)) rows.add(JSON.readTree(line));
    }
    return rows;
  }

  private static List<Path> listFiles(Path directory, String prefix) throws IOException {
    if (!Files.exists(directory)) return List.of();
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  /** Returns the highest offset of a first record among the partitions of {@code topic}. */
  private long findFirstOffset(String topic) throws Exception {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++)
      request.put(new TopicPartition(topic, partition), OffsetSpec.forTimestamp(0));
    return admin.listOffsets(request).all().get().values().stream()
        .mapToLong(result -> result.offset())
        .max()
        .orElseThrow();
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
