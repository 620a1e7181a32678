package dev.weir.systemtests.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Timestamp;
import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.connectors.kafka.sink.chunk.BatchFormat;
import dev.weir.connectors.kafka.sink.chunk.BatchIterator;
import dev.weir.connectors.kafka.sink.client.OutputTopic;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.serialization.LongSerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The options of a Kafka output, from its location to the bytes of its records. No broker is asked.
 */
class StreamFormatTest {
  private static final String AVRO = "format=confluent-avro";
  private static final String PROTOBUF = "format=confluent-protobuf";
  private static final String SUBJECT = "out.rows-value";
  private static final RowFormat<Long> IDS = new RowFormat<Long>().withLong("id", id -> id);

  record Sample(
      long id,
      double ratio,
      boolean flag,
      String text,
      Instant time,
      LocalDate day,
      UUID uuid,
      BigDecimal amount,
      @Nullable Long count,
      @Nullable String note,
      @Nullable Instant end,
      boolean closed) {}

  @AutoClose private final WritableRegistry registry = new WritableRegistry();

  StreamFormatTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(strings = {AVRO, PROTOBUF})
  void writesAllTypesNullsAndTombstones(String options) throws Exception {
    OutputSchema<Sample> stream =
        OutputSchema.forUpserts(
            "rows", RowFormat.forRecord(Sample.class).withDeletes("closed"), List.of("id"));
    Random random = new Random(40);
    List<Sample> rows =
        LongStream.range(-150, 150).mapToObj(id -> generateSample(id, random)).toList();

    List<Record> records = encodeRows(options + "&key-format=long", stream, rows);

    assertThat(records).hasSameSizeAs(rows);
    for (int index = 0; index < rows.size(); index++) {
      Sample row = rows.get(index);
      Record record = records.get(index);
      assertThat(record.key()).isEqualTo(ByteBuffer.allocate(8).putLong(0, row.id()));
      assertThat(record.hasValue()).isEqualTo(!row.closed());
      if (!row.closed())
        assertThat(decodeValue(record)).isEqualTo(describeSample(row, options.equals(AVRO)));
    }
  }

  @Test
  void writesLongKeysWithJsonValues() throws Exception {
    List<Long> ids = LongStream.range(0, 3000).boxed().toList();
    List<Record> records = encodeRows("key-format=long", createStream(IDS), ids);
    assertThat(records).map(record -> record.key().getLong()).isEqualTo(ids);
    assertThat(records)
        .map(record -> Utils.utf8(record.value()))
        .isEqualTo(ids.stream().map(id -> "{\"id\":" + id + "}").toList());
  }

  @Test
  void choosesPartitionsOfStockProducer() throws IOException {
    OutputSchema<Long> numbers = createStream(IDS);
    OutputSchema<Long> texts =
        createStream(new RowFormat<Long>().withString("id", id -> "é😀" + id));
    Random random = new Random(40);
    try (StringSerializer strings = new StringSerializer();
        LongSerializer longs = new LongSerializer()) {
      for (int count : List.of(1, 3, 8, 1000)) {
        ToIntFunction<Long> asText =
            bindSink("partitioner=murmur2", numbers)
                .createPartitioner(numbers, count)
                .orElseThrow();
        ToIntFunction<Long> asLong =
            bindSink("rows.partitioner=murmur2&key-format=long", numbers)
                .createPartitioner(numbers, count)
                .orElseThrow();
        ToIntFunction<Long> asString =
            bindSink("partitioner=murmur2", texts).createPartitioner(texts, count).orElseThrow();
        for (int shift = 0; shift < 640; shift++) {
          long id = random.nextLong() >> shift;
          assertThat(List.of(asText.applyAsInt(id), asLong.applyAsInt(id), asString.applyAsInt(id)))
              .containsExactly(
                  BuiltInPartitioner.partitionForKey(strings.serialize("", "" + id), count),
                  BuiltInPartitioner.partitionForKey(longs.serialize("", id), count),
                  BuiltInPartitioner.partitionForKey(strings.serialize("", "é😀" + id), count));
        }
      }
    }
  }

