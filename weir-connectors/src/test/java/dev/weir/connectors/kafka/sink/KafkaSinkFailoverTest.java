package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARDS;
import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.ChunkIterator;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.ShardWriter;
import dev.weir.api.sink.Sink;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.CommittedRecordReader;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sink against three brokers, over TLS with SASL. */
@Timeout(240)
class KafkaSinkFailoverTest {
  private static final int BROKER_COUNT = 3;
  private static final String PASSWORD = "test-password";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required ";

  /** By this chunk, earlier batches are acknowledged and others are in flight. */
  private static final int FAULT_CHUNK_INDEX = 8;

  @TempDir private static Path directory;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startBrokers() throws Exception {
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=broker",
                "-ext",
                "SAN=ip:127.0.0.1",
                "-keystore",
                getKeyStorePath(),
                "-storepass",
                PASSWORD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    cluster =
        KafkaCluster.createBuilder(directory.resolve("kafka"))
            .setBrokerCount(BROKER_COUNT)
            .addListener("SECURE", "SASL_SSL")
            .addProperties(
                Map.of(
                    "ssl.keystore.location",
                    getKeyStorePath(),
                    "ssl.keystore.password",
                    PASSWORD,
                    "sasl.enabled.mechanisms",
                    "PLAIN",
                    "listener.name.secure.plain.sasl.jaas.config",
                    LOGIN_MODULE + "user_weir=\"" + PASSWORD + "\";",
                    "min.insync.replicas",
                    "1", // The default, which the sink raises for its topics.
                    "broker.heartbeat.interval.ms",
                    "250",
                    "broker.session.timeout.ms",
                    "3000"))
            .start();
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  @AfterAll
  static void stopBrokers() {
    admin.close();
    cluster.close();
  }

  /** Over the three rounds, each partition leader and each transaction coordinator is killed. */
  @Test
  void completesTransactionsWhileEachBrokerIsKilledInTurn() throws Exception {
    List<TestOutput> outputs =
        List.of(createOutput("direct", PASSWORD), createOutput("producer", PASSWORD));
    for (TestOutput output : outputs) {
      output.prepareStreams();
      output.limitBatchSize(admin);
    }
    try (SinkSession directSession = outputs.getFirst().openSession(1);
        SinkSession producerSession = outputs.getLast().openSession(1);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int brokerIndex = 0; brokerIndex < BROKER_COUNT; brokerIndex++) {
        waitUntilReplicasAreInSync(outputs);
        long checkpoint = brokerIndex + 1L;
        CyclicBarrier killBarrier =
            new CyclicBarrier(outputs.size() * SHARDS.size(), cluster.getBroker(brokerIndex)::kill);
        List<SinkTransaction> transactions =
            List.of(
                directSession.beginTransaction(createCommit(checkpoint), TestOutput.ROW_COUNTS),
                producerSession.beginTransaction(createCommit(checkpoint), TestOutput.ROW_COUNTS));
        List<Callable<Void>> writes = new ArrayList<>();
        for (SinkTransaction transaction : transactions) {
          for (Shard shard : SHARDS) {
            ChunkIterator chunks =
                insertBarrier(
                    outputs.getFirst().stageShard(checkpoint, shard.index()), killBarrier);
            writes.add(
                () -> {
                  transaction.writeShard(shard, chunks);
                  return null;
                });
          }
        }
        for (Future<Void> write : executor.invokeAll(writes)) write.get();
        for (SinkTransaction transaction : transactions) transaction.commitTransaction();
        assertThat(cluster.getBroker(brokerIndex).isAlive()).isFalse();
        cluster.getBroker(brokerIndex).restart();
      }
    }
    for (TestOutput output : outputs) output.assertPublished(1, 2, 3);
  }

  @Test
  void opensSessionsAndWritersWhileBootstrapServerIsDown() throws Exception {
    String firstServer = cluster.getBootstrapServers("SECURE").split(",", -1)[0];
    TestOutput direct = createOutput(firstServer, "direct", PASSWORD);
    List<TestOutput> outputs = List.of(direct, createOutput(firstServer, "producer", PASSWORD));
    direct.createSink().warmUpWriter(); // An earlier attempt of the secondary worker.
    Sink secondarySink = direct.createSink();
    secondarySink.warmUpWriter();
    for (TestOutput output : outputs) {
      output.prepareStreams();
      output.keepSink();
      output.publishInNewSession(1);
    }
    waitUntilReplicasAreInSync(outputs);
    cluster.getBroker(0).kill();
    try {
      for (TestOutput output : outputs) output.publishInNewSession(2);
      try (SinkSession session = direct.openSession(1)) {
        SinkTransaction transaction = direct.writeCheckpoint(session, 3, 0);
        try (ShardWriter writer =
            secondarySink.openWriter(transaction.getSharedHandle().orElseThrow())) {
          direct.writeShards(writer, 3, 0, SHARDS.size());
        }
        transaction.commitTransaction();
      }
    } finally {
      cluster.getBroker(0).restart();
      waitUntilReplicasAreInSync(outputs);
    }
    direct.assertPublished(1, 2, 3);
    outputs.getLast().assertPublished(1, 2);
  }

