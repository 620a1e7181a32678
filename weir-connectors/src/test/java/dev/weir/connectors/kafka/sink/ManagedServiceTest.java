package dev.weir.connectors.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.ConfigurationException;
import dev.weir.api.JobArguments;
import dev.weir.api.sink.SinkSession;
import dev.weir.api.source.PartitionPosition;
import dev.weir.api.source.Source;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaConnectorFactory;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.connectors.kafka.MetadataLookup;
import dev.weir.connectors.kafka.source.TextFormat;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.SaslAuthenticateResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One broker with SASL, behind a proxy that gives it the responses of managed services. */
@Timeout(240)
class ManagedServiceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  @TempDir private static Path directory;
  private static RequestProxy proxy;
  private static KafkaCluster cluster;

  @BeforeAll
  static void startBroker() throws IOException {
    proxy = new RequestProxy();
    cluster =
        proxy.startBroker(
            directory.resolve("kafka"),
            Map.of(
                "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,PROXIED:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms",
                "PLAIN",
                "listener.name.proxied.plain.sasl.jaas.config",
                LOGIN_MODULE + " user_weir=\"secret\";"));
  }

  @AfterAll
  static void stopBroker() throws IOException {
    proxy.close();
    cluster.close();
  }

  @AfterEach
  void resetProxy() {
    proxy.setResponseEditor(null);
  }

  @Test
  void publishesThroughThrottledLogins() throws IOException {
    TestOutput output = createOutput("");
    output.prepareStreams();
    try (SinkSession session = output.openSession(1)) {
      AtomicInteger loginCount = throttleLogins(4);
      output.publishCheckpoint(session, 1);
      assertThat(loginCount).hasValueGreaterThan(4);
    }
    output.assertPublished(1);
  }

  @Test
  void opensNoConnectionDuringBackoffOfAnotherClient() throws IOException {
    KafkaClientConfig config = createConfig("reconnect.backoff.ms=3600000");
    KafkaLocation location = KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/out");
    AtomicInteger loginCount = throttleLogins(1);
    try (BrokerClient first = new BrokerClient(location, config);
        BrokerClient second = new BrokerClient(location, config)) {
      assertThatThrownBy(() -> first.fetchMetadata(List.of(), TIMEOUT))
          .hasMessageContaining("Too many connects");
      for (BrokerClient client : List.of(first, second))
        assertThatThrownBy(() -> client.fetchMetadata(List.of(), Duration.ofSeconds(1)))
            .isInstanceOf(IOException.class);
    }
    assertThat(loginCount).hasValue(1);
  }

  @Test
  void replacesConnectionThatWasIdleForTooLong() throws Exception {
    KafkaLocation location = KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/out");
    AtomicInteger loginCount = throttleLogins(0);
    try (BrokerClient client =
        new BrokerClient(location, createConfig("connections.max.idle.ms=1000"))) {
      client.fetchMetadata(List.of(), TIMEOUT);
      Thread.sleep(1_100);
      client.fetchMetadata(List.of(), TIMEOUT);
    }
    assertThat(loginCount).hasValue(2);
  }

  @Test
  void needsNoControllerAfterBrokersWereRetired() throws IOException {
    KafkaLocation location = KafkaLocation.parseLocation("kafka://" + proxy.getAddress() + "/out");
    try (BrokerClient client = new BrokerClient(location, createConfig(""))) {
      String clusterId = BrokerClient.getClusterId(client.fetchMetadata(List.of(), TIMEOUT));
      location
          .cluster()
          .recordBrokers(clusterId, List.of(new Node(7, "127.0.0.1", Ports.findFreePort())));
      var _ = proxy.takeRequestKeys();
      var _ = new MetadataLookup(client, List.of(), TIMEOUT).fetchFromBrokerMajority();
    }
    assertThat(proxy.takeRequestKeys()).containsOnly(ApiKeys.METADATA);
  }

  @Test
  void reusesConnectionForPartitionChecks() throws IOException {
    TestOutput output = createOutput("");
    output.prepareStreams();
    Source<String> source = createSource(output, "");
    List<PartitionPosition> positions = source.discoverPartitions(List.of());
    var _ = proxy.takeRequestKeys();
    for (int index = 0; index < 5; index++)
      assertThat(source.discoverPartitions(positions)).isEqualTo(positions);
    assertThat(Collections.frequency(proxy.takeRequestKeys(), ApiKeys.SASL_HANDSHAKE)).isOne();
  }

  @ParameterizedTest(name = "isReadOnly={0}")
  @ValueSource(booleans = {true, false})
  void reliesOnReplicationIfFlushSettingIsReadOnlyOrIgnored(boolean isReadOnly) throws IOException {
    proxy.setResponseEditor(
        response -> {
          if (response instanceof MetadataResponse metadata) {
            for (var topic : metadata.data().topics())
              topic.partitions().forEach(partition -> partition.setReplicaNodes(List.of(0, 1, 2)));
          } else if (response instanceof DescribeConfigsResponse configs) {
            for (var entry :
                configs.data().results().stream().flatMap(r -> r.configs().stream()).toList()) {
              if (entry.name().equals("flush.messages"))
                entry.setValue("9").setReadOnly(isReadOnly);
              if (entry.name().equals("min.insync.replicas")) entry.setValue("2");
            }
          }
        });
    TestOutput output = createOutput("");
    output.flags.put("kafka-sync", "auto");
    var _ = proxy.takeRequestKeys();
    output.prepareStreams();
    output.publishInNewSession(1);
    assertThat(proxy.takeRequestKeys().contains(ApiKeys.INCREMENTAL_ALTER_CONFIGS))
        .isNotEqualTo(isReadOnly);
    output.assertPublished(1);
    assertThat(output.readTopic("commits").getFirst().value()).contains("\"synced\":false");
  }

  @Test
  void refusesOutputWithoutTransactionApis() {
    proxy.setResponseEditor(
        response -> {
          if (response instanceof ApiVersionsResponse versions) {
            versions.data().apiKeys().remove(versions.apiVersion(ApiKeys.END_TXN.id));
            versions.apiVersion(ApiKeys.INIT_PRODUCER_ID.id).setMaxVersion((short) 1);
          }
        });
    assertRefused("lacks the Kafka APIs EndTxn, InitProducerId v3.");
  }

  @Test
  void refusesOutputOnRedpanda() {
    proxy.setResponseEditor(
        response -> {
          if (response instanceof MetadataResponse metadata)
            metadata.data().setClusterId("redpanda.1");
        });
    assertRefused("is Redpanda");
  }

  @Test
  void refusesOutputWhoseTransactionalIdIsDenied() {
    proxy.setResponseEditor(
        response -> setCoordinatorError(response, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
    assertRefused("denies access to the transactional id weir-output-");
  }

  @Test
  void acceptsOutputWhoseCoordinatorIsUnavailableForNow() throws IOException {
    proxy.setResponseEditor(
        response -> setCoordinatorError(response, Errors.COORDINATOR_NOT_AVAILABLE));
    assertThat(createOutput("").prepareStreams()).containsOnlyKeys("rows");
  }

  @Test
  void refusesDirectReaderWithoutFetchByTopicId() throws IOException {
    TestOutput output = createOutput("");
    output.prepareStreams();
    proxy.setResponseEditor(
        response -> {
          if (response instanceof ApiVersionsResponse versions)
            versions.apiVersion(ApiKeys.FETCH.id).setMaxVersion((short) 11);
        });
    assertThatThrownBy(() -> createSource(output, "").discoverPartitions(List.of()))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("Fetch v13", "--kafka-reader consumer");
    output.flags.put("kafka-reader", "consumer");
    assertThat(createSource(output, "").discoverPartitions(List.of()))
        .hasSize(TestOutput.SHARD_COUNT);
  }

  @Test
  void waitsForSlowTimeSearchInTieredStorage() throws IOException {
    TestOutput output = createOutput("");
    output.flags.put("output-partitions", "1");
    output.prepareStreams();
    proxy.setResponseEditor(
        response -> {
          // Only a search for a time after the last record has no offset.
          if (response instanceof ListOffsetsResponse offsets
              && offsets.topics().getFirst().partitions().getFirst().offset() < 0)
            CompletableFuture.runAsync(
                    () -> {}, CompletableFuture.delayedExecutor(9, TimeUnit.SECONDS))
                .join();
        });
    assertThat(createSource(output, "?start=2020-01-01T00:00:00Z").discoverPartitions(List.of()))
        .hasSize(1);
  }

  private static void setCoordinatorError(AbstractResponse response, Errors error) {
    if (response instanceof FindCoordinatorResponse coordinators)
      coordinators.data().coordinators().getFirst().setErrorCode(error.code());
  }

  private static void assertRefused(String cause) {
    var _ = proxy.takeRequestKeys();
    assertThatThrownBy(() -> createOutput("").prepareStreams())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(cause);
    assertThat(proxy.takeRequestKeys()).doesNotContain(ApiKeys.CREATE_TOPICS);
  }

  /** Refuses the next {@code refusalCount} logins as Amazon MSK does, and counts all logins. */
  private static AtomicInteger throttleLogins(int refusalCount) {
    AtomicInteger loginCount = new AtomicInteger();
    proxy.setResponseEditor(
        response -> {
          if (response instanceof SaslAuthenticateResponse login
              && loginCount.incrementAndGet() <= refusalCount) {
            login
                .data()
                .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                .setErrorMessage("[0f]: Too many connects");
          }
        });
    return loginCount;
  }

  /** Returns a source that reads the rows of {@code output}. */
  private static Source<String> createSource(TestOutput output, String options) {
    return new KafkaConnectorFactory()
        .createSource(
            "kafka://%s/%s.rows%s".formatted(proxy.getAddress(), output.prefix, options),
            new TextFormat(),
            new JobArguments(output.flags));
  }

  private static KafkaClientConfig createConfig(String property) throws IOException {
    return KafkaClientConfig.createForOutput(new JobArguments(createOutput(property).flags));
  }

  private static TestOutput createOutput(String property) throws IOException {
    TestOutput output = new TestOutput(proxy.getAddress(), cluster.getBootstrapServers(), "direct");
    Path file =
        Files.writeString(
            directory.resolve(output.prefix + ".properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=PLAIN
            sasl.jaas.config=%s username="weir" password="secret";
            %s
            """
                .formatted(LOGIN_MODULE, property));
    output.flags.put("kafka-config", file.toString());
    return output;
  }
}
