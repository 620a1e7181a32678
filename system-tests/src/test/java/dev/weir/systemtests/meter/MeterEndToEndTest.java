package dev.weir.systemtests.meter;

import static dev.weir.systemtests.meter.MeterCommands.countPublishedRecords;
import static dev.weir.systemtests.meter.MeterCommands.generateLoad;
import static dev.weir.systemtests.meter.MeterCommands.readRows;
import static dev.weir.systemtests.meter.MeterCommands.runTool;
import static dev.weir.systemtests.meter.MeterCommands.runWeir;
import static dev.weir.systemtests.meter.MeterCommands.startWeir;
import static dev.weir.systemtests.meter.MeterCommands.startWeirWithEnvironment;
import static dev.weir.systemtests.meter.MeterCommands.verifyOutput;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.weir.iceberg.IcebergCatalog;
import dev.weir.iceberg.IcebergLocation;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.PostgresServer;
import dev.weir.systemtests.meter.MeterCommands.Result;
import dev.weir.systemtests.meter.MeterCommands.WeirProcess;
import dev.weir.tools.LagCommand;
import dev.weir.tools.io.Commit;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.io.Reading;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.load.RecordEncoding;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dirty, skewed loads through each connector, verified at every commit record. */
@Execution(ExecutionMode.CONCURRENT)
class MeterEndToEndTest {
  /** The load crosses a month end, so that late readings change an earlier billing period. */
  private static final List<Object> LOAD =
      List.of(
          "--meters=3000",
          "--rounds=150",
          "--partitions=9",
          "--dirty=0.02",
          "--skew=0.3",
          "--late=0.002",
          "--start=2027-01-31T23:40:00Z");

  private static final String LIMIT = "--feeder-limit-w=1000000";

  @TempDir static Path sharedDirectory;
  @AutoClose static KafkaCluster kafka;

  @TempDir Path directory;

  @BeforeAll
  static void generateLoads() throws IOException {
    kafka = KafkaCluster.start(sharedDirectory.resolve("kafka"));
    generateLoad(LOAD, "--output", sharedDirectory.resolve("json"));
    generateLoad(LOAD, "--output", sharedDirectory.resolve("csv"), "--format=csv");
    generateLoad(LOAD, "--output", resolveTopic("protobuf"));
    generateLoad(LOAD, "--output", resolveTopic("json"), "--format=json");
  }

