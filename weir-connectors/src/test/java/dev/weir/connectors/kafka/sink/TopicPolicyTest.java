package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobHaltedException;
import dev.weir.api.sink.OutputSchema;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three brokers with {@code min.insync.replicas=1}, whose policy refuses topic settings. */
@Timeout(240)
class TopicPolicyTest {
  private static final String POLICY_CLASS = "dev.weir.servers.KafkaTopicPolicy";

  @TempDir private static Path directory;
  private static KafkaCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startBrokers() throws Exception {
    cluster =
        KafkaCluster.createBuilder(directory)
            .setBrokerCount(3)
            .addProperties(
                Map.of(
                    "create.topic.policy.class.name", POLICY_CLASS,
                    "alter.config.policy.class.name", POLICY_CLASS,
                    "min.insync.replicas", "1",
                    "log.retention.ms", "86400000",
                    "refused.configs.managed", "flush.*|unclean.*|cleanup.*|retention.bytes",
                    "refused.configs.weak", "flush.*|min.insync.replicas",
                    "refused.configs.unclean", "flush.*",
                    "refused.configs.synced", "unclean.*|message.timestamp.type",
                    "refused.configs.unassigned", "replica.assignment",
                    "refused.configs.expiring", "retention.ms"))
            .start();
    admin = TestOutput.createAdmin(cluster);
  }

  @AfterAll
  static void stopBrokers() {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"assigned, true", "unassigned, false"})
  void givesTopicsTheSameReplicasIfPermitted(String prefix, boolean areEqual) throws Exception {
    TestOutput output = createOutput(prefix);
    output.flags.put("output-partitions", "60");
    OutputSchema<TestOutput.Row> other =
        new OutputSchema<>("other", TestOutput.FORMAT, TestOutput.STREAM.keyColumns(), false);
    assertThat(output.createSink().prepareStreams(List.of(TestOutput.STREAM, other), 1))
        .isEqualTo(Map.of("rows", 60, "other", 60));
    assertThat(listReplicas(output.prefix + ".other").equals(listReplicas(output.prefix + ".rows")))
        .isEqualTo(areEqual);
    assertThat(output.readTopicConfig(admin, "other", "min.insync.replicas")).isEqualTo("2");
  }

  private static List<List<Integer>> listReplicas(String topic) throws IOException {
    KafkaLocation location =
        KafkaLocation.parseLocation("kafka://" + cluster.getBootstrapServers() + "/" + topic);
    try (RetryingClient client = new RetryingClient(location, KafkaClientConfig.EMPTY)) {
      return client
          .fetchMetadata(List.of(topic))
          .topicMetadata()
          .iterator()
          .next()
          .partitionMetadata()
          .stream()
          .sorted(Comparator.comparingInt(PartitionMetadata::partition))
          .map(partition -> partition.replicaIds)
          .toList();
    }
  }

  @Test
  void reliesOnReplicationOnlyIfTheFlagAllowsIt() throws Exception {
    TestOutput output = createOutput("managed");
    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("lacks flush.messages=1", "add --kafka-sync auto");
    output.flags.put("kafka-sync", "auto");
    output.prepareStreams();
    output.publishInNewSession(1);
    output.publishInNewSession(2);
    TestOutput.waitUntil(() -> output.readTopic("commits").size() == 2);
    output.assertPublished(1, 2);
    assertThat(output.readTopic("commits"))
        .allMatch(record -> record.value().contains("\"synced\":false"));
    assertThat(output.readTopicConfig(admin, "rows", "min.insync.replicas")).isEqualTo("2");
    assertThat(output.readTopicConfig(admin, "rows", "message.timestamp.type"))
        .isEqualTo("LogAppendTime");

    output.flags.put("kafka-sync", "on");
    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("lacks flush.messages=1", "has --kafka-sync on");
    // A job of an earlier release, which had no flag, learns of it when its first session opens.
    output.flags.remove("kafka-sync");
    assertThatThrownBy(() -> output.openSession(1))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContaining("add --kafka-sync auto");
  }

  @Test
  void syncsTopicsIfOnlyOtherSettingsAreRefused() throws IOException {
    TestOutput output = createOutput("synced");
    output.prepareStreams();
    output.publishInNewSession(1);
    assertThat(output.readTopic("commits").getFirst().value()).contains("\"synced\":true");
  }

  @Test
  void refusesUnsyncedTopicThatOneReplicaCanConfirm() {
    TestOutput output = createOutput("weak");
    output.flags.put("kafka-sync", "auto");
    assertThatThrownBy(output::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("min.insync.replicas=1", "--kafka-sync off");
  }

  @Test
  void haltsAtRecoveryIfUnsyncedTopicAllowsUncleanElections() throws Exception {
    TestOutput output = createOutput("unclean");
    output.flags.put("kafka-sync", "auto");
    output.prepareStreams();
    output.setTopicConfig(admin, "rows", "unclean.leader.election.enable", "true");
    TestOutput.waitUntil( // Each broker applies the setting by itself.
        () -> {
          try {
            output.openSession(1).close();
            return false;
          } catch (JobHaltedException halt) {
            assertThat(halt).hasMessageContaining("unclean.leader.election.enable=true");
            return true;
          }
        });
  }

  @Test
  void createsNoTopicIfCommitRecordsWouldExpire() throws Exception {
    assertThatThrownBy(createOutput("expiring")::prepareStreams)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("expiring.commits with retention.ms=-1", "is not configurable");
    assertThat(admin.listTopics().names().get()).noneMatch(name -> name.startsWith("expiring"));
  }

  @Test
  void refusesClusterThatIsTooSmallForItsTransactionLog(@TempDir Path otherDirectory)
      throws IOException {
    try (KafkaCluster small =
        KafkaCluster.createBuilder(otherDirectory)
            .addProperties(Map.of("transaction.state.log.replication.factor", "3"))
            .start()) {
      String servers = small.getBootstrapServers();
      assertThatThrownBy(new TestOutput(servers, servers, "direct")::prepareStreams)
          .isInstanceOf(ConfigurationException.class)
          .hasMessageContaining("transaction.state.log.replication.factor=3 exceeds its 1 live");
    }
  }

  private static TestOutput createOutput(String prefix) {
    String servers = cluster.getBootstrapServers();
    return new TestOutput(prefix, servers, servers, "direct");
  }
}
