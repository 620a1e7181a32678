package dev.weir.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One broker, which belongs to another cluster for a client that has pinned {@link #OWN_ID}. */
@Timeout(240)
class ClusterViewTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String OWN_ID = "own-cluster";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  @TempDir private static Path directory;
  private static KafkaCluster cluster;

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.createBuilder(directory.resolve("kafka"))
            .addListener("LOGIN", "SASL_PLAINTEXT")
            .addProperties(
                Map.of(
                    "sasl.enabled.mechanisms",
                    "PLAIN",
                    "listener.name.login.plain.sasl.jaas.config",
                    LOGIN_MODULE + " user_other=\"secret\";"))
            .start();
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @Test
  void refusesFirstRequestOfConnectionToAnotherCluster() throws IOException {
    KafkaLocation location = createUnreachableLocation(cluster.getBootstrapServers());
    Node broker = location.cluster().listBrokers().getFirst();
    try (BrokerClient client = new BrokerClient(location, KafkaClientConfig.EMPTY)) {
      assertThatThrownBy(
              () ->
                  client.executeRequest(
                      broker,
                      RetryingClient.createCoordinatorQuery(List.of("id")),
                      FindCoordinatorResponse.class,
                      TIMEOUT))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll(OWN_ID, "belongs to cluster");
    }
    assertThat(location.cluster().listBrokers()).isEmpty();
  }

  @Test
  void spreadsFirstRequestsOverKnownBrokers() throws IOException {
    List<Node> brokers =
        IntStream.range(0, 3).mapToObj(id -> new Node(id, "127.0.0.1", 1 + id)).toList();
    Set<Node> firstBrokers = new HashSet<>();
    try (BrokerClient client =
        new BrokerClient(
            createUnreachableLocation(cluster.getBootstrapServers()), KafkaClientConfig.EMPTY)) {
      for (int count = 0; count < 200; count++) {
        client.shuffleKnownBrokers(brokers);
        firstBrokers.add(client.listOtherBrokers(Node.noNode()).getFirst());
      }
    }
    assertThat(firstBrokers).containsExactlyInAnyOrderElementsOf(brokers);
  }

  @Test
  void waitsWhileOnlyAnotherClusterAnswers() throws IOException {
    KafkaLocation location = createUnreachableLocation(cluster.getBootstrapServers());
    assertThatThrownBy(() -> fetchMetadata(location, KafkaClientConfig.EMPTY))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("belongs to cluster");
  }

  @Test
  void haltsIfEveryAddressBelongsToAnotherCluster() {
    KafkaLocation location = parseLocation(cluster.getBootstrapServers());
    location.cluster().recordBrokers(OWN_ID, List.of());
    assertThatThrownBy(() -> fetchMetadata(location, KafkaClientConfig.EMPTY))
        .isInstanceOf(JobHaltedException.class)
        .hasMessageContainingAll(OWN_ID, "its original --input");
  }

  @Test
  void haltsOnRefusedLoginOnlyAtBootstrapServer() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("client.properties"),
            """
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=PLAIN
            sasl.jaas.config=%s username="own" password="secret";
            """
                .formatted(LOGIN_MODULE));
    KafkaClientConfig config =
        KafkaClientConfig.createForInput(new JobArguments(Map.of("kafka-config", file.toString())));
    String address = cluster.getBootstrapServers("LOGIN");
    assertThatThrownBy(() -> fetchMetadata(createUnreachableLocation(address), config))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Authentication with Kafka");
    String servers = "127.0.0.1:" + Ports.findFreePort() + "," + address;
    assertThatThrownBy(() -> fetchMetadata(parseLocation(servers), config))
        .isInstanceOf(JobHaltedException.class);
  }

  /** Returns a location whose server is down, and which has seen a broker at {@code address}. */
  private static KafkaLocation createUnreachableLocation(String address) throws IOException {
    KafkaLocation location = parseLocation("127.0.0.1:" + Ports.findFreePort());
    int port = parseLocation(address).servers().getFirst().getPort();
    location.cluster().recordBrokers(OWN_ID, List.of(new Node(1, "127.0.0.1", port)));
    return location;
  }

  private static KafkaLocation parseLocation(String servers) {
    return KafkaLocation.parseLocation("kafka://" + servers + "/topic");
  }

  private static MetadataResponse fetchMetadata(KafkaLocation location, KafkaClientConfig config)
      throws IOException {
    try (BrokerClient client = new BrokerClient(location, config)) {
      return client.fetchMetadata(List.of(), TIMEOUT);
    }
  }
}