  @Test
  void writesSharedTransactionAndFencesItsWriter() throws IOException {
    TestOutput output = createOutput("direct", PASSWORD);
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 0);
      try (ShardWriter writer =
          output.createSink().openWriter(transaction.getSharedHandle().orElseThrow())) {
        output.writeShards(writer, 1, 0, SHARDS.size());
        transaction.commitTransaction();
        assertThatThrownBy(() -> output.writeShards(writer, 2, 0, 1))
            .isInstanceOf(FencedException.class);
      }
    }
    output.assertPublished(1);
  }

  /** The writer has never asked for metadata, so only the handle can tell it the codec. */
  @Test
  void compressesReplicatedRowsWithZstd() throws IOException {
    TestOutput output = createOutput("direct", PASSWORD);
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, 1);
      try (ShardWriter writer =
          output.createSink().openWriter(transaction.getSharedHandle().orElseThrow())) {
        output.writeShards(writer, 1, 1, SHARDS.size());
      }
      transaction.commitTransaction();
    }
    KafkaLocation location =
        KafkaLocation.parseLocation(
            "kafka://" + cluster.getBootstrapServers() + "/" + output.prefix);
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      for (Shard shard : SHARDS) {
        TopicPartition partition = new TopicPartition(output.prefix + ".rows", shard.index());
        assertThat(
                new CommittedRecordReader(client)
                    .readUncommittedBatch(partition, 0)
                    .compressionType())
            .isEqualTo(CompressionType.ZSTD);
      }
    }
    output.assertPublished(1);
  }

  @Test
  void createsReplicatedTopicsThatNeedTwoReplicas() throws Exception {
    TestOutput output = createOutput("direct", PASSWORD);
    output.prepareStreams();
    output.openSession(1).close();
    waitUntilReplicasAreInSync(List.of(output));
    assertThat(output.readTopicConfig(admin, "rows", "min.insync.replicas")).isEqualTo("2");
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isEqualTo("1");
  }

  @ForBothWriters
  void haltsOnWrongPasswordWithoutShowingIt(String writer) throws IOException {
    TestOutput output = createOutput(writer, "wrong-secret");
    assertThatThrownBy(() -> output.openSession(1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageNotContaining("wrong-secret");
  }

  private static ChunkIterator insertBarrier(ChunkIterator chunks, CyclicBarrier barrier) {
    AtomicInteger chunkIndex = new AtomicInteger();
    return () -> {
      if (chunkIndex.getAndIncrement() == FAULT_CHUNK_INDEX) {
        try {
          barrier.await(1, TimeUnit.MINUTES);
        } catch (Exception exception) {
          throw new IOException(exception);
        }
      }
      return chunks.readChunk();
    };
  }

  private static void waitUntilReplicasAreInSync(List<TestOutput> outputs) throws Exception {
    List<String> topics = new ArrayList<>(List.of("__transaction_state"));
    outputs.forEach(
        output -> topics.addAll(List.of(output.prefix + ".rows", output.prefix + ".commits")));
    waitUntil(
        () ->
            admin.describeTopics(topics).allTopicNames().get().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> partition.isr().size() == BROKER_COUNT));
  }

  private static TestOutput createOutput(String writer, String password) throws IOException {
    return createOutput(cluster.getBootstrapServers("SECURE"), writer, password);
  }

  private static TestOutput createOutput(String sinkServers, String writer, String password)
      throws IOException {
    TestOutput output = new TestOutput(sinkServers, cluster.getBootstrapServers(), writer);
    Path configFile =
        Files.writeString(
            directory.resolve(output.prefix + ".properties"),
            """
        security.protocol=SASL_SSL
        ssl.truststore.location=%s
        ssl.truststore.password=%s
        sasl.mechanism=PLAIN
        sasl.jaas.config=%s username="weir" password="%s";
        """
                .formatted(getKeyStorePath(), PASSWORD, LOGIN_MODULE, password));
    output.flags.put("kafka-config", configFile.toString());
    return output;
  }

  private static String getKeyStorePath() {
    return directory.resolve("broker.p12").toString();
  }
}
