package dev.weir.connectors.kafka.source;

import static dev.weir.connectors.kafka.source.TestTopic.generateValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.TableChange;
import dev.weir.api.source.InputFormat;
import dev.weir.api.source.InvalidRecordException;
import dev.weir.api.source.Message;
import dev.weir.api.source.OffsetListener;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.ProtobufSchema;
import dev.weir.api.source.ReadStatus;
import dev.weir.api.source.RecordConsumer;
import dev.weir.api.source.Source;
import dev.weir.connectors.CheckedExceptions;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.connectors.registry.MockRegistry;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages, tables, start positions, registry formats and consumer groups, on one broker. */
final class KafkaInputOptionsTest {
  static final List<String> READER_NAMES = TestTopic.READER_NAMES;

  /** Gives {@code KEY:VALUE}, or {@code KEY:} for a tombstone. */
  private static final InputFormat<String> CHANGE_FORMAT =
      new TextFormat()
          .mapMessages(
              message ->
                  message.getKeyText() + ":" + (message.hasValue() ? message.getValue() : ""));

  private static final String TEXT_SCHEMA =
      """
      {"type": "record", "name": "Row", "fields": [{"name": "text", "type": "string"}]}""";

  private static KafkaCluster cluster;
  private static Admin admin;

  private final TestTopic topic = new TestTopic(cluster.getBootstrapServers(), admin);

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory)
            .addProperties(Map.of("log.cleaner.backoff.ms", "100"))
            .start();
    admin = TestTopic.createAdmin(cluster.getBootstrapServers());
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"direct, CreateTime", "consumer, CreateTime", "direct, LogAppendTime"})
  void readsTimestampsThatKafkaReports(String readerName, String timestampType) throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, 1, (short) 1)
            .configs(Map.of("message.timestamp.type", timestampType, "retention.ms", "-1")));
    List<String> expected = new ArrayList<>();
    try (var producer = topic.createProducer(Map.of("compression.type", "lz4", "linger.ms", 200))) {
      for (var result :
          Stream.of(1_700_000_000_000L, 5L, 1_700_000_000_001L)
              .map(time -> producer.send(new ProducerRecord<>(topic.name, 0, time, "k", "v")))
              .toList()) expected.add(result.get().offset() + "=" + result.get().timestamp());
    }
    InputFormat<String> format =
        CHANGE_FORMAT.mapMessages(message -> Long.toString(message.getTimestamp()));
    try (ReaderDriver driver = new ReaderDriver(createStream("", format, readerName))) {
      assertThat(driver.readToOffset(0, 3)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void readsKeysHeadersAndTombstones(String readerName) throws Exception {
    topic.createTopic(1);
    String longKey = "k".repeat(400_000);
    try (var producer = topic.createProducer(Map.of("compression.type", "lz4"))) {
      ProducerRecord<String, String> first = new ProducerRecord<>(topic.name, "a", "1");
      first.headers().add("unit", "Wh".getBytes(UTF_8)).add("empty", null);
      first.headers().add("unit", "kWh".getBytes(UTF_8));
      producer.send(first).get();
      sendRecords(producer, "b", null, null, "2", "c", "bad", longKey, "3", longKey, null);
    }
    InputFormat<String> format =
        CHANGE_FORMAT.mapMessages(
            message ->
                message.getValue().replace(longKey, "long")
                    + message.getHeaders().stream().map(header -> header.getName()).toList()
                    + message.findHeaderText("unit").orElse("")
                    + message.findHeaderText("empty").orElse(""));
    try (ReaderDriver driver = new ReaderDriver(createStream("", format, readerName))) {
      driver.readRecords(0, 2); // The consumer refuses the third record once.
      assertThat(driver.readToOffset(0, 6))
          .containsExactly(
              "0=a:1[unit, empty, unit]kWh",
              "1=b:[]",
              "2!the record key is null",
              "3!the text is bad",
              "4=long:3[]",
              "5=long:[]");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void loadsCompactedTableAndContinuesWithItsUpdates(String readerName) throws Exception {
    createCompactedTopic(Duration.ofDays(1));
    Map<String, String> expectedRows = new HashMap<>();
    Random random = new Random(19);
    try (var producer = topic.createProducer(Map.of("batch.size", 200, "linger.ms", 50))) {
      sendRecords(producer, "key-0", "replaced");
      for (int index = 0; index < 300; index++) {
        String key = "key-" + (index == 0 ? 0 : random.nextInt(60));
        String value = random.nextInt(4) == 0 ? null : "value-" + index;
        var _ = producer.send(new ProducerRecord<>(topic.name, key, value));
        expectedRows.compute(key, (_, _) -> value);
      }
      compactPast(producer, 0);
    }
    Source<String> source = createTable(readerName, true);
    List<String> changes;
    PartitionPosition position;
    try (ReaderDriver driver = new ReaderDriver(source)) {
      changes = new ArrayList<>(driver.readRecords(0, 10));
      position = driver.reader.getPosition(0);
    }
    try (ReaderDriver driver =
        new ReaderDriver(source, source.discoverPartitions(List.of(position)))) {
      changes.addAll(driver.readToEnd(0));
      assertThat(driver.reader.getPosition(0).isFinished()).isTrue();
      assertThat(driver.reader.getPosition(0).offset())
          .isEqualTo(findOffset(OffsetSpec.latest()))
          .isGreaterThan(changes.size());
    }
    Map<String, String> rows = new HashMap<>();
    for (String change : changes) {
      String[] fields = change.split("[=:]", -1);
      rows.compute(fields[1], (_, _) -> fields[2].isEmpty() ? null : fields[2]);
    }
    rows.remove("filler");
    assertThat(rows).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void rereadsTableThatHasMissedARemovedTombstone(String readerName) throws Exception {
    createCompactedTopic(Duration.ofDays(1));
    Source<String> source = createTable(readerName, false);
    List<PartitionPosition> positions;
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "a", "1");
      try (ReaderDriver driver = new ReaderDriver(source)) {
        assertThat(driver.readToOffset(0, 1)).containsExactly("0=a:1");
        positions = List.of(driver.reader.getPosition(0));
      }
      setTombstoneRetention(Duration.ofMillis(200));
      sendRecords(producer, "a", null, "b", "2");
      compactPast(producer, 1);
      setTombstoneRetention(Duration.ofDays(1));
    }
    long endOffset = findOffset(OffsetSpec.latest());
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      assertThat(driver.readToOffset(0, endOffset)).startsWith("2=b:2");
      assertThat(driver.getCollector(0).rereadRecords)
          .filteredOn(record -> !record.startsWith("filler"))
          .containsExactly("b:2");
      positions = List.of(driver.reader.getPosition(0));
    }
    assertThat(source.getRereadHistory(positions.getFirst()).countRereads()).isEqualTo(1);
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      driver.readToOffset(0, endOffset);
      assertThat(driver.reader.getPosition(0)).isEqualTo(positions.getFirst());
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void recordsOffsetBelowWhichRereadProvesNoDeletion(String readerName) throws Exception {
    createCompactedTopic(Duration.ofDays(1));
    setTopicConfig("cleanup.policy", "compact,delete");
    Source<String> source = createTable(readerName, false);
    List<PartitionPosition> positions;
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "a", "1");
      try (ReaderDriver driver = new ReaderDriver(source)) {
        driver.readToOffset(0, 1);
        positions = List.of(driver.reader.getPosition(0));
      }
      admin
          .deleteRecords(Map.of(new TopicPartition(topic.name, 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
      sendRecords(producer, "b", "1", "b", "2");
      compactPast(producer, 1);
    }
    try (ReaderDriver driver = new ReaderDriver(source, positions)) {
      driver.readToOffset(0, findOffset(OffsetSpec.latest()));
      assertThat(source.getRereadHistory(driver.reader.getPosition(0)).startOffsets())
          .containsExactly(1L);
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void rereadsNoTableForTransactionMarkers(String readerName) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
      producer.initTransactions();
      producer.beginTransaction();
      sendRecords(producer, "a", "1");
      producer.abortTransaction();
      producer.beginTransaction();
      sendRecords(producer, "a", "2");
      producer.commitTransaction();
    }
    Source<String> source = createTable(readerName, false);
    try (ReaderDriver driver = new ReaderDriver(source)) {
      assertThat(driver.readToOffset(0, 4)).containsExactly("2=a:2");
      assertThat(source.getRereadHistory(driver.reader.getPosition(0)).countRereads()).isZero();
    }
  }

  private void setTombstoneRetention(Duration retention) throws Exception {
    setTopicConfig("delete.retention.ms", "" + retention.toMillis());
  }

  private void setTopicConfig(String name, String value) throws Exception {
    ConfigEntry entry = new ConfigEntry(name, value);
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic.name),
                List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  @Test
  void rejectsFramedValuesOfAnotherMessageType() throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      for (String value : List.of("\7\0\n\1a", "\7\2\2\n\1b", "\11\0\n\1c"))
        sendRecords(producer, "k", "\0\0\0\0" + value);
    }
    InputFormat<String> format =
        new TextFormat()
            .withProtobufSchema(
                new ProtobufSchema().withField(ProtobufSchema.Type.STRING, "text", 1));
    String query = "?format=confluent-protobuf&schema-ids=7&invalid-schema-ids=9";
    try (ReaderDriver driver = new ReaderDriver(createStream(query, format, "direct"))) {
      assertThat(driver.readToOffset(0, 3))
          .satisfiesExactly(
              record -> assertThat(record).isEqualTo("0=a"),
              record -> assertThat(record).startsWith("1!").contains("[1], expected [0]"),
              record -> assertThat(record).startsWith("2!schema id 9"));
    }
    try (ReaderDriver driver =
        new ReaderDriver(createStream(query + "&message-index=1", format, "direct"))) {
      assertThat(driver.readToOffset(0, 3))
          .satisfiesExactly(
              record -> assertThat(record).startsWith("0!").contains("[0], expected [1]"),
              record -> assertThat(record).isEqualTo("1=b"),
              record -> assertThat(record).startsWith("2!"));
    }
  }

  /** Both types are the first message of their schemas, and have a string as field 1. */
  @Test
  void haltsAtSchemaIdThatIsNotKnownToBeTheJobsType() throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "\0\0\0\0\3\0\n\1k", "\0\0\0\0\7\0\n\1a");
      sendRecords(producer, "\0\0\0\0\3\0\n\1k", "\0\0\0\0\10\0\n\1b");
    }
    InputFormat<String> format =
        new TextFormat()
            .withProtobufSchema(
                new ProtobufSchema().withField(ProtobufSchema.Type.STRING, "text", 1));
    InputFormat<String> keyedFormat =
        format.mapMessages(catchAll(message -> message.decodeKey(format) + message.getValue()));
    String query = "?format=confluent-protobuf";
    assertHaltsAt(query, format, 0, "schema id 7, which is not in the option schema-ids");
    assertHaltsAt(query + "&schema-ids=7", format, 1, "schema id 8");
    assertHaltsAt(query + "&schema-ids=3,7,8", keyedFormat, 0, "the option key-schema-ids");
    assertHaltsAt("?format=confluent-json", format, 0, "schema id 7");
    assertHaltsAt("?format=confluent-json&schema-ids=7", format, 1, "schema id 8");
    try (ReaderDriver driver =
        new ReaderDriver(
            createStream(query + "&schema-ids=7,8&key-schema-ids=3", keyedFormat, "direct"))) {
      assertThat(driver.readToOffset(0, 2)).containsExactly("0=ka", "1=kb");
    }
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void failsAtTheOffsetOfANullFromTheMapper(String readerName) throws Exception {
    topic.createTopic(3);
    List<List<String>> valuesByPartition =
        List.of(
            List.of("null"),
            List.of("a", "b", "null"),
            Stream.concat(Collections.nCopies(70, "bad").stream(), Stream.of("null")).toList());
    try (var producer = topic.createProducer(Map.of("linger.ms", 60_000))) {
      for (int partition = 0; partition < 3; partition++)
        topic.appendValues(producer, partition, valuesByPartition.get(partition));
    }
    InputFormat<String> format =
        new TextFormat()
            .mapMessages(message -> message.getValue().equals("null") ? null : message.getValue());
    for (int index = 0; index < 3; index++) {
      int partition = index;
      int nullOffset = valuesByPartition.get(partition).size() - 1;
      try (ReaderDriver driver = new ReaderDriver(createStream("", format, readerName))) {
        assertThatThrownBy(() -> driver.readToOffset(partition, nullOffset + 1))
            .hasMessageContaining("returned null");
        assertThat(driver.getCollector(partition).records).hasSize(nullOffset);
        assertThat(driver.getCollector(partition).failedOffset).isEqualTo(nullOffset);
      }
    }
  }

  @Test
  void failsAtTheOffsetOfAnErrorFromTheMapper() throws Exception {
    topic.createTopic(1).appendValues(0, List.of("a", "b", "error"));
    InputFormat<String> format =
        new TextFormat()
            .mapMessages(
                message -> {
                  if (message.getValue().equals("error")) throw new AssertionError("from mapper");
                  return message.getValue();
                });
    try (ReaderDriver driver = new ReaderDriver(createStream("", format, "direct"))) {
      assertThatThrownBy(() -> driver.readToOffset(0, 3)).hasMessageContaining("from mapper");
      assertThat(driver.getCollector(0).records).hasSize(2);
      assertThat(driver.getCollector(0).failedOffset).isEqualTo(2);
    }
  }

  @Test
  void failsAtTheOffsetOfACheckedExceptionFromTheMapper() throws Exception {
    topic.createTopic(1).appendValues(0, List.of("a", "b", "error"));
    for (Throwable exception : CheckedExceptions.createExceptions()) {
      InputFormat<String> format =
          new TextFormat()
              .mapMessages(
                  message -> {
                    if (message.getValue().equals("error"))
                      CheckedExceptions.throwUndeclared(exception);
                    return message.getValue();
                  });
      try (ReaderDriver driver = new ReaderDriver(createStream("", format, "direct"))) {
        assertThatThrownBy(() -> driver.readToOffset(0, 3))
            .isInstanceOf(RuntimeException.class)
            .cause()
            .isSameAs(exception);
        assertThat(driver.getCollector(0).records).hasSize(2);
        assertThat(driver.getCollector(0).failedOffset).isEqualTo(2);
      }
    }
  }

  @Test
  void waitsForTheSchemaWhateverTheMapperCatches(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "\0\0\0\0\3\2k", "\0\0\0\0\7\4ab");
    }
    Message.Mapper<String, String> mapper =
        message -> message.getValue() + message.decodeKey(new TextFormat());
    Message.Mapper<String, String> rejectingMapper =
        message -> {
          try {
            return mapper.mapMessage(message);
          } catch (RuntimeException exception) {
            throw new InvalidRecordException("wrapped " + exception);
          }
        };
    Message.Mapper<String, String> assertingMapper =
        message -> {
          try {
            return mapper.mapMessage(message);
          } catch (RuntimeException exception) {
            throw new AssertionError(exception);
          }
        };
    try (MockRegistry registry = new MockRegistry("a:b")) {
      registry.addDocument("/schemas/ids/7", Map.of("schema", TEXT_SCHEMA));
      registry.addDocument("/schemas/ids/3", Map.of("schema", "\"string\""));
      for (var each : List.of(catchAll(mapper), rejectingMapper, assertingMapper)) {
        Source<String> source =
            createAvroStream(registry, "a:b", new TextFormat().mapMessages(each), directory);
        try (ReaderDriver driver = new ReaderDriver(source)) {
          assertThat(driver.readToOffset(0, 1)).containsExactly("0=abk");
        }
      }
    }
  }

  record HaltingValue(long id) {
    HaltingValue {
      if (id == 1) throw new JobHaltedException("ambiguous value");
    }
  }

  @Test
  void haltsInTheDecoderWhateverTheMapperCatches() throws Exception {
    topic.createTopic(1).appendValues(0, List.of("{\"id\":1}"));
    InputFormat<String> format =
        InputFormat.forRecord(HaltingValue.class)
            .mapMessages(
                message -> {
                  try {
                    return message.getValue().toString();
                  } catch (RuntimeException _) {
                    return "caught";
                  }
                });
    try (ReaderDriver driver = new ReaderDriver(createStream("", format, "direct"))) {
      assertThatThrownBy(() -> driver.readToOffset(0, 1)).hasMessageContaining("ambiguous value");
    }
  }

  @Test
  void isReachableOnlyIfTheRegistryAnswers(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    Source<String> source;
    List<PartitionPosition> positions;
    try (MockRegistry registry = new MockRegistry("a:b")) {
      source = createAvroStream(registry, "a:b", new TextFormat(), directory);
      positions = source.discoverPartitions(List.of());
      source.checkReachable(positions); // The registry has no schema.
      Source<String> refused = createAvroStream(registry, "a:old", new TextFormat(), directory);
      assertThatThrownBy(() -> refused.checkReachable(positions))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("HTTP status 401");
    }
    assertThatThrownBy(() -> source.checkReachable(positions))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Schema Registry");
  }

  @Test
  void resolvesTheStartOnceAndStartsAddedPartitionsAtZero() throws Exception {
    topic.createTopic(1).appendValues(0, generateValues("old", 5));
    Source<String> source = createStream("?start=latest", new TextFormat(), "direct");
    List<PartitionPosition> saved = source.discoverPartitions(List.of());
    List<String> expectedRecords = topic.appendValues(0, generateValues("new", 3));
    admin.createPartitions(Map.of(topic.name, NewPartitions.increaseTo(2))).all().get();
    topic.waitForDescription(description -> description.partitions().size() == 2);
    List<String> addedRecords = topic.appendValues(1, generateValues("added", 2));

    try (ReaderDriver driver = new ReaderDriver(source, source.discoverPartitions(saved))) {
      assertThat(driver.readToOffset(0, 8)).isEqualTo(expectedRecords);
      assertThat(driver.readToOffset(1, 2)).isEqualTo(addedRecords);
    }
  }

  /** Each marker has the broker's time, which is after the start time. */
  @Test
  void startsAtTheFirstCommittedRecordOfATime() throws Exception {
    topic.createTopic(2);
    long startMillis = System.currentTimeMillis() - 60_000;
    try (var producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
      producer.initTransactions();
      for (long delayMillis : List.of(-2L, 5L, -1L, 0L, 1L)) {
        producer.beginTransaction();
        for (long timestamp : List.of(startMillis - 9, startMillis + delayMillis))
          producer.send(new ProducerRecord<>(topic.name, 0, timestamp, "k", "v")).get();
        producer.send(new ProducerRecord<>(topic.name, 1, startMillis - 9, "k", "v")).get();
        if (delayMillis == 5) producer.abortTransaction();
        else producer.commitTransaction();
      }
    }
    ReaderDriver.waitUntil(
        "the last markers are written",
        () -> catchThrowable(() -> resolveStart("0:15,1:10")) == null);
    Instant start = Instant.ofEpochMilli(startMillis);
    assertThat(resolveStart(start.toString())).containsExactly(10L, 10L);
    assertThat(resolveStart(start.plusNanos(1).toString())).containsExactly(13L, 10L);
  }

  @Test
  void startsAtOffsetsAndTimes() throws Exception {
    topic.createTopic(2);
    long firstMillis = System.currentTimeMillis() - 60_000;
    try (var producer = topic.createProducer(Map.of())) {
      for (int index = 0; index < 6; index++) {
        int partition = index < 2 ? 1 : 0;
        producer
            .send(new ProducerRecord<>(topic.name, partition, firstMillis + index, "k", "v"))
            .get();
      }
    }
    assertThat(resolveStart("earliest")).containsExactly(0L, 0L);
    assertThat(resolveStart("0:3")).containsExactly(3L, 0L);
    assertThat(resolveStart("1:2,0:1")).containsExactly(1L, 2L);
    assertThat(resolveStart(Instant.ofEpochMilli(firstMillis + 3).toString()))
        .containsExactly(1L, 2L);
    assertThat(resolveStart("2020-01-01T01:00:00+01:00")).containsExactly(0L, 0L);
    Map.of(
            "0:5", "expected 0 to 4",
            "0:-1", "expected 0 to 4",
            "2:0", "the topic has 2 partitions",
            "2999-01-01T00:00:00Z", "between 1970 and the present")
        .forEach(
            (start, expectedText) ->
                assertThatThrownBy(() -> resolveStart(start))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContaining(expectedText));
  }

  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void waitsForTheRegistryAndRejectsNoRecord(String readerName, @TempDir Path directory)
      throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "k", "plain", "\0\0\0\0\3\2k", "\0\0\0\0\7\4ab", "k", "\0\0\0\0\11x");
    }
    Path configFile = Files.writeString(directory.resolve("config"), "basic.auth.user.info=a:old");
    try (MockRegistry registry = new MockRegistry("a:hunter2")) {
      String location =
          topic.getLocation()
              + "?format=confluent-avro&schema-ids=7&invalid-schema-ids=9&registry="
              + registry.getUrl();
      Source<String> source =
          new KafkaConnectorFactory()
              .createSource(
                  location,
                  new TextFormat()
                      .mapMessages(
                          message -> message.getValue() + message.decodeKey(new TextFormat())),
                  new JobArguments(
                      Map.of("kafka-reader", readerName, "kafka-config", configFile.toString())));
      try (ReaderDriver driver = new ReaderDriver(source)) {
        driver.readRecords(0, 1);
        waitForOutage(driver, "schema id 7", "HTTP status 401");
        Files.writeString(configFile, "basic.auth.user.info=a:hunter2");
        waitForOutage(driver, "HTTP status 404", "invalid-schema-ids");
        registry.addDocument("/schemas/ids/7", Map.of("schema", TEXT_SCHEMA));
        registry.addDocument("/schemas/ids/3", Map.of("schema", "\"string\""));

        assertThat(driver.readToOffset(0, 3))
            .satisfiesExactly(
                record -> assertThat(record).startsWith("0!the data lacks the Schema Registry"),
                record -> assertThat(record).isEqualTo("1=abk"),
                record -> assertThat(record).startsWith("2!schema id 9"));
        assertThat(driver.reader.findOutage()).isEmpty();
      }
    }
  }

  @Test
  void reportsOnlyTheSchemaIdThatBlocksPartition(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "k", "\0\0\0\0\3\0", "k", "\0\0\0\0\11x");
    }
    Path configFile = Files.writeString(directory.resolve("config"), "basic.auth.user.info=a:b");
    try (MockRegistry registry = new MockRegistry("a:b")) {
      String otherSchema = TEXT_SCHEMA.replace("Row", "Forecast");
      registry.addDocument(
          "/schemas/ids/3", Map.of("schema", "[%s,%s]".formatted(otherSchema, TEXT_SCHEMA)));
      Source<String> source =
          new KafkaConnectorFactory()
              .createSource(
                  topic.getLocation()
                      + "?format=confluent-avro&invalid-schema-ids=4&invalid-avro-records=Forecast&registry="
                      + registry.getUrl(),
                  new TextFormat(),
                  new JobArguments(Map.of("kafka-config", configFile.toString())));
      try (ReaderDriver driver = new ReaderDriver(source)) {
        driver.readRecords(0, 1);
        waitForOutage(driver, "HTTP status 404");
        assertThat(
                Polling.waitUntil(
                    () -> driver.reader.findOutage().orElse(""),
                    outage -> !outage.contains("schema id 9"),
                    Duration.ofSeconds(30)))
            .as("the outage of id 9 expires without further reads, and id 4 is never reported")
            .isEmpty();
      }
    }
  }

  record Price(long cents) {}

  @Test
  void haltsAtAvroRecordWithAnotherName(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "k", "\0\0\0\0\1\2", "k", "\0\0\0\0\2\4", "k", "\0\0\0\0\3\6");
    }
    try (MockRegistry registry = new MockRegistry("a:b")) {
      Map.of(1, "Price", 2, "Price", 3, "Refund")
          .forEach(
              (id, name) -> {
                String schema =
                    """
                    {"type":"record","name":"%s","fields":[{"name":"cents","type":"long"}]}"""
                        .formatted(name);
                registry.addDocument("/schemas/ids/" + id, Map.of("schema", schema));
              });
      InputFormat<String> format =
          InputFormat.forRecord(Price.class).mapMessages(message -> message.getValue().toString());
      assertHaltsAt(createAvroStream(registry, "a:b", "", format, directory), 2, "schema id 3");
      assertHaltsAt(
          createAvroStream(registry, "a:b", "&schema-ids=1", format, directory), 2, "schema id 3");
      assertHaltsAt(
          createAvroStream(registry, "a:b", "&schema-ids=3", format, directory), 0, "schema id 1");
    }
  }

  sealed interface Payment permits Charge, Refund {}

  record Charge(long cents) implements Payment {}

  record Refund(long cents, @Nullable String reason) implements Payment {}

  /**
   * Id 1 is a charge with an unread field, id 2 a refund without a reason, and id 3 serves both.
   */
  @ParameterizedTest
  @ValueSource(strings = {"confluent-protobuf", "confluent-json"})
  void selectsPermittedRecordBySchemaId(String formatName) throws Exception {
    boolean isJson = formatName.endsWith("json");
    String withReason = isJson ? "{\"cents\":5,\"reason\":\"a\"}" : "\0\10\5\22\1a";
    String withoutReason = isJson ? "{\"cents\":5}" : "\0\10\5";
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      for (String data :
          List.of("\2" + withoutReason, "\1" + withReason, "\3" + withReason, "\3" + withoutReason))
        sendRecords(producer, "\0\0\0\0\2" + withoutReason, "\0\0\0\0" + data);
    }
    InputFormat<Payment> payments =
        InputFormat.forSealedInterface(Payment.class)
            .withProtobufSchema(
                new ProtobufSchema()
                    .withField(ProtobufSchema.Type.INT64, "cents", 1)
                    .withField(ProtobufSchema.Type.STRING, "reason", 2));
    InputFormat<String> format =
        payments.mapMessages(message -> message.getValue().getClass().getSimpleName());
    InputFormat<String> keyedFormat =
        format.mapMessages(
            catchAll(message -> message.decodeKey(format) + ":" + message.getValue()));
    String query = "?format=" + formatName + "&schema-ids=";
    assertHaltsAt(
        query + "1,2", format, 0, "2:Charge or 2:Refund in the location's option schema-ids");
    assertHaltsAt(query + "2:Refnud&record-selection=fields", format, 0, "has no record Refnud");
    query += "1:Charge,2:Refund,3";
    assertHaltsAt(query, format, 2, "record-selection=fields");
    query += "&record-selection=fields&key-schema-ids=2";
    assertHaltsAt(query, keyedFormat, 0, "2:Refund in the location's option key-schema-ids");
    assertHaltsAt(query + ":Refund", keyedFormat, 3, "valid as Charge and as Refund");
    query = query.replace(",3&", ",3:Refund&") + ":Refund";
    try (ReaderDriver driver = new ReaderDriver(createStream(query, keyedFormat, "direct"))) {
      assertThat(driver.readToOffset(0, 4))
          .containsExactly(
              "0=Refund:Refund", "1=Refund:Charge", "2=Refund:Refund", "3=Refund:Refund");
    }
  }

  @Test
  void haltsAtAmbiguousAvroRecordUnlessAnOptionDecides(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      for (String data : List.of("\0\0\0\0\1\4\2\2a", "\0\0\0\0\1\2\0"))
        sendRecords(producer, data, data);
    }
    InputFormat<Payment> payments = InputFormat.forSealedInterface(Payment.class);
    InputFormat<String> format =
        payments
            .mapMessages(message -> message.getValue() + " " + message.decodeKey(payments))
            .mapMessages(catchAll(Message::getValue));
    try (MockRegistry registry = new MockRegistry("a:b")) {
      String schema =
          """
          {"type": "record", "name": "Charge", "fields": [
            {"name": "cents", "type": "long"}, {"name": "reason", "type": ["null", "string"]}]}""";
      registry.addDocument("/schemas/ids/1", Map.of("schema", schema));
      assertHaltsAt(
          createAvroStream(registry, "a:b", "", format, directory),
          0,
          topic.name
              + " partition=0 offset=0: the Avro record has the name Charge, but its schema also has every field of Refund; resume the job with the location's option record-selection=name");
      assertHaltsAt(
          createAvroStream(registry, "a:b", "&record-selection=name", format, directory),
          0,
          "option key-record-selection=name");
      String options = "&record-selection=name&key-record-selection=fields";
      try (ReaderDriver driver =
          new ReaderDriver(createAvroStream(registry, "a:b", options, format, directory))) {
        assertThatThrownBy(() -> driver.readToOffset(0, 2))
            .hasMessageContaining("offset=1: the record is valid as Charge and as Refund");
        assertThat(driver.getCollector(0).records)
            .containsExactly("0=Charge[cents=2] Refund[cents=2, reason=a]");
      }
    }
  }

  record View(long time) {}

  /** The value's id is in a header or a prefix. Id 1 of the key's subject is another schema. */
  @ParameterizedTest
  @FieldSource("READER_NAMES")
  void readsSchemaIdsFromHeadersAndHaltsAtAnotherUnit(String readerName, @TempDir Path directory)
      throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "\0\0\0\0\1\2k", "\0\0\0\0\1\2");
      ProducerRecord<String, String> record = new ProducerRecord<>(topic.name, "\2h", "\4");
      record
          .headers()
          .add("__value_schema_id", new byte[] {0, 0, 0, 0, 9})
          .add("__key_schema_id", new byte[] {0, 0, 0, 0, 1})
          .add("__value_schema_id", HexFormat.of().parseHex("01" + "00".repeat(15) + "02"));
      producer.send(record).get();
    }
    String schema =
        """
        {"type":"record","name":"View","fields":[{"name":"time","type":{"type":"long","logicalType":"timestamp-%s"}}]}""";
    InputFormat<View> views = InputFormat.forRecord(View.class);
    InputFormat<String> format =
        views
            .mapMessages(message -> message.decodeKey(new TextFormat()) + message.getValue().time())
            .mapMessages(catchAll(Message::getValue));
    Path configFile = Files.writeString(directory.resolve("config"), "basic.auth.user.info=a:b");
    JobArguments arguments =
        new JobArguments(Map.of("kafka-reader", readerName, "kafka-config", configFile.toString()));
    try (MockRegistry registry = new MockRegistry("a:b")) {
      registry.addDocument(
          "/schemas/ids/1?subject=" + topic.name + "-value",
          Map.of("schema", schema.formatted("micros")));
      registry.addDocument("/schemas/ids/1?subject=keys", Map.of("schema", "\"string\""));
      registry.addDocument(
          "/schemas/guids/00000000-0000-0000-0000-000000000002",
          Map.of("schema", schema.formatted("millis")));
      String location =
          topic.getLocation()
              + "?format=confluent-avro&schema-ids=1&key-subject=keys&registry="
              + registry.getUrl();
      KafkaConnectorFactory factory = new KafkaConnectorFactory();
      assertHaltsAt(
          factory.createSource(location, format, arguments),
          1,
          "unit timestamp-millis here, and timestamp-micros");
      location += "&avro-units=time:timestamp-micros";
      try (ReaderDriver driver =
          new ReaderDriver(factory.createSource(location, format, arguments))) {
        assertThat(driver.readToOffset(0, 2)).containsExactly("0=k1", "1=h2000");
      }
      assertThat(readFirstChange(factory.createSource(location + "&start=0:1", views, arguments)))
          .isEqualTo(new View(2000));
    }
  }

  /** Ids 2 and 3 are versions of a refund, and id 4 is a union. No refund has a reason. */
  @Test
  void selectsPermittedRecordOfAvroValueBySchemaId(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      for (String data : List.of("\1\2\0", "\2\2\0", "\3\2\0", "\4\2\2\0", "\4\0\2\0"))
        sendRecords(producer, "key", "\0\0\0\0" + data);
    }
    InputFormat<String> format =
        InputFormat.forSealedInterface(Payment.class)
            .mapMessages(message -> message.getValue().getClass().getSimpleName())
            .mapMessages(catchAll(Message::getValue));
    String template =
        """
        {"type": "record", "name": "%s", "fields": [
          {"name": "cents", "type": "long"}, {"name": "reason", "type": ["null", "string"]}]}""";
    String charge = template.formatted("ChargeEvent");
    String refund = template.formatted("RefundEvent");
    List<String> schemas = List.of(charge, refund, refund, "[%s,%s]".formatted(charge, refund));
    try (MockRegistry registry = new MockRegistry("a:b")) {
      for (int index = 0; index < schemas.size(); index++)
        registry.addDocument("/schemas/ids/" + (index + 1), Map.of("schema", schemas.get(index)));
      for (String ids : List.of("1,2", "1,2&record-selection=name", "1:Chrage,2:Refund")) {
        assertHaltsAt(
            createAvroStream(registry, "a:b", "&schema-ids=" + ids, format, directory),
            0,
            "1:Charge or 1:Refund in the location's option schema-ids");
      }
      assertHaltsAt(
          createAvroStream(
              registry, "a:b", "&schema-ids=1:Charge,2:Refund,3:Charge", format, directory),
          3,
          "does not give it one type");
      for (String ids : List.of("1:Charge,2:Refund", "1:Charge,2:Refund&record-selection=fields")) {
        assertHaltsAt(
            createAvroStream(registry, "a:b", "&schema-ids=" + ids, format, directory),
            2,
            "schema id 3, which is not in the option schema-ids");
      }
      for (String ids :
          List.of(
              "1:Charge,2:Refund,3:Refund", "1:Charge,2:Refund,3:Refund&record-selection=fields")) {
        try (ReaderDriver driver =
            new ReaderDriver(
                createAvroStream(registry, "a:b", "&schema-ids=" + ids, format, directory))) {
          assertThat(driver.readToOffset(0, 5))
              .containsExactly("0=Charge", "1=Refund", "2=Refund", "3=Refund", "4=Charge");
        }
      }
    }
  }

  sealed interface Event permits Charges.Created, Refunds.Created {}

  interface Charges {
    record Created(long cents) implements Event {}
  }

  interface Refunds {
    record Created(long cents, @Nullable String reason) implements Event {}
  }

  @Test
  void haltsAtAvroNameOfTwoPermittedRecords(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "key", "\0\0\0\0\1\2");
    }
    InputFormat<String> format =
        InputFormat.forSealedInterface(Event.class)
            .mapMessages(message -> message.getValue().toString());
    try (MockRegistry registry = new MockRegistry("a:b")) {
      String schema =
          """
          {"type": "record", "name": "refunds.Created", "fields": [{"name": "cents", "type": "long"}]}""";
      registry.addDocument("/schemas/ids/1", Map.of("schema", schema));
      assertHaltsAt(
          createAvroStream(registry, "a:b", "", format, directory),
          0,
          "1:" + Refunds.Created.class.getName());
    }
  }

  @Test
  void decodesTableKeyWithItsKeyFormat(@TempDir Path directory) throws Exception {
    topic.createTopic(1);
    try (var producer = topic.createProducer(Map.of())) {
      sendRecords(producer, "\0\0\0\0\3\12night", "{\"cents\":18}");
    }
    try (MockRegistry registry = new MockRegistry("a:b")) {
      registry.addDocument("/schemas/ids/3", Map.of("schema", "\"string\""));
      Path configFile = Files.writeString(directory.resolve("config"), "basic.auth.user.info=a:b");
      String query = "?key-format=confluent-avro&registry=" + registry.getUrl();
      assertThat(readFirstChange(createPriceTable(query, configFile)))
          .isEqualTo(new TableChange<>("night", new Price(18)));
      assertThat(readFirstChange(createPriceTable("", configFile)))
          .asString()
          .contains("the record key is not text", "Schema Registry prefix (schema id 3)");
      assertThatThrownBy(() -> createPriceTable("?key-format=json", configFile))
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("Invalid option key-format");
    }
  }

  /** Returns the first record, or the cause for which it is invalid. */
  private static <T> Object readFirstChange(Source<T> source) throws Exception {
    List<Object> changes = new ArrayList<>();
    RecordConsumer<T> consumer =
        new RecordConsumer<>() {
          @Override
          public boolean acceptRecord(long offset, T change) {
            return changes.add(change);
          }

          @Override
          public boolean acceptInvalidRecord(long offset, String detail) {
            return changes.add(detail);
          }
        };
    try (var reader = source.openReader(source.discoverPartitions(List.of()), () -> {})) {
      ReaderDriver.waitUntil(
          "a record is read",
          () -> {
            try {
              var _ = reader.readRecords(0, 1, consumer);
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
            return !changes.isEmpty();
          });
    }
    return changes.getFirst();
  }

  private Source<TableChange<String, Price>> createPriceTable(String query, Path configFile) {
    Map<String, String> flags =
        Map.of("prices", topic.getLocation() + query, "kafka-config", configFile.toString());
    return Connectors.createTableSource(
        new JobArguments(flags), "prices", "tariff", String.class, Price.class);
  }

  @Test
  void commitsToAGroupWithoutReadingItBack() throws Exception {
    topic.createTopic(1).appendValues(0, generateValues("value", 5));
    Source<String> source = createStream("?group=" + topic.name, new TextFormat(), "direct");
    OffsetListener listener = source.findOffsetListener().orElseThrow();
    listener.acceptPublishedOffsets(Map.of(0, 3L));

    assertThat(admin.listConsumerGroupOffsets(topic.name).partitionsToOffsetAndMetadata().get())
        .hasEntrySatisfying(
            new TopicPartition(topic.name, 0), offset -> assertThat(offset.offset()).isEqualTo(3));
    assertThat(source.discoverPartitions(List.of()).getFirst().offset()).isZero();
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "group.id",
            topic.name,
            "enable.metrics.push",
            false);
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic.name));
      ReaderDriver.waitUntil(
          "the consumer has joined", () -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
      assertThatThrownBy(() -> listener.acceptPublishedOffsets(Map.of(0, 4L)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("it has active consumers");
    }
  }

  private static void waitForOutage(ReaderDriver driver, String... expectedTexts) throws Exception {
    ReaderDriver.waitUntil(
        "the outage has " + List.of(expectedTexts),
        () -> {
          try {
            assertThat(driver.reader.readRecords(0, 10, driver.getCollector(0)))
                .isEqualTo(ReadStatus.FETCHING);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
          assertThat(driver.reader.getPosition(0).offset()).isEqualTo(1);
          String outage = driver.reader.findOutage().orElse("");
          assertThat(outage).doesNotContain("hunter2", "a:old", "Basic");
          return List.of(expectedTexts).stream().allMatch(outage::contains);
        });
  }

  private static Message.Mapper<String, String> catchAll(Message.Mapper<String, String> mapper) {
    return message -> {
      try {
        return mapper.mapMessage(message);
      } catch (InvalidRecordException | RuntimeException exception) {
        return "caught " + exception;
      }
    };
  }

  private void assertHaltsAt(
      String query, InputFormat<String> format, int expectedOffset, String expectedText)
      throws IOException {
    assertHaltsAt(createStream(query, format, "direct"), expectedOffset, expectedText);
  }

  private void assertHaltsAt(Source<String> source, int expectedOffset, String expectedText)
      throws IOException {
    try (ReaderDriver driver = new ReaderDriver(source)) {
      assertThatThrownBy(() -> driver.readToOffset(0, expectedOffset + 1))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContainingAll(expectedText, "partition=0 offset=" + expectedOffset);
      assertThat(driver.getCollector(0).records).hasSize(expectedOffset);
    }
  }

  private Source<String> createAvroStream(
      MockRegistry registry, String userInfo, InputFormat<String> format, Path directory)
      throws IOException {
    return createAvroStream(registry, userInfo, "&schema-ids=7", format, directory);
  }

  private Source<String> createAvroStream(
      MockRegistry registry,
      String userInfo,
      String options,
      InputFormat<String> format,
      Path directory)
      throws IOException {
    Path configFile = Files.createTempFile(directory, "config", "");
    Files.writeString(configFile, "basic.auth.user.info=" + userInfo);
    return new KafkaConnectorFactory()
        .createSource(
            topic.getLocation() + "?format=confluent-avro&registry=" + registry.getUrl() + options,
            format,
            new JobArguments(Map.of("kafka-config", configFile.toString())));
  }

  private List<Long> resolveStart(String start) throws IOException {
    return createStream("?start=" + start, new TextFormat(), "direct")
        .discoverPartitions(List.of())
        .stream()
        .map(PartitionPosition::offset)
        .toList();
  }

  private Source<String> createStream(String query, InputFormat<String> format, String readerName) {
    return new KafkaConnectorFactory()
        .createSource(
            topic.getLocation() + query,
            format,
            new JobArguments(Map.of("kafka-reader", readerName)));
  }

  private Source<String> createTable(String readerName, boolean isBounded) {
    Map<String, String> flags =
        Map.of("kafka-reader", readerName, "bounded", "" + isBounded, "input-format", "json");
    return new KafkaConnectorFactory()
        .createTableSource(topic.getLocation(), CHANGE_FORMAT, new JobArguments(flags));
  }

  private void createCompactedTopic(Duration tombstoneRetention) throws Exception {
    topic.createTopic(
        new NewTopic(topic.name, 1, (short) 1)
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "min.cleanable.dirty.ratio",
                    "0",
                    "segment.ms",
                    "1",
                    "message.timestamp.after.max.ms",
                    "" + Long.MAX_VALUE,
                    "delete.retention.ms",
                    "" + tombstoneRetention.toMillis())));
  }

  /** Starts new segments until compaction has removed every record up to {@code offset}. */
  private void compactPast(KafkaProducer<String, String> producer, long offset) throws Exception {
    OffsetSpec firstRecord = OffsetSpec.forTimestamp(0);
    for (int attempt = 0; attempt < 500 && findOffset(firstRecord) <= offset; attempt++) {
      sendRecords(producer, "filler", "starts a segment");
      Thread.sleep(100);
    }
    producer.flush();
    assertThat(findOffset(firstRecord)).isGreaterThan(offset);
  }

  private long findOffset(OffsetSpec spec) throws Exception {
    TopicPartition partition = new TopicPartition(topic.name, 0);
    return admin.listOffsets(Map.of(partition, spec)).all().get().get(partition).offset();
  }

  private void sendRecords(
      KafkaProducer<String, String> producer, @Nullable String... keysAndValues) throws Exception {
    for (int index = 0; index < keysAndValues.length; index += 2) {
      producer
          .send(new ProducerRecord<>(topic.name, keysAndValues[index], keysAndValues[index + 1]))
          .get();
    }
  }
}
