package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * One broker with default settings that loses power. It keeps the rows, which it syncs, but loses
 * any tail of the transaction log and any of the last transaction's markers.
 */
@Timeout(600)
class TransactionRecoveryTest {
  private static final int TRANSACTION_LOG_PARTITION_COUNT = 101;
  private static final long SEED = Long.getLong("seed", 20270108);
  private static final int OUTPUT_COUNT = 40;
  private static final int POWER_LOSS_COUNT = 3;

  /** Carries the broker's requests to itself, among them the markers. */
  private static RequestProxy proxy;

  private static KafkaCluster cluster;
  private static BrokerLogs logs;
  private static Admin admin;

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    proxy = new RequestProxy();
    cluster =
        proxy.startBroker(
            directory,
            Map.of(
                "inter.broker.listener.name",
                "PROXIED",
                "transaction.state.log.num.partitions",
                "" + TRANSACTION_LOG_PARTITION_COUNT,
                "producer.id.expiration.check.interval.ms",
                "100",
                "broker.heartbeat.interval.ms",
                "250",
                "broker.session.timeout.ms",
                "2000"));
    logs = new BrokerLogs(cluster.getBroker(0));
    admin = TestOutput.createAdmin(cluster);
  }

  @AfterAll
  static void stopBroker() throws IOException {
    admin.close();
    cluster.close();
    proxy.close();
  }

  @Test
  void publishesEachCheckpointOnceAfterRandomPowerLosses() throws Exception {
    Random random = new Random(SEED);
    List<TestOutput> outputs = new ArrayList<>();
    for (int index = 0; index < OUTPUT_COUNT; index++) {
      outputs.add(createOutput("random-" + index, index % 2 == 0 ? "direct" : "producer"));
    }
    long checkpoint = 0;
    for (int round = 0; round < POWER_LOSS_COUNT; round++) {
      checkpoint += 3;
      Map<Path, Long> syncedSizes = round == 0 ? Map.of() : logs.readLogSizes(TRANSACTION_LOG);
      Map<Path, Long> sizes = new HashMap<>();
      for (TestOutput output : outputs) {
        try (SinkSession session = output.openSession(1)) {
          publishUpTo(output, session, checkpoint - 1);
          if (random.nextInt(4) == 0) {
            output.writeCheckpoint(session, checkpoint, random.nextInt(SHARD_COUNT + 1));
          } else {
            output.publishCheckpoint(session, checkpoint);
            for (Path segment : listSegments(output)) {
              if (random.nextBoolean()) sizes.put(segment, computeTruncatedSize(segment, 1));
            }
          }
        }
        for (String suffix : List.of("", "#1", "#2").subList(0, round + 1)) {
          Path segment = getTransactionLog("weir-" + output.prefix + suffix);
          long size = computeTruncatedSize(segment, random.nextInt(random.nextBoolean() ? 8 : 30));
          sizes.merge(segment, Math.max(size, syncedSizes.getOrDefault(segment, 0L)), Math::min);
        }
      }
      logs.restartWithLogSizes(sizes);
    }
    for (TestOutput output : outputs) {
      try (SinkSession session = output.openSession(1)) {
        publishUpTo(output, session, checkpoint + 1);
      }
      output.assertPublished(LongStream.rangeClosed(1, checkpoint + 1).toArray());
    }
    assertThat(admin.listTransactions().all().get())
        .extracting(TransactionListing::transactionalId)
        .anyMatch(id -> id.matches("weir-random-\\d+#1"));
  }

  @ForBothWriters
  void completesPartialCommitAfterLossOfWholeTransactionLog(String writer) throws Exception {
    TestOutput output = createOutput("partial-" + writer, writer);
    output.publishInNewSession(1);
    loseTransactionLogAndMarkers(output);
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.getLastCommit()).contains(TestOutput.createCommit(1));
      output.publishCheckpoint(session, 2);
    }
    output.assertPublished(1, 2);
  }

  @Test
  void completesPartialCommitAfterProducerIdHasExpired() throws Exception {
    TestOutput output = createOutput("expired", "direct");
    output.publishInNewSession(1);
    loseTransactionLogAndMarkers(output);
    expireProducerIds(output);
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }

  @Test
  void keepsFirstIdAfterLossOfLastDecision() throws Exception {
    TestOutput output = createOutput("decision", "producer");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG);
      transaction.commitTransaction();
      logs.restartWithLogSizes(sizes);
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
    assertThat(readState("weir-" + output.prefix)).isEqualTo(TransactionState.EMPTY);
  }

  @Test
  void failsCommitThatCoordinatorHasConfirmedAndLost() throws Exception {
    TestOutput output = createOutput("confirmed", "direct");
    try (SinkSession session = output.openSession(1);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, SHARD_COUNT);
      Future<byte[]> markers = proxy.injectFault(ApiKeys.WRITE_TXN_MARKERS, Fault.HOLD_REQUEST);
      Future<?> commit =
          executor.submit(
              () -> {
                transaction.commitTransaction();
                return null;
              });
      markers.get();
      logs.restartWithLogSizes(Map.of(getTransactionLog("weir-" + output.prefix), 0L));
      assertThatThrownBy(commit::get).hasCauseInstanceOf(IOException.class);
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void usesFallbackIdUntilBrokerRestartReleasesBlockedId() throws Exception {
    TestOutput output = createOutput("blocked", "direct");
    String firstId = "weir-" + output.prefix;
    output.flags.put("kafka-transaction-timeout", "10s");
    long logSize;
    try (SinkSession session = output.openSession(1)) {
      output.writeCheckpoint(session, 1, 0);
      logSize = Files.size(getTransactionLog(firstId));
    }
    output.flags.remove("kafka-transaction-timeout");
    output.publishInNewSession(1);
    logs.restartWithLogSizes(Map.of(getTransactionLog(firstId), logSize));
    output.publishInNewSession(2);
    waitUntil(() -> readState(firstId) == TransactionState.PREPARE_ABORT);
    output.publishInNewSession(3);
    expireProducerIds(output);
    try (SinkSession staleSession = output.openSession(1)) {
      output.publishCheckpoint(staleSession, 4);
      assertThat(readState(firstId)).isEqualTo(TransactionState.PREPARE_ABORT);
      // After a kill, the broker would rebuild the expired producer ids from its logs.
      ProcessHandle.of(cluster.getBroker(0).getPid()).orElseThrow().destroy();
      var _ = cluster.getBroker(0).waitForExit();
      cluster.getBroker(0).restart();
      waitUntil(() -> readState(firstId) == TransactionState.COMPLETE_ABORT);
      output.publishInNewSession(5);
      loseTransactionLogAndMarkers(output);

      // The first id has not fenced the fallback, whose forgotten rows now follow the partial
      // commit.
      Map<Path, Long> sizes = logs.readLogSizes(TRANSACTION_LOG);
      output.writeCheckpoint(staleSession, 5, SHARD_COUNT);
      logs.restartWithLogSizes(sizes);
    }
    output.publishInNewSession(6);
    output.assertPublished(1, 2, 3, 4, 5, 6);
  }

  /** Only the first partition of rows keeps the last transaction's marker. */
  private static void loseTransactionLogAndMarkers(TestOutput output) throws IOException {
    Map<Path, Long> sizes = new HashMap<>(Map.of(getTransactionLog("weir-" + output.prefix), 0L));
    for (Path segment : listSegments(output).subList(1, SHARD_COUNT + 1)) {
      sizes.put(segment, computeTruncatedSize(segment, 1));
    }
    logs.restartWithLogSizes(sizes);
  }

  private static TestOutput createOutput(String prefix, String writer) throws IOException {
    TestOutput output =
        new TestOutput(
            prefix, cluster.getBootstrapServers(), cluster.getBootstrapServers(), writer);
    output.prepareStreams();
    return output;
  }

  private static void publishUpTo(TestOutput output, SinkSession session, long lastCheckpoint)
      throws IOException {
    long published = session.getLastCommit().map(CommitRecord::checkpoint).orElse(0L);
    while (published < lastCheckpoint) output.publishCheckpoint(session, ++published);
  }

  /** Returns the partitions of the rows, and then that of the commit records. */
  private static List<TopicPartition> listPartitions(TestOutput output) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (int index = 0; index < SHARD_COUNT; index++) {
      partitions.add(new TopicPartition(output.prefix + ".rows", index));
    }
    partitions.add(new TopicPartition(output.prefix + ".commits", 0));
    return partitions;
  }

  private static List<Path> listSegments(TestOutput output) {
    return listPartitions(output).stream()
        .map(partition -> logs.getSegment(partition.topic(), partition.partition()))
        .toList();
  }

  private static Path getTransactionLog(String transactionalId) {
    return logs.getSegment(
        TRANSACTION_LOG, Utils.abs(transactionalId.hashCode()) % TRANSACTION_LOG_PARTITION_COUNT);
  }

  private static TransactionState readState(String transactionalId) throws Exception {
    return admin
        .describeTransactions(List.of(transactionalId))
        .description(transactionalId)
        .get()
        .state();
  }

  private static void expireProducerIds(TestOutput output) throws Exception {
    alterProducerIdExpiration(AlterConfigOp.OpType.SET);
    waitUntil(
        () ->
            admin.describeProducers(listPartitions(output)).all().get().values().stream()
                .flatMap(partition -> partition.activeProducers().stream())
                .allMatch(producer -> producer.currentTransactionStartOffset().isPresent()));
    alterProducerIdExpiration(AlterConfigOp.OpType.DELETE);
  }

  private static void alterProducerIdExpiration(AlterConfigOp.OpType type) throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, ""),
                List.of(
                    new AlterConfigOp(new ConfigEntry("producer.id.expiration.ms", "1"), type))))
        .all()
        .get();
  }
}