  @Test
  void returnsToFieldNumbersOfEarlierVersionAtRollback() throws Exception {
    OutputSchema<Long> withCents = createStream(IDS.withLong("cents", _ -> 100));
    for (OutputSchema<Long> stream : List.of(withCents, createStream(IDS), withCents))
      bindSink(PROTOBUF, stream);

    assertThat(registry.listSchemas(SUBJECT)).hasSize(2);
  }

  @Test
  void refusesNamedTopicThatAnotherFlagOfTheJobUses() {
    String output = "kafka://localhost:9092/bills?rows.topic=events";
    Map.of(
            "input",
            "kafka://localhost:9092/events?start=latest",
            "output.other",
            "kafka://localhost:9092/other?other.topic=events")
        .forEach(
            (flag, location) ->
                assertThatThrownBy(
                        () ->
                            Connectors.createSink(
                                new JobArguments(Map.of("output", output, flag, location)),
                                "output"))
                    .hasMessageContainingAll("the topic events", "--" + flag));
  }

  record Timed(Instant time) {}

  @Test
  void refusesTimeColumnForAvroFieldWithoutUnit() {
    registry.addSchema(
        SUBJECT,
        "AVRO",
        """
        {"type": "record", "name": "rows", "fields": [{"name": "time", "type": "long"}]}""");
    OutputSchema<Timed> stream =
        new OutputSchema<>("rows", RowFormat.forRecord(Timed.class), List.of(), false);

    assertThatThrownBy(() -> bindSink("format=confluent-avro", stream))
        .hasMessageContaining("the field time has the logical type none");
  }

  @Test
  void keepsFieldNumbersOfSubject() throws Exception {
    registry.addSchema(
        SUBJECT,
        "PROTOBUF",
        "message Bill { int64 old = 1; int64 cents = 2; int64 id = 5; reserved 3; }");
    OutputSchema<Long> stream =
        createStream(IDS.withLong("tax", _ -> 19).withLong("cents", _ -> 100));
    assertThatThrownBy(() -> bindSink(PROTOBUF, stream))
        .hasMessageContaining("no message rows, but only Bill");

    for (int run = 0; run < 2; run++) {
      assertThat(
              decodeValue(
                  encodeRows(PROTOBUF + "&rows.record-name=shop.Bill", stream, List.of(7L))
                      .getFirst()))
          .isEqualTo(Map.of("id", 7L, "tax", 19L, "cents", 100L));
    }

    assertThat(registry.listSchemas(SUBJECT))
        .hasSize(2)
        .last()
        .isEqualTo(
            """
        syntax = "proto3";
        package shop;

        message Bill {
          int64 id = 5;
          int64 tax = 4;
          int64 cents = 2;
          reserved 1;
          reserved 3;
        }
        """);
  }

  @Test
  void keepsTimestampUnitOfSubject() throws Exception {
    registry.addSchema(
        SUBJECT,
        "AVRO",
        """
        {"type":"record","name":"rows","fields":[{"name":"id","type":{"type":"long","logicalType":"timestamp-millis"}}]}
        """);
    OutputSchema<Long> stream =
        createStream(
            new RowFormat<Long>().withInstant("id", nanos -> Instant.ofEpochSecond(-5, nanos)));

    assertThat(decodeValue(encodeRows(AVRO, stream, List.of(7_000_000L)).getFirst()))
        .isEqualTo(Map.of("id", -4993L));
    assertThatThrownBy(() -> encodeRows(AVRO, stream, List.of(7_001_000L)))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("timestamp-millis would round it");
    assertThatThrownBy(() -> bindSink(AVRO, createStream(IDS)))
        .hasMessageContaining("has the logical type timestamp-millis");
  }

