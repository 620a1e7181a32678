package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.BrokerLogs.TRANSACTION_LOG;
import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;

import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.RequestProxy.Fault;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.Admin;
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
  static final long SEED = Long.getLong("seed", 20270108);
  private static final int OUTPUT_COUNT = 40;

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
}
