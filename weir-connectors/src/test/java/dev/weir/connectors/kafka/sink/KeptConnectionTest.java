package dev.weir.connectors.kafka.sink;

import static dev.weir.connectors.kafka.sink.TestOutput.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import dev.weir.api.sink.SinkSession;
import dev.weir.api.sink.SinkTransaction;
import dev.weir.connectors.kafka.sink.client.RetryingClient;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and writers take over the connections of earlier ones. */
class KeptConnectionTest {
  private static RequestProxy proxy;
  private static KafkaCluster cluster;
  private TestOutput output;

  /** Its path separates the connections of each test. */
  private Path configFile;

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    proxy = new RequestProxy();
    cluster = proxy.startBroker(directory, Map.of());
  }

  @AfterAll
  static void stopBroker() throws IOException {
    cluster.close();
    proxy.close();
  }

  @BeforeEach
  void publishFirstCheckpoint(@TempDir Path directory) throws IOException {
    configFile = Files.writeString(directory.resolve("client.properties"), "");
    output = new TestOutput(proxy.getAddress(), cluster.getBootstrapServers(), "direct");
    output.flags.put("kafka-config", configFile.toString());
    output.keepSink();
    output.prepareStreams();
    output.publishInNewSession(1);
    var _ = countNewConnections();
  }

  /** Each connection begins with one request for the versions. */
  private static int countNewConnections() {
    return Collections.frequency(proxy.takeRequestKeys(), ApiKeys.API_VERSIONS);
  }

  @Test
  void recoversFromOpenTransactionWithoutNewConnection() throws IOException {
    try (SinkSession session = output.openSession(2)) {
      var _ = output.writeCheckpoint(session, 2, SHARD_COUNT);
    }
    output.publishInNewSession(2);

    assertThat(countNewConnections()).isZero();
    output.assertPublished(1, 2);
  }

  /** The address may have passed to another cluster, which only a new connection shows. */
  @Test
  void newSinkReusesConnectionsOnlyAfterOneOfItsOwn() throws IOException {
    output.keepSink();
    output.publishInNewSession(2);

    assertThat(countNewConnections()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"security.protocol=PLAINTEXT", "client.id=other"})
  void reconnectsAfterPropertiesHaveChanged(String property) throws IOException {
    Files.writeString(configFile, property);
    output.publishInNewSession(2);

    assertThat(countNewConnections()).isEqualTo(2);
  }

  /** The limit is below the timeout of a request on a connection of the session's own. */
  @Test
  void replacesKeptConnectionThatDoesNotAnswer() throws Exception {
    var heldRequest = proxy.injectFault(ApiKeys.METADATA, RequestProxy.Fault.HOLD_REQUEST);
    try {
      assertTimeout(RetryingClient.REQUEST_TIMEOUT, () -> output.openSession(2).close());
      assertThat(heldRequest).isDone();
    } finally {
      proxy.disconnectHeldClients();
    }
  }

  @Test
  void closedSessionCannotUseConnectionsOfItsSuccessor() throws IOException {
    SinkTransaction abandoned;
    try (SinkSession session = output.openSession(2)) {
      abandoned = output.writeCheckpoint(session, 2, SHARD_COUNT);
    }
    var _ = proxy.takeRequestKeys();

    assertThatThrownBy(abandoned::commitTransaction).isInstanceOf(IOException.class);
    assertThat(proxy.takeRequestKeys()).isEmpty();
  }
}