  @ParameterizedTest
  @ValueSource(strings = {AVRO, PROTOBUF})
  void haltsWhenStagingValueThatFormatWouldAlter(String options) throws IOException {
    OutputSchema<Long> stream =
        createStream(
            IDS.withString("text", id -> id == 1 ? "\ud800" : "")
                .withInstant("time", id -> id == 2 ? Instant.MAX : Instant.EPOCH));
    Sink sink = bindSink(options, stream);
    assertThat(sink.acceptsAllValues()).isFalse();
    sink.createEncoder(stream, 1).appendRow(0L);
    assertThatThrownBy(() -> sink.createEncoder(stream, 1).appendRow(1L))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("column text");
    assertThatThrownBy(() -> sink.createEncoder(stream, 1).appendRow(2L))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("column time");
  }

  @Test
  void asksRegistryOnlyAboutNewColumnsOrAddress() throws IOException {
    List<OutputSchema<?>> streams = List.of(createStream(IDS));
    assertThat(createSink(AVRO).bindStreams(streams, Map.of(), true)).isEmpty();
    assertThat(registry.listSchemas(SUBJECT)).isEmpty();
    Map<String, String> saved = createSink(AVRO).bindStreams(streams, Map.of(), false);
    List<OutputSchema<?>> wider = List.of(createStream(IDS.withLong("tax", id -> id)));
    assertThatThrownBy(() -> createSink(AVRO).bindStreams(wider, saved, true))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("READER_FIELD_MISSING_DEFAULT_VALUE tax");

    registry.setAvailable(false);
    assertThat(createSink(AVRO).bindStreams(streams, saved, false)).isEqualTo(saved);
    assertThatThrownBy(() -> createSink(AVRO).bindStreams(wider, saved, false))
        .isInstanceOf(IOException.class);
    try (WritableRegistry other = new WritableRegistry()) {
      Sink moved = createSink(other, AVRO);
      assertThatThrownBy(() -> moved.bindStreams(streams, saved, false))
          .hasMessageContaining("lacks the schema id 300");
      other.addSchema(SUBJECT, "AVRO", registry.listSchemas(SUBJECT).getFirst());
      assertThat(moved.bindStreams(streams, saved, false).get("rows"))
          .isEqualTo(saved.get("rows").replace(registry.getUrl(), other.getUrl()));
    }
  }

  /** The text is a part of the manifest's format. */
  @Test
  void continuesStoredBinding() throws IOException {
    Map<String, String> saved =
        Map.of(
            "rows",
            """
        {"options":{"topic":"bills","partitioner":"MURMUR2","keyFormat":"LONG","valueFormat":"CONFLUENT_AVRO","recordName":null,"subject":null},\
        "startOffsets":{"2":17},"schema":{"registry":"%s","id":9,"columns":["id LONG"],"fieldCodes":[1]}}\
        """
                .formatted(registry.getUrl()));
    assertThat(
            createSink(AVRO + "&rows.topic=bills&key-format=long")
                .bindStreams(List.of(createStream(IDS)), saved, false))
        .isEqualTo(saved);
  }

