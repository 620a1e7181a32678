package dev.weir.connectors.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.JobArguments;
import dev.weir.api.sink.ChunkEncoder;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.SessionContext;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.json.CommitRecordJson;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A Kafka output with a new prefix, and a stock {@code read_committed} consumer to check it. */
final class TestOutput {
  record Row(long id, String text) {}

  /** A record as a consumer sees it. */
  record VisibleRecord(int partition, String key, String value, String checkpoint) {}

  static final String JOB_ID = "job-1";
  static final int SHARD_COUNT = 3;
  static final RowFormat<Row> FORMAT =
      new RowFormat<Row>().withLong("id", Row::id).withString("text", Row::text);
  static final OutputSchema<Row> STREAM =
      new OutputSchema<>("rows", FORMAT, FORMAT.findColumns(List.of("id")), false);
  static final List<Shard> SHARDS =
      IntStream.range(0, SHARD_COUNT).mapToObj(index -> new Shard("rows", index)).toList();

  /** The row counts of each shard's chunks, which become one batch unless it is limited. */
  private static final List<Integer> CHUNK_ROW_COUNTS =
      List.of(1, 2, 150, 150, 150, 3, 150, 150, 150, 1);

  /** The rows that {@link #stageShard} has for each shard. */
  static final Map<Shard, Long> ROW_COUNTS =
      SHARDS.stream()
          .collect(
              Collectors.toMap(
                  shard -> shard,
                  _ -> CHUNK_ROW_COUNTS.stream().mapToLong(Integer::longValue).sum()));

  final String prefix;
  final Map<String, String> flags = new HashMap<>(Map.of("output-partitions", "" + SHARD_COUNT));

  /** The last checkpoint that the job may have attempted to commit, as its sessions are told. */
  long lastUncertainCheckpoint = Long.MAX_VALUE;

  /** The results of {@link Sink#bindStreams} with which sinks stage and publish rows. */
  Map<String, String> bindings = Map.of();

  private final String sinkServers;
  private final String readerServers;
  private Sink keptSink;

  TestOutput(String sinkServers, String readerServers, String writer) {
    this("output-" + UUID.randomUUID(), sinkServers, readerServers, writer);
  }

  TestOutput(String prefix, String sinkServers, String readerServers, String writer) {
    this.prefix = prefix;
    this.sinkServers = sinkServers;
    this.readerServers = readerServers;
    flags.put("kafka-writer", writer);
  }

  static Admin createAdmin(KafkaCluster cluster) {
    return Admin.create(
        Map.of("bootstrap.servers", cluster.getBootstrapServers(), "enable.metrics.push", false));
  }

  /** Makes all later sessions share one sink, as those of a job on one worker do. */
  void keepSink() {
    keptSink = null;
    keptSink = createSink();
  }

  Sink createSink() {
    if (keptSink != null) return keptSink;
    return new KafkaConnectorFactory()
        .createSink("kafka://" + sinkServers + "/" + prefix, new JobArguments(flags))
        .withBindings(List.of(STREAM), bindings);
  }

  Map<String, Integer> prepareStreams() throws IOException {
    return createSink().prepareStreams(List.of(STREAM), 1);
  }

  SinkSession openSession(long epoch) throws IOException {
    return openSession(epoch, () -> true);
  }

  SinkSession openSession(long epoch, BooleanSupplier isEpochCurrent) throws IOException {
    return createSink()
        .openSession(
            new SessionContext() {
              @Override
              public String getJobId() {
                return JOB_ID;
              }

              @Override
              public long getEpoch() {
                return epoch;
              }

              @Override
              public List<OutputSchema<?>> getStreams() {
                return List.of(STREAM);
              }

              @Override
              public boolean mayBeCommitted(long checkpoint) {
                return checkpoint <= lastUncertainCheckpoint;
              }

              @Override
              public void checkEpoch() throws IOException {
                if (!isEpochCurrent.getAsBoolean())
                  throw new FencedException("stale epoch " + epoch);
              }
            });
  }

  /** Returns a stock producer with the first fallback id, which a session does not fence. */
  KafkaProducer<String, String> beginFallbackTransaction() {
    return beginStockTransaction("weir-" + prefix + "#1");
  }

