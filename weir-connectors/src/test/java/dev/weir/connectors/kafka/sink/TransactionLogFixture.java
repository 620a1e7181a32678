package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.BrokerLogs.computeTruncatedSize;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.sink.CommitRecord;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One broker whose transaction log and markers the tests truncate or delay. */
@Timeout(600)
abstract class TransactionLogFixture {
  private static final int TRANSACTION_LOG_PARTITION_COUNT = 101;
  static final long END_OFFSET = -1;
  static final long SEED = Long.getLong("seed", 20270108);
  private static final int OUTPUT_COUNT = 40;
  static final long SHARD_ROW_COUNT = TestOutput.ROW_COUNTS.get(TestOutput.SHARDS.getFirst());

  /** Carries the broker's requests to itself, among them the markers. */
  static RequestProxy proxy;

  static KafkaCluster cluster;
  static BrokerLogs logs;
  static Admin admin;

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

  /** Returns when the proxy holds the first request of {@code apiKey}. */
  static Future<?> commitUntilRequest(SinkTransaction transaction, ApiKeys apiKey)
      throws Exception {
    Future<byte[]> request = proxy.injectFault(apiKey, Fault.HOLD_REQUEST);
    FutureTask<Void> commit =
        new FutureTask<>(
            () -> {
              transaction.commitTransaction();
              return null;
            });
    Thread.ofPlatform().daemon().start(commit);
    request.get();
    return commit;
  }

  static List<TestOutput> createOutputs(String prefix) throws IOException {
    List<TestOutput> outputs = new ArrayList<>();
    for (int index = 0; index < OUTPUT_COUNT; index++) {
      outputs.add(createOutput(prefix + index, index % 2 == 0 ? "direct" : "producer"));
    }
    return outputs;
  }

  static TestOutput createOutput(String prefix, String writer) throws IOException {
    TestOutput output =
        new TestOutput(
            prefix, cluster.getBootstrapServers(), cluster.getBootstrapServers(), writer);
    output.prepareStreams();
    return output;
  }

  /** Returns the partitions of the rows, and then that of the commit records. */
  static List<TopicPartition> listPartitions(TestOutput output) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (int index = 0; index < SHARD_COUNT; index++) {
      partitions.add(new TopicPartition(output.prefix + ".rows", index));
    }
    partitions.add(new TopicPartition(output.prefix + ".commits", 0));
    return partitions;
  }

  static List<Path> listSegments(TestOutput output) {
    return listPartitions(output).stream()
        .map(partition -> logs.getSegment(partition.topic(), partition.partition()))
        .toList();
  }

  static Path getTransactionLog(String transactionalId) {
    return logs.getSegment(
        TRANSACTION_LOG, Utils.abs(transactionalId.hashCode()) % TRANSACTION_LOG_PARTITION_COUNT);
  }

  static void commitWithAbortedPartitions(TestOutput output, int... partitionIndexes)
      throws Exception {
    try (SinkSession session = createProxiedOutput(output).openSession(1)) {
      commitWithAbortedPartitions(
          output, output.writeCheckpoint(session, 1, SHARD_COUNT), partitionIndexes);
    }
  }

  /** {@code transaction} belongs to a session of {@link #createProxiedOutput}. */
  static void commitWithAbortedPartitions(
      TestOutput output, SinkTransaction transaction, int... partitionIndexes) throws Exception {
    Future<?> commit = commitUntilRequest(transaction, ApiKeys.END_TXN);
    for (int index : partitionIndexes) writeAbortMarker(listPartitions(output).get(index));
    proxy.disconnectHeldClients();
    assertThatThrownBy(commit::get)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageContaining("Kafka has aborted the");
  }

  static TestOutput createProxiedOutput(TestOutput output) {
    TestOutput proxied =
        new TestOutput(
            output.prefix,
            proxy.getAddress(),
            cluster.getBootstrapServers(),
            output.flags.get("kafka-writer"));
    proxied.bindings = output.bindings;
    return proxied;
  }

  static long getNextCheckpoint(SinkSession session) {
    return session.getLastCommit().map(CommitRecord::checkpoint).orElse(0L)
        + (session.isLastCommitPartial() ? 0 : 1);
  }

  static long countFirstShardRows(TestOutput output) {
    return output.readTopic("rows").stream()
        .filter(row -> row.partition() == 0 && row.checkpoint() != null)
        .count();
  }

  static void writeFirstShard(
      TestOutput output, KafkaProducer<String, String> producer, long checkpoint) {
    for (long index = 0; index < SHARD_ROW_COUNT; index++) {
      var record = new ProducerRecord<>(output.prefix + ".rows", 0, "key", "row");
      record.headers().add("checkpoint", Long.toString(checkpoint).getBytes(UTF_8));
      var _ = producer.send(record);
    }
  }

  static void commitForeignRecord(TestOutput output) {
    try (KafkaProducer<String, String> producer = output.beginFallbackTransaction()) {
      var _ = producer.send(new ProducerRecord<>(output.prefix + ".rows", 0, "key", "foreign"));
      producer.commitTransaction();
    }
  }

  /** Splits each shard into several batches. */
  static void limitBatchSize(TestOutput output) throws Exception {
    output.setTopicConfig(admin, "rows", "max.message.bytes", "30000");
  }

  /** Has the effect of the transaction timeout. */
  static void abortThroughCoordinator(TestOutput output) throws Exception {
    admin.fenceProducers(List.of("weir-" + output.prefix)).all().get();
  }

  static void writeAbortMarker(TopicPartition partition) throws Exception {
    var producer =
        admin
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .stream()
            .filter(state -> state.currentTransactionStartOffset().isPresent())
            .findFirst()
            .orElseThrow();
    admin
        .abortTransaction(
            new AbortTransactionSpec(
                partition,
                producer.producerId(),
                (short) producer.producerEpoch(),
                Math.max(0, producer.coordinatorEpoch().orElse(0))))
        .all()
        .get();
  }

  static void publishNextCheckpoint(TestOutput output) throws IOException {
    try (SinkSession session = output.openSession(1)) {
      output.publishCheckpoint(session, getNextCheckpoint(session));
    }
  }

  /** Has the effect of retention. */
  static void deleteRecords(TestOutput output, int partitionIndex, long endOffset)
      throws Exception {
    admin
        .deleteRecords(
            Map.of(
                listPartitions(output).get(partitionIndex),
                RecordsToDelete.beforeOffset(endOffset)))
        .all()
        .get();
  }

  /** Only the first partition of rows keeps the last transaction's marker. */
  static void loseTransactionLogAndMarkers(TestOutput output) throws IOException {
    Map<Path, Long> sizes = new HashMap<>(Map.of(getTransactionLog("weir-" + output.prefix), 0L));
    for (Path segment : listSegments(output).subList(1, SHARD_COUNT + 1)) {
      sizes.put(segment, computeTruncatedSize(segment, 1));
    }
    logs.restartWithLogSizes(sizes);
  }
}