  @ParameterizedTest
  @CsvSource({
    "rows.topic=bills,topic",
    "partitioner=murmur2,partitioner",
    "key-format=long,key-format",
    AVRO + ",format"
  })
  void refusesChangeOfStreamWithRows(String options, String name) {
    assertThatThrownBy(
            () ->
                createSink(options)
                    .bindStreams(List.of(createStream(IDS)), Map.of("rows", ""), true))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageStartingWith("The " + name + " of the stream rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      topic=bills | is not NAME=VALUE
      rows.topic= | is not NAME=VALUE
      rows.topic=out.commits | reserved for the default topics
      rows.topic=a/b | Invalid output topic
      rows.topic=a&other.topic=a | another stream has that topic
      format=json&format=json | it is repeated
      format=avro | expected json or confluent-avro or confluent-protobuf
      rows.subject=a | no such option for the format json
      other.format=json | its streams are [rows]
      key-format=long | is no integer
      format=confluent-avro | a tombstone identifies only the first
      """)
  void refusesInvalidOptions(String options, String expectedMessage) {
    OutputSchema<Long> stream =
        OutputSchema.forUpserts(
            "rows", IDS.withString("name", _ -> "").withDeletes(_ -> false), List.of("name", "id"));
    assertThatThrownBy(() -> bindSink(options, stream))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void haltsIfWrapperDropsBindings() {
    assertThatThrownBy(() -> createSink("partitioner=murmur2").createEncoder(createStream(IDS), 1))
        .hasMessageContaining("must forward bindStreams");
  }

  private static Sample generateSample(long id, Random random) {
    Instant time =
        Instant.ofEpochSecond(random.nextInt() * (id % 3), random.nextInt(2) * 999_999_000L);
    return new Sample(
        (id * Math.abs(id)) << random.nextInt(48),
        List.of(0.0, -0.0, Double.NaN, random.nextGaussian()).get(random.nextInt(4)),
        random.nextBoolean(),
        "é😀".repeat(random.nextInt(3) * random.nextInt(900)),
        time,
        LocalDate.ofEpochDay(random.nextInt(-99_999, 99_999)),
        new UUID(random.nextLong(), id),
        BigDecimal.valueOf(id, 2),
        random.nextBoolean() ? null : Long.valueOf(id % 2),
        random.nextBoolean() ? null : "",
        random.nextBoolean() ? null : time,
        random.nextInt(5) == 0);
  }

  private static Map<String, Object> describeSample(Sample row, boolean isAvro) {
    Map<String, Object> fields =
        new HashMap<>(
            Map.of(
                "id",
                row.id(),
                "ratio",
                row.ratio(),
                "flag",
                row.flag(),
                "text",
                row.text(),
                "uuid",
                row.uuid().toString(),
                "amount",
                row.amount().toPlainString()));
    fields.put("day", isAvro ? (Object) (int) row.day().toEpochDay() : row.day().toString());
    fields.put("time", describeTime(row.time(), isAvro));
    if (row.count() != null) fields.put("count", row.count());
    if (row.note() != null) fields.put("note", row.note());
    if (row.end() != null) fields.put("end", describeTime(row.end(), isAvro));
    return fields;
  }

  private static Object describeTime(Instant time, boolean isAvro) {
    if (isAvro) return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  private Map<String, Object> decodeValue(Record record) throws Exception {
    return registry.decodeValue(Utils.toArray(record.value()));
  }

  private static OutputSchema<Long> createStream(RowFormat<Long> format) {
    return new OutputSchema<>("rows", format, format.findColumns(List.of("id")), false);
  }

  private Sink createSink(String options) {
    return createSink(registry, options);
  }

  private static Sink createSink(WritableRegistry target, String options) {
    return new KafkaConnectorFactory()
        .createSink(
            "kafka://127.0.0.1:1/out?registry=" + target.getUrl() + "&" + options,
            new JobArguments(Map.of()));
  }

  private Sink bindSink(String options, OutputSchema<?> stream) throws IOException {
    Map<String, String> bindings =
        createSink(options).bindStreams(List.of(stream), Map.of(), false);
    return createSink(options).withBindings(List.of(stream), bindings);
  }

  private <T> List<Record> encodeRows(String options, OutputSchema<T> stream, List<T> rows)
      throws IOException {
    ChunkEncoder<T> encoder = bindSink(options, stream).createEncoder(stream, 1);
    rows.forEach(encoder::appendRow);
    BatchIterator batches =
        new BatchIterator(
            new ArrayDeque<>(List.of(encoder.finishChunk()))::poll,
            new OutputTopic("topic", 1, 1 << 20, false),
            Compression.lz4().build());
    List<Record> records = new ArrayList<>();
    for (ByteBuffer batch = batches.readBatch(); batch != null; batch = batches.readBatch())
      BatchFormat.viewRecords(batch).records().forEach(records::add);
    return records;
  }
}