  KafkaProducer<String, String> beginStockTransaction(String transactionalId) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            readerServers,
            "transactional.id",
            transactionalId,
            "enable.metrics.push",
            false);
    var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  static CommitRecord createCommit(long checkpoint) {
    return new CommitRecord(checkpoint, Map.of("0", checkpoint * 100), List.of(), JOB_ID, 1);
  }

  /**
   * Begins the transaction of {@code checkpoint} and writes its first {@code shardCount} shards.
   */
  SinkTransaction writeCheckpoint(SinkSession session, long checkpoint, int shardCount)
      throws IOException {
    SinkTransaction transaction = session.beginTransaction(createCommit(checkpoint), ROW_COUNTS);
    writeShards(transaction, checkpoint, 0, shardCount);
    return transaction;
  }

  /** Begins the transaction of {@code checkpoint}, whose only row has that number as its key. */
  SinkTransaction writeRow(SinkSession session, long checkpoint) throws IOException {
    return writeRows(session, checkpoint, List.of(new Row(checkpoint, "")));
  }

  /** Begins the transaction of {@code checkpoint}, and writes {@code rows} to the first shard. */
  SinkTransaction writeRows(SinkSession session, long checkpoint, List<Row> rows)
      throws IOException {
    SinkTransaction transaction =
        session.beginTransaction(
            createCommit(checkpoint), Map.of(SHARDS.getFirst(), (long) rows.size()));
    transaction.writeShard(SHARDS.getFirst(), stageRows(checkpoint, List.of(rows)));
    return transaction;
  }

  void writeShards(ShardWriter writer, long checkpoint, int startIndex, int endIndex)
      throws IOException {
    for (Shard shard : SHARDS.subList(startIndex, endIndex)) {
      writer.writeShard(shard, stageShard(checkpoint, shard.index()));
    }
  }

  void publishCheckpoint(SinkSession session, long checkpoint) throws IOException {
    writeCheckpoint(session, checkpoint, SHARD_COUNT).commitTransaction();
  }

  void publishInNewSession(long checkpoint) throws IOException {
    try (SinkSession session = openSession(1)) {
      publishCheckpoint(session, checkpoint);
    }
  }

  ChunkIterator stageShard(long checkpoint, int shardIndex) {
    return stageRows(checkpoint, generateRows(checkpoint, shardIndex));
  }

  Map<Shard, ChunkIterator> stageShards(long checkpoint) {
    return SHARDS.stream()
        .collect(Collectors.toMap(shard -> shard, shard -> stageShard(checkpoint, shard.index())));
  }

  ChunkIterator stageRows(long checkpoint, List<List<Row>> rowsByChunk) {
    ChunkEncoder<Row> encoder = createSink().createEncoder(STREAM, checkpoint);
    ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    for (List<Row> rows : rowsByChunk) {
      rows.forEach(encoder::appendRow);
      chunks.add(encoder.finishChunk());
    }
    return chunks::poll;
  }

  /**
   * Asserts that exactly the rows and commit records of {@code checkpoints} are visible, in order.
   */
  void assertPublished(long... checkpoints) {
    List<VisibleRecord> expectedRows = new ArrayList<>();
    for (Shard shard : SHARDS) {
      for (long checkpoint : checkpoints) {
        generateRows(checkpoint, shard.index()).stream()
            .flatMap(List::stream)
            .forEach(row -> expectedRows.add(createExpectedRecord(shard.index(), row, checkpoint)));
      }
    }
    List<VisibleRecord> rows = readTopic("rows");
    assertThat(rows.size()).isEqualTo(expectedRows.size());
    assertThat(rows).isEqualTo(expectedRows);
    assertThat(
            readTopic("commits").stream()
                .map(record -> CommitRecordJson.decodeCommit(record.value().getBytes(UTF_8))))
        .isEqualTo(LongStream.of(checkpoints).mapToObj(TestOutput::createCommit).toList());
  }

  static VisibleRecord createExpectedRecord(int partition, Row row, long checkpoint) {
    return new VisibleRecord(
        partition,
        "" + row.id(),
        "{\"id\":%d,\"text\":\"%s\"}".formatted(row.id(), row.text()),
        "" + checkpoint);
  }

  /** Returns the committed records, ordered by partition and offset. */
  List<VisibleRecord> readTopic(String streamName) {
    String topic = prefix + "." + streamName;
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            readerServers,
            "isolation.level",
            "read_committed",
            "fetch.max.wait.ms",
            10,
            "enable.metrics.push",
            false);
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      List<VisibleRecord> records = new ArrayList<>();
      while (partitions.stream()
          .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(10))) {
          Header header = record.headers().lastHeader("checkpoint");
          records.add(
              new VisibleRecord(
                  record.partition(),
                  record.key(),
                  record.value(),
                  header == null ? null : new String(header.value(), UTF_8)));
        }
      }
      records.sort(Comparator.comparingInt(VisibleRecord::partition));
      return records;
    }
  }

  /** Splits each shard into more batches than fit in flight. */
  void limitBatchSize(Admin admin) throws Exception {
    setTopicConfig(admin, "rows", "max.message.bytes", "16000");
  }

  void setTopicConfig(Admin admin, String streamName, String key, String value) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, prefix + "." + streamName);
    admin
        .incrementalAlterConfigs(
            Map.of(
                topic,
                List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
        .all()
        .get();
    waitUntil(() -> readTopicConfig(admin, streamName, key).equals(value));
  }

  String readTopicConfig(Admin admin, String streamName, String key) throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, prefix + "." + streamName);
    return admin.describeConfigs(List.of(topic)).all().get().get(topic).get(key).value();
  }

  /** Returns text that LZ4 cannot compress. */
  static String generateText(Random random, int length) {
    byte[] bytes = new byte[length * 3 / 4];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(60));
      Thread.sleep(20);
    }
  }

  private static List<List<Row>> generateRows(long checkpoint, int shardIndex) {
    Random random = new Random(checkpoint * SHARD_COUNT + shardIndex);
    return CHUNK_ROW_COUNTS.stream()
        .map(
            rowCount ->
                Stream.generate(
                        () -> new Row(random.nextLong(), generateText(random, random.nextInt(240))))
                    .limit(rowCount)
                    .toList())
        .toList();
  }
}
