package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static dev.weir.connectors.kafka.sink.TestOutput.createCommit;
import static dev.weir.connectors.kafka.sink.TestOutput.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.FencedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.Shard;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.Account;
import dev.weir.connectors.SinkFixtures;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.TestOutput.Row;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.connectors.kafka.sink.transaction.TransactionCoordinatorClient;
import dev.weir.connectors.kafka.sink.writer.TransactionHandle;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sink against one broker, which it reaches through a {@link RequestProxy}. */
@Timeout(120)
class KafkaSinkTest {
  private static RequestProxy proxy;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    proxy = new RequestProxy();
    cluster =
        proxy.startBroker(
            directory,
            Map.of(
                "transaction.max.timeout.ms",
                "600000", // Below the sink's default timeout.
                "transaction.abort.timed.out.transaction.cleanup.interval.ms",
                "100"));
    admin = TestOutput.createAdmin(cluster);
  }

  @AfterAll
  static void stopBroker() throws IOException {
    admin.close();
    proxy.close();
    cluster.close();
  }

  abstract static class ProxiedScenarios extends TransactionScenarios {
    @Override
    TestOutput prepareOutput(String writer) throws IOException {
      return createPreparedOutput(writer);
    }

    @Override
    RequestProxy getProxy() {
      return proxy;
    }

    @Override
    Admin getAdmin() {
      return admin;
    }
  }

  @Nested
  class TransactionVersion0 extends ProxiedScenarios {
    @BeforeAll
    static void selectVersion() throws Exception {
      setTransactionVersion(0);
    }
  }

  @Nested
  class TransactionVersion2 extends ProxiedScenarios {
    @BeforeAll
    static void selectVersion() throws Exception {
      setTransactionVersion(2);
    }
  }

  /** Each checkpoint takes a 16-bit producer epoch, so at 10 s they run out every 4 days. */
  @Test
  @Timeout(300)
  void continuesWhenProducerEpochsAreExhausted() throws IOException {
    TestOutput output = createPreparedOutput("direct");
    KafkaLocation location =
        KafkaLocation.parseLocation(
            "kafka://" + cluster.getBootstrapServers() + "/" + output.prefix);
    long firstProducerId;
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      TransactionCoordinatorClient coordinator =
          new TransactionCoordinatorClient(client, "weir-" + output.prefix, Duration.ofMinutes(1));
      while (coordinator.getProducer().epoch() < Short.MAX_VALUE - 4) coordinator.advanceEpoch();
      firstProducerId = coordinator.getProducer().id();
    }
    try (SinkSession session = output.openSession(1)) {
      for (int checkpoint = 1; checkpoint <= 4; checkpoint++)
        output.publishCheckpoint(session, checkpoint);
      SinkTransaction last = output.writeCheckpoint(session, 5, SHARD_COUNT);
      TransactionHandle handle =
          TransactionHandle.decodeHandle(last.getSharedHandle().orElseThrow());
      assertThat(handle.producer().id()).isNotEqualTo(firstProducerId);
      last.commitTransaction();
    }
    output.assertPublished(1, 2, 3, 4, 5);
  }

  @Test
  void createsTopicsOnlyWhenPreparingAndKeepsTheirPartitionCount() throws Exception {
    TestOutput output = createOutput("direct");
    assertThat(output.createSink().readLastCommit()).isEmpty();
    assertThat(admin.listTopics().names().get()).noneMatch(name -> name.startsWith(output.prefix));
    assertThat(output.prepareStreams()).isEqualTo(Map.of("rows", SHARD_COUNT));
    output.flags.put("output-partitions", "7");
    assertThat(output.prepareStreams()).isEqualTo(Map.of("rows", SHARD_COUNT));
  }

  @Test
  void continuesWithTheOtherWriterAndPublishesEmptyCheckpoint() throws IOException {
    TestOutput output = createPreparedOutput("producer");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
    }
    output.flags.put("kafka-writer", "direct");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 2);
      output.assertPublished(1, 2);
      session.beginTransaction(createCommit(3), Map.of()).commitTransaction();
    }
    assertThat(output.createSink().readLastCommit()).contains(createCommit(3));
  }

  /** The topic's limit splits the batch, which copies its records. */
  @ForBothWriters
  void writesNullsAndTombstones(String writer) throws Exception {
    TestOutput output = createOutput(writer);
    createTopic(output, "rows", Map.of("max.message.bytes", "2000"));
    output.prepareStreams();
    List<Account> rows = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    String json =
        "{\"id\":%d,\"region\":\"north\",\"opened\":\"1970-01-01T00:00:00Z\",\"credit\":%s,\"paid\":%s}";
    for (int id = 0; id < 900; id += 3) {
      rows.addAll(
          List.of(
              Account.createUpsert(id, 0L),
              Account.createUpsert(id + 1, null),
              Account.createDelete(id + 2)));
      expected.add(id + "=" + json.formatted(id, 0, "\"1970-01-01T00:00:00Z\""));
      expected.add((id + 1) + "=" + json.formatted(id + 1, null, null));
      expected.add((id + 2) + "=null");
    }
    expected.add("north={\"region\":\"north\",\"id\":5,\"weir_deleted\":true}");

    try (SinkSession session = output.openSession(1)) {
      publishAccounts(output, session, 1, Account.createStream("id"), rows);
      publishAccounts(
          output,
          session,
          2,
          Account.createStream("region", "id"),
          List.of(Account.createDelete(5)));
    }

    assertThat(output.readTopic("rows"))
        .extracting(record -> record.key() + "=" + record.value())
        .isEqualTo(expected);
    try (SinkSession session = output.openSession(2)) {
      assertThat(session.getLastCommit()).contains(createCommit(2));
    }
  }

  private static void publishAccounts(
      TestOutput output,
      SinkSession session,
      long checkpoint,
      OutputSchema<Account> stream,
      List<Account> rows)
      throws IOException {
    Shard shard = new Shard("rows", 0);
    SinkTransaction transaction =
        session.beginTransaction(createCommit(checkpoint), Map.of(shard, (long) rows.size()));
    transaction.writeShard(
        shard, SinkFixtures.encodeRows(output.createSink(), stream, checkpoint, rows));
    transaction.commitTransaction();
  }

  @ForBothWriters
  void haltsOnRowAboveTopicLimitAndSplitsChunksOnceItFits(String writer) throws Exception {
    TestOutput output = createOutput(writer);
    createTopic(output, "rows", Map.of("max.message.bytes", "20000"));
    output.prepareStreams();
    Random random = new Random(1);
    List<Row> rows =
        IntStream.range(0, 500)
            .mapToObj(id -> new Row(id, TestOutput.generateText(random, id == 400 ? 30_000 : 400)))
            .toList();
    assertThatThrownBy(() -> publishRows(output, rows))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(output.prefix + ".rows", "max.message.bytes=20000");
    output.setTopicConfig(admin, "rows", "max.message.bytes", "40000");
    publishRows(output, rows);
    assertThat(output.readTopic("rows"))
        .isEqualTo(rows.stream().map(row -> TestOutput.createExpectedRecord(0, row, 1)).toList());
  }

  @ForBothWriters
  void splitsChunkThatExceedsTopicLimitAfterBrokerDecompressesIt(String writer) throws Exception {
    TestOutput output = createOutput(writer);
    createTopic(
        output, "rows", Map.of("max.message.bytes", "20000", "compression.type", "uncompressed"));
    output.prepareStreams();
    List<Row> rows = IntStream.range(0, 500).mapToObj(id -> new Row(id, "a".repeat(400))).toList();

    assertThatThrownBy(() -> publishRows(output, List.of(new Row(0, "a".repeat(30_000)))))
        .isInstanceOf(JobHaltedException.class);
    publishRows(output, rows);

    assertThat(output.readTopic("rows"))
        .isEqualTo(rows.stream().map(row -> TestOutput.createExpectedRecord(0, row, 1)).toList());
  }

  @Test
  void createsUnreplicatedTopicsThatSyncEachBatch() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    for (String streamName : List.of("rows", "commits")) {
      assertThat(output.readTopicConfig(admin, streamName, "flush.messages")).isEqualTo("1");
    }
  }

  @Test
  void syncsExistingTopicsAtSubmissionAndAfterRecovery() throws Exception {
    TestOutput output = createOutput("direct");
    createTopic(output, "rows", Map.of());
    output.prepareStreams();
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isEqualTo("1");
    output.setTopicConfig(admin, "commits", "flush.messages", "1000");
    output.openSession(1).close();
    assertThat(output.readTopicConfig(admin, "commits", "flush.messages")).isEqualTo("1");
  }

  @Test
  void leavesTopicsUnsyncedIfSyncIsOff() throws Exception {
    TestOutput output = createOutput("direct");
    output.flags.put("kafka-sync", "off");
    output.prepareStreams();
    output.publishInNewSession(1);
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isNotEqualTo("1");
  }

  @Test
  void refusesRowsWithoutCommitRecord() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (var producer = output.beginStockTransaction("other")) {
      producer.send(new ProducerRecord<>(output.prefix + ".rows", "row")).get();
      producer.commitTransaction();
    }
    waitUntil(() -> !output.readTopic("rows").isEmpty());
    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("has no commit record");
    assertThatThrownBy(() -> output.openSession(1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("has no commit record");
  }

  @Test
  void haltsWhenCommitRecordsWereDeleted() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      session.beginTransaction(createCommit(1), Map.of()).commitTransaction();
    }
    admin
        .deleteRecords(
            Map.of(
                new TopicPartition(output.prefix + ".commits", 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    assertThatThrownBy(output.createSink()::readLastCommit)
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("were deleted");
    assertThatThrownBy(() -> output.openSession(1)).isInstanceOf(JobHaltedException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "commits,retention.ms,86400000",
    "commits,retention.bytes,1000000",
    "commits,cleanup.policy,compact",
    "rows,cleanup.policy,compact"
  })
  void refusesTopicThatWouldLoseRecords(String streamName, String key, String value)
      throws Exception {
    TestOutput output = createOutput("direct");
    createTopic(output, streamName, Map.of(key, value));
    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(key + "=" + value);
  }

  @Test
  void findsLastCommitBehindOpenAndAbortedTransactionsOfOtherProducers() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, 1);
    }
    try (var producer = output.beginStockTransaction("other");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      for (int index = 0; index < 30; index++) {
        producer.send(new ProducerRecord<>(output.prefix + ".commits", "aborted")).get();
      }
      Future<Optional<CommitRecord>> lastCommit =
          executor.submit(
              () -> {
                try (SinkSession session = output.openSession(1)) {
                  return session.getLastCommit();
                }
              });
      assertThatThrownBy(() -> lastCommit.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      producer.abortTransaction();
      assertThat(lastCommit.get()).contains(createCommit(1));
    }
  }

  @ForBothWriters
  void refusesCommitAfterCommitRecordThatTheSessionHasNotRead(String writer) throws Exception {
    TestOutput output = createPreparedOutput(writer);
    try (SinkSession session = output.openSession(1);
        var producer = output.beginStockTransaction("other")) {
      output.publishCheckpoint(session, 1);
      producer.send(new ProducerRecord<>(output.prefix + ".commits", "other")).get();
      producer.commitTransaction();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 2))
          .isInstanceOf(FencedException.class)
          .hasMessageContaining("Another writer has committed");
    }
    assertThat(output.readTopic("rows")).isNotEmpty().allMatch(row -> row.checkpoint().equals("1"));
  }

  @Test
  void failsWhenBrokerStopsAnswering() throws Exception {
    TestOutput directOutput = createPreparedOutput("direct");
    TestOutput producerOutput = createPreparedOutput("producer");
    try (SinkSession directSession = directOutput.openSession(1);
        SinkSession producerSession = producerOutput.openSession(1);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Callable<Void>> calls = new ArrayList<>();
      for (SinkTransaction transaction :
          List.of(
              directOutput.writeCheckpoint(directSession, 1, 1),
              producerOutput.writeCheckpoint(producerSession, 1, 1))) {
        calls.add(
            () -> {
              directOutput.writeShards(transaction, 1, 1, SHARD_COUNT);
              return null;
            });
      }
      directOutput.createSink().checkReachable(List.of(TestOutput.STREAM));
      calls.add(
          () -> {
            directOutput.createSink().checkReachable(List.of(TestOutput.STREAM));
            return null;
          });
      proxy.setDiscardingRequests(true);
      for (Future<Void> call : executor.invokeAll(calls)) {
        assertThatThrownBy(call::get)
            .cause()
            .isExactlyInstanceOf(IOException.class)
            .hasMessageFindingMatch("(within|no progress for) \\d+ s");
      }
    } finally {
      proxy.setDiscardingRequests(false);
    }
    directOutput.assertPublished();
    producerOutput.assertPublished();
  }

  @ParameterizedTest
  @CsvSource({
    "kafka-writer,fast",
    "output-partitions,0",
    "output-partitions,1025",
    "kafka-transaction-timeout,2d"
  })
  void refusesInvalidFlag(String name, String value) {
    TestOutput output = createOutput("direct");
    output.flags.put(name, value);
    assertThatThrownBy(output::createSink)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("--" + name + "=" + value);
  }

  private static TestOutput createOutput(String writer) {
    return new TestOutput(proxy.getAddress(), cluster.getBootstrapServers(), writer);
  }

  private static TestOutput createPreparedOutput(String writer) throws IOException {
    TestOutput output = createOutput(writer);
    output.prepareStreams();
    return output;
  }

  private static void publishRows(TestOutput output, List<Row> rows) throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.writeRows(session, 1, rows).commitTransaction();
    }
  }

  private static void createTopic(TestOutput output, String streamName, Map<String, String> config)
      throws Exception {
    admin
        .createTopics(
            List.of(new NewTopic(output.prefix + "." + streamName, 1, (short) 1).configs(config)))
        .all()
        .get();
  }

  private static void setTransactionVersion(int version) throws Exception {
    FeatureUpdate.UpgradeType type =
        version == 0 ? FeatureUpdate.UpgradeType.SAFE_DOWNGRADE : FeatureUpdate.UpgradeType.UPGRADE;
    admin
        .updateFeatures(
            Map.of("transaction.version", new FeatureUpdate((short) version, type)),
            new UpdateFeaturesOptions())
        .all()
        .get();
    waitUntil(
        () -> {
          FinalizedVersionRange range =
              admin
                  .describeFeatures()
                  .featureMetadata()
                  .get()
                  .finalizedFeatures()
                  .get("transaction.version");
          return version == (range == null ? 0 : range.maxVersionLevel());
        });
  }

  @Test
  void commitsNoRowsThatKafkaHasDeleted() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    output.lastUncertainCheckpoint = 0;
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, TestOutput.SHARD_COUNT);
      deleteFirstRow(output);
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has deleted rows of checkpoint 1");
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void commitsNoRowsThatKafkaDeletesDuringSlowWriteOfCommitRecord() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, TestOutput.SHARD_COUNT);
      // The commit record is the only write between the check of the rows and the commit.
      proxy.setProduceResponder(
          _ -> {
            deleteFirstRowAndWait(output);
            return null;
          });
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("before their commit");
    } finally {
      proxy.setProduceResponder(null);
    }
    output.publishInNewSession(1);
    output.assertPublished(1);
  }

  @Test
  void haltsIfKafkaDeletesRowsDuringSlowCommit() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      SinkTransaction transaction = output.writeCheckpoint(session, 1, TestOutput.SHARD_COUNT);
      var _ =
          proxy
              .injectFault(ApiKeys.END_TXN, RequestProxy.Fault.DROP_REQUEST)
              .thenRun(() -> deleteFirstRowAndWait(output));
      assertThatThrownBy(transaction::commitTransaction)
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("consumers may have missed them");
    }

    // The next session knows only what Kafka has, like one after a kill.
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isTrue();
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(JobHaltedException.class)
          .hasMessageContaining("--accept-lost-rows 1");
    }
    output.flags.put("accept-lost-rows", "1");
    try (SinkSession session = output.openSession(1)) {
      assertThat(session.isLastCommitPartial()).isFalse();
    }
    // A checkpoint that is recorded as published is not questioned.
    output.flags.remove("accept-lost-rows");
    output.publishInNewSession(2);
  }

  private static void deleteFirstRowAndWait(TestOutput output) {
    deleteFirstRow(output);
    CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(1_100, TimeUnit.MILLISECONDS))
        .join();
  }

  @Test
  void noticesRemovalOfFlushSettingWhileSessionIsOpen() throws Exception {
    TestOutput output = createPreparedOutput("direct");
    try (SinkSession session = output.openSession(1)) {
      output.setTopicConfig(admin, "rows", "flush.messages", "1000");
      Thread.sleep(KafkaSinkSession.SYNC_CHECK_PERIOD);
      assertThatThrownBy(() -> output.publishCheckpoint(session, 1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("no longer has flush.messages=1");
    }
    output.publishInNewSession(1);
    assertThat(output.readTopicConfig(admin, "rows", "flush.messages")).isEqualTo("1");
  }

  private static void deleteFirstRow(TestOutput output) {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(output.prefix + ".rows", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  @Test
  void newProcessFindsItsClusterBehindAnAddressOfAnother(@TempDir Path directory)
      throws IOException {
    TestOutput output = createPreparedOutput("direct");
    output.publishInNewSession(1);
    try (KafkaCluster other = KafkaCluster.start(directory)) {
      String servers = other.getBootstrapServers() + "," + proxy.getAddress();
      TestOutput resumed =
          new TestOutput(output.prefix, servers, cluster.getBootstrapServers(), "direct");
      assertThat(resumed.createSink().readLastCommit()).contains(TestOutput.createCommit(1));
      resumed.publishInNewSession(2);
    }
    output.assertPublished(1, 2);
  }

  @Test
  void waitsWhileTheLastMarkerIsAboveTheHighWatermark() throws IOException {
    TestOutput output = createPreparedOutput("direct");
    output.publishInNewSession(1);
    proxy.setResponseEditor(
        response -> {
          if (!(response instanceof ListOffsetsResponse offsets)) return;
          offsets.topics().stream()
              .filter(topic -> topic.name().equals(output.prefix + ".rows"))
              .flatMap(topic -> topic.partitions().stream())
              .forEach(partition -> partition.setOffset(Math.max(0, partition.offset() - 1)));
        });
    try {
      assertThatThrownBy(() -> output.openSession(1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("too few in-sync replicas");
    } finally {
      proxy.setResponseEditor(null);
    }
    output.publishInNewSession(2);
    output.assertPublished(1, 2);
  }
}
