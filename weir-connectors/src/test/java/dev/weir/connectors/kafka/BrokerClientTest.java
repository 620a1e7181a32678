package dev.weir.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class BrokerClientTest {
  /** Exceeds the test's timeout, so no request ends by timing out. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofHours(1);

  private static final TopicPartition PARTITION = new TopicPartition("empty", 0);

  @Test
  void waitsForSlowBrokerButNotForFencedBroker(@TempDir Path directory) throws Exception {
    try (KafkaCluster cluster = KafkaCluster.start(directory, 3);
        Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
      KafkaLocation location =
          KafkaLocation.parseLocation(
              "kafka://" + cluster.getBootstrapServers() + "/" + PARTITION.topic());
      try (BrokerClient client = new BrokerClient(location, KafkaClientConfig.EMPTY)) {
        Node broker =
            Polling.waitUntil(
                    () -> client.fetchMetadata(List.of(), REQUEST_TIMEOUT).brokers(),
                    brokers -> brokers.size() == 3,
                    REQUEST_TIMEOUT)
                .stream()
                .filter(node -> node.port() == location.servers().getFirst().getPort())
                .findFirst()
                .orElseThrow();
        admin
            .createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, List.of(broker.id())))))
            .all()
            .get();
        Polling.waitUntil(
            () -> fetchPartition(client, broker, 0), Errors.NONE::equals, REQUEST_TIMEOUT);

        assertThat(fetchPartition(client, broker, 4_000)).isEqualTo(Errors.NONE);

        cluster.getBroker(0).pause();
        assertThatThrownBy(() -> fetchPartition(client, broker, 0))
            .isInstanceOf(IOException.class)
            .hasMessageContaining("has left its cluster");
        // This request waits for a new connection.
        assertThatThrownBy(() -> fetchPartition(client, broker, 0))
            .hasMessageContaining("has left its cluster");

        cluster.getBroker(0).resume();
        Polling.waitUntil(
            () -> fetchPartition(client, broker, 0), Errors.NONE::equals, REQUEST_TIMEOUT);
      }
    }
  }

  @Test
  void ignoresUnsupportedBrokerWhileWaitingForAnother() throws Exception {
    try (ServerSocket silentBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket oldBroker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        BrokerClient client =
            new BrokerClient(
                KafkaLocation.parseLocation(
                    "kafka://127.0.0.1:" + oldBroker.getLocalPort() + "/empty"),
                KafkaClientConfig.EMPTY)) {
      FutureTask<Socket> handshake = new FutureTask<>(() -> advertiseNoApis(oldBroker));
      Thread.startVirtualThread(handshake);
      Node broker = new Node(1, "127.0.0.1", silentBroker.getLocalPort());
      assertThatThrownBy(
              () ->
                  client.executeRequest(
                      broker,
                      MetadataRequest.Builder.allTopics(),
                      MetadataResponse.class,
                      Duration.ofSeconds(5)))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("timed out");
      handshake.get().close();
    }
  }

  /** Accepts a connection, and answers its ApiVersions request with an empty list. */
  private static Socket advertiseNoApis(ServerSocket server) throws IOException {
    Socket socket = server.accept();
    DataInputStream input = new DataInputStream(socket.getInputStream());
    RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
    byte[] response =
        Utils.toArray(
            RequestUtils.serialize(
                header.toResponseHeader().data(),
                (short) 0,
                new ApiVersionsResponseData(),
                header.apiVersion()));
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(response.length);
    output.write(response);
    return socket;
  }

  /** The broker responds after {@code maxWaitMillis}, because the partition is empty. */
  private static Errors fetchPartition(BrokerClient client, Node broker, int maxWaitMillis)
      throws IOException {
    FetchRequest.PartitionData position =
        new FetchRequest.PartitionData(Uuid.ZERO_UUID, 0, 0, 1 << 10, Optional.empty());
    FetchRequest.Builder request =
        FetchRequest.Builder.forConsumer((short) 12, maxWaitMillis, 1, Map.of(PARTITION, position));
    FetchResponse response =
        client.executeRequest(broker, request, FetchResponse.class, REQUEST_TIMEOUT);
    return Errors.forCode(
        response.data().responses().getFirst().partitions().getFirst().errorCode());
  }
}