  @ParameterizedTest
  @CsvSource({"json, 1", "csv, 7", "json, 64"})
  void filesToDirectory(String format, int parallelism) throws Exception {
    Path output = directory.resolve("output");
    runAndVerifyJob(
        List.of("--input", sharedDirectory.resolve(format), "--output", output),
        "--parallelism",
        parallelism);

    for (RowStream stream : RowStream.values())
      assertThat(readRows(output, stream)).as(stream.getName()).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"protobuf, 1", "json, 7", "protobuf, 64"})
  void kafkaToKafka(String format, int parallelism) throws Exception {
    runAndVerifyJob(
        List.of(
            "--input",
            resolveTopic(format),
            "--input-format",
            format,
            "--output",
            resolveTopic("output-" + parallelism)),
        "--bounded",
        "--parallelism",
        parallelism);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 64})
  void kafkaToDirectory(int parallelism) throws Exception {
    runAndVerifyJob(
        List.of("--input", resolveTopic("protobuf"), "--output", directory.resolve("output")),
        "--bounded",
        "--parallelism",
        parallelism);
  }

  @Test
  void readsFramedValuesFromAnOffsetAndCommitsTheEndToAGroup() throws Exception {
    KafkaLocation plain = KafkaLocation.parseLocation(resolveTopic("protobuf"), null);
    KafkaLocation framed = plain.resolveTopic("framed");
    try (Admin admin = Admin.create(plain.createConfig(Map.of()));
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                plain.createConfig(Map.of("max.in.flight.requests.per.connection", 1)),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic(framed.topic(), 1, (short) 1))).all().get();
      plain.scanPartition(
          0,
          record -> {
            byte[] indexes = record.offset() % 100 == 0 ? new byte[] {2, 2} : new byte[] {0};
            ByteBuffer value = ByteBuffer.allocate(5 + indexes.length + record.value().length);
            value.put(new byte[] {0, 0, 0, 0, 7}).put(indexes).put(record.value());
            var _ = producer.send(new ProducerRecord<>(framed.topic(), value.array()));
          });
      producer.send(new ProducerRecord<>(framed.topic(), new byte[] {8, 1})).get();
      Path output = directory.resolve("output");
      String input = framed + "?format=confluent-protobuf&schema-ids=7&start=0:1000&group=framed";
      runAndVerifyJob(List.of("--input", input, "--output", output), "--bounded");

      assertThat(readRows(output, RowStream.BILLING)).isNotEmpty();
      assertThat(admin.listConsumerGroupOffsets("framed").partitionsToOffsetAndMetadata().get())
          .extractingByKey(new TopicPartition(framed.topic(), 0))
          .returns(framed.sumEndOffsets(), committed -> committed.offset());
    }
  }

  /** Schema id 1 is a union of Reading and Heartbeat, and id 2 is Heartbeat alone. */
  @Test
  void recognizesAvroHeartbeatsByTheirFields() throws Exception {
    KafkaLocation topic = KafkaLocation.parseLocation(resolveTopic("avro"), null);
    long start = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();
    try (Admin admin = Admin.create(topic.createConfig(Map.of()));
        KafkaProducer<byte[], byte[]> producer =
            new KafkaProducer<>(
                topic.createConfig(Map.of()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic(topic.topic(), 1, (short) 1))).all().get();
      byte[] heartbeatAsReading = encodeAvroLongs(1, 0, 0, 0, 0, 1, start, 0);
      byte[] readingAsHeartbeat = encodeAvroLongs(2, 1, 7, 1, 7, 1, start, 1, start, 1, 500);
      for (byte[] value : List.of(heartbeatAsReading, readingAsHeartbeat))
        producer.send(new ProducerRecord<>(topic.topic(), value)).get();
    }
    String fields =
        Stream.of("meter_id", "feeder_id", "timestamp", "received_at", "energy_milliwh")
            .map(name -> "{'name':'%s','type':['null','long']}".formatted(name))
            .collect(Collectors.joining(","));
    String heartbeat = "{'type':'record','name':'Heartbeat','fields':[%s]}".formatted(fields);
    String union = "[%s,%s]".formatted(heartbeat.replace("Heartbeat", "Reading"), heartbeat);
    HttpServer registry =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String schema = exchange.getRequestURI().getPath().endsWith("/1") ? union : heartbeat;
            byte[] body =
                "{\"schema\":\"%s\"}".formatted(schema.replace("'", "\\\"")).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    registry.start();
    Path output = directory.resolve("output");
    String input =
        topic
            + "?format=confluent-avro&registry=http://127.0.0.1:"
            + registry.getAddress().getPort();
    try {
      runWeir(buildRunCommand(List.of("--input", input, "--output", output), "50ms"), "--bounded")
          .assertSuccess();
    } finally {
      registry.stop(0);
    }

    assertThat(readRows(output, RowStream.REJECTED)).isEmpty();
    assertThat(readRows(output, RowStream.BILLING))
        .singleElement()
        .asString()
        .contains("meter_id=7 ", "=500 ");
  }

  private static byte[] encodeAvroLongs(int schemaId, long... numbers) {
    ByteBuffer buffer = ByteBuffer.allocate(5 + 10 * numbers.length).put((byte) 0).putInt(schemaId);
    for (long number : numbers) ByteUtils.writeVarlong(number, buffer);
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  @Test
  void filesToPostgres() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      String address = "127.0.0.1:" + postgres.getPort();
      Path passwordFile =
          Files.writeString(
              directory.resolve("pgpass"), address + ":*:*:" + postgres.getPassword());
      Map<String, String> environment = Map.of("PGPASSFILE", passwordFile.toString());
      List<Object> flags =
          List.of(
              "--input",
              sharedDirectory.resolve("csv"),
              "--output",
              "postgresql://%s@%s/postgres".formatted(postgres.getUser(), address),
              LIMIT);
      try (WeirProcess job =
          startWeirWithEnvironment(environment, buildRunCommand(flags, "100ms"))) {
        job.waitForExit().assertSuccess();
      }
      try (WeirProcess verifier = startWeirWithEnvironment(environment, "verify", flags)) {
        verifier.waitForExit().assertSuccess();
      }
    }
  }

  @Test
  void filesToParquetDirectory() throws Exception {
    runAndVerifyJob(
        List.of(
            "--input",
            sharedDirectory.resolve("csv"),
            "--output",
            "parquet://" + directory.resolve("output")));
  }

  @Test
  void filesToIceberg() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      Path config =
          Files.writeString(
              directory.resolve("catalog.properties"), "jdbc.password=" + postgres.getPassword());
      String output =
          "iceberg://meters?catalog=postgresql://%s@127.0.0.1:%d/postgres&warehouse=%s&config=%s&partition=usage.window_start&commit_interval=200ms"
              .formatted(
                  postgres.getUser(), postgres.getPort(), directory.resolve("warehouse"), config);
      List<Object> flags = List.of("--input", sharedDirectory.resolve("csv"), "--output", output);
      runAndVerifyJob(flags);

      // The verifier must notice the rows that a stale committer would add again.
      try (IcebergCatalog catalog =
          new IcebergCatalog(IcebergLocation.parseLocation(output, Path::of))) {
        Table usage = catalog.findTable("usage").orElseThrow();
        try (CloseableIterable<FileScanTask> tasks = usage.newScan().planFiles()) {
          usage.newAppend().appendFile(tasks.iterator().next().file()).commit();
        }
      }
      assertThatThrownBy(() -> verifyOutput(flags, LIMIT)).hasMessageContaining("usage");
    }
  }

  @Test
  void outputIsExactAfterTwentyKills() throws Exception {
    Path output = directory.resolve("output");
    List<Object> flags = List.of("--input", resolveTopic("killed"), "--output", output, LIMIT);
    List<Object> command = buildRunCommand(flags, "20ms");
    Random random = new Random(1);
    int roundCount = 8;
    for (int kill = 0; kill < 20; kill++) {
      // Each run gets new input, so that it has work in progress however fast the machine is.
      generateLoad(
          "--output",
          resolveTopic("killed"),
          "--meters=3000",
          "--partitions=5",
          "--dirty=0.02",
          "--skew=0.3",
          "--first-round",
          kill * roundCount,
          "--rounds",
          roundCount);
      long publishedCount = countPublishedRecords(output);
      try (WeirProcess job = startWeir(command, "--parallelism", 1 + random.nextInt(7))) {
        boolean isKilledAtStart = random.nextInt(3) == 0;
        if (!isKilledAtStart) job.waitUntil(() -> countPublishedRecords(output) > publishedCount);
        Thread.sleep(random.nextInt(isKilledAtStart ? 2000 : 60));
      }
    }

    try (WeirProcess job = startWeir(command)) {
      waitUntilPublished(job, "killed", output);
    }
    verifyOutput(flags);
  }

  @Test
  void newPartitionStartsAtJobWatermark() throws Exception {
    String output = resolveTopic("grown-output");
    List<Object> flags = List.of("--input", resolveTopic("grown"), "--output", output);
    generateLoad(
        "--output",
        resolveTopic("grown"),
        "--meters=50",
        "--partitions=2",
        "--rounds=60",
        "--start=2027-01-04T10:00:00Z");
    long start = Instant.parse("2027-01-04T10:00:00Z").toEpochMilli();
    KafkaLocation topic = KafkaLocation.parseLocation(resolveTopic("grown"), null);
    try (WeirProcess job = startWeir(buildRunCommand(flags, "100ms"));
        Admin admin = Admin.create(topic.createConfig(Map.of()))) {
      for (long receivedAt : new long[] {start + 1_740_000, start + 1_800_000}) {
        sendReading(topic, 0, Reading.createHeartbeat(receivedAt));
        sendReading(topic, 1, Reading.createHeartbeat(receivedAt));
      }
      waitUntilPublished(job, "grown", output);

      admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(3))).all().get();
      sendReading(topic, 2, new Reading(1, 1, start, start, 5)); // On time by its own clock.
      job.waitUntil(() -> countPublishedRecords(output) == 50 * 60 + 5);

      Result lag = runTool(new LagCommand(), flags, "--duration=3s", "--warmup=2s");
      assertThat(lag.output()).contains("lag_seconds p50=");
    }

    verifyOutput(flags, "--clock-confirmation=1m");
    assertThat(readRows(output, RowStream.USAGE))
        .anyMatch(row -> row.startsWith("meter_id=1 window_start=" + start + " revision=1 "));
  }

  @Test
  void windowsStayOpenWhilePartitionHasNoClock() throws Exception {
    Path output = directory.resolve("output");
    List<Object> flags = List.of("--input", resolveTopic("stalled"), "--output", output);
    List<Object> load =
        List.of(
            "--output",
            resolveTopic("stalled"),
            "--meters=200",
            "--partitions=2",
            "--rounds=200",
            "--step=5m",
            "--dirty=0.1",
            "--shards=2");
    generateLoad(load, "--shard=0");
    try (WeirProcess job = startWeir(buildRunCommand(flags, "100ms"))) {
      waitUntilPublished(job, "stalled", output);
      verifyOutput(flags);
      generateLoad(load, "--shard=1");
      waitUntilPublished(job, "stalled", output);
    }
    verifyOutput(flags);
  }

  /** The bills of January get no further reading, and need more than one checkpoint. */
  @Test
  void importedStateContinuesInEachSink() throws Exception {
    String history =
        "generate://?meters=5000&rounds=200&partitions=4&skew=0.3&start=2027-01-30T00:00:00Z";
    String cluster = "--cluster=" + directory.resolve("cluster");
    String limit = "--feeder-limit-w=200000";
    List<Object> flags = List.of("--input", resolveTopic("aged"), limit);
    generateLoad(
        "--output",
        resolveTopic("aged"),
        "--history",
        history,
        "--rounds=70",
        "--dirty=0.02",
        "--late=0.02");
    Map<String, String> environment = Map.of("PGPASSFILE", directory.resolve("pgpass").toString());
    try (PostgresServer postgres = PostgresServer.start();
        var _ = startCluster(2, environment)) {
      Files.writeString(directory.resolve("pgpass"), "*:*:*:*:" + postgres.getPassword());
      runWeir(
              "state",
              "import",
              "meter",
              flags,
              "--output=unused",
              "--snapshots",
              directory.resolve("cluster/snapshots"),
              "--name=history",
              "--totals",
              history,
              "--windows",
              history,
              "--parallelism=3")
          .assertSuccess();
      List<String> outputs =
          List.of(
              resolveTopic("aged-output"),
              directory.resolve("output").toString(),
              "postgresql://%s@127.0.0.1:%d/postgres"
                  .formatted(postgres.getUser(), postgres.getPort()));
      for (String output : outputs) {
        runWeir(
                "submit",
                "meter",
                cluster,
                "--name=aged" + outputs.indexOf(output),
                flags,
                "--output",
                output,
                "--from-import=history",
                "--parallelism=5",
                "--bounded",
                "--wait")
            .assertSuccess();
        try (WeirProcess verifier =
            startWeirWithEnvironment(
                environment, "verify", flags, "--output", output, "--history", history)) {
          verifier.waitForExit().assertSuccess();
        }
      }
    }

    assertThat(OutputReader.openOutput(resolveTopic("aged-output"), null).readCommits())
        .extracting(Commit::isComplete)
        .startsWith(false)
        .endsWith(true);
  }

  /** Each parallelism closes windows, and revises windows that the earlier ones have archived. */
  @Test
  void rescalesFrom16To64To5Tasks() throws Exception {
    String cluster = "--cluster=" + directory.resolve("cluster");
    String output = resolveTopic("rescaled-output");
    List<Object> flags = List.of("--input", resolveTopic("rescaled"), "--output", output, LIMIT);
    List<Object> load =
        List.of(
            "--output",
            resolveTopic("rescaled"),
            "--meters=2000",
            "--partitions=9",
            "--dirty=0.05",
            "--skew=0.3",
            "--late=0.02",
            "--late-span=1h",
            "--rounds=80");
    generateLoad(load);
    try (var _ = startCluster(3)) {
      try (WeirProcess job =
          startWeir(
              "submit",
              "meter",
              cluster,
              flags,
              "--parallelism=16",
              "--checkpoint-interval=500ms",
              "--wait")) {
        int firstRound = 80;
        for (int parallelism : List.of(64, 5)) {
          waitUntilPublished(job, "rescaled", output);
          assertThat(
                  runWeir("rescale", "meter", cluster, "--parallelism", parallelism, "--json")
                      .output())
              .contains("\"parallelism\":" + parallelism);
          generateLoad(load, "--first-round", firstRound);
          firstRound += 80;
        }
        waitUntilPublished(job, "rescaled", output);
      }
    }

    verifyOutput(flags);
  }

  private void runAndVerifyJob(List<Object> sharedFlags, Object... runFlags) throws Exception {
    runWeir(buildRunCommand(sharedFlags, "50ms"), LIMIT, runFlags).assertSuccess();
    verifyOutput(sharedFlags, LIMIT);
  }

  private List<Object> buildRunCommand(List<Object> flags, String checkpointInterval) {
    return List.of(
        "run",
        "meter",
        flags,
        "--directory",
        directory.resolve("state"),
        "--checkpoint-interval=" + checkpointInterval);
  }

  /** Starts a cluster in the subdirectory {@code cluster}. Closing the result stops it. */
  private AutoCloseable startCluster(int workerCount) throws Exception {
    return startCluster(workerCount, Map.of());
  }

  private AutoCloseable startCluster(int workerCount, Map<String, String> environment)
      throws Exception {
    String directoryFlag = "--directory=" + directory.resolve("cluster");
    try (WeirProcess start =
        startWeirWithEnvironment(
            environment,
            "cluster",
            "start",
            directoryFlag,
            "--workers=" + workerCount,
            "--worker-memory=1g")) {
      start.waitForExit().assertSuccess();
    }
    return () -> runWeir("cluster", "stop", directoryFlag).assertSuccess();
  }

  private static String resolveTopic(String name) {
    return "kafka://" + kafka.getBootstrapServers() + "/" + name;
  }

  private static void waitUntilPublished(WeirProcess job, String topic, Object output)
      throws Exception {
    KafkaLocation input = KafkaLocation.parseLocation(resolveTopic(topic), null);
    job.waitUntil(() -> countPublishedRecords(output) == input.sumEndOffsets());
  }

  private static void sendReading(KafkaLocation topic, int partition, Reading reading)
      throws Exception {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            topic.createConfig(Map.of()), new ByteArraySerializer(), new ByteArraySerializer())) {
      producer
          .send(
              new ProducerRecord<>(
                  topic.topic(), partition, null, RecordEncoding.PROTOBUF.encodeReading(reading)))
          .get();
    }
  }
}
