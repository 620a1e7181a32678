package dev.weir.connectors.kafka;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Polling;
import dev.weir.servers.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Two brokers, of which broker 0 is also the only controller. Broker 1 reaches it through a proxy,
 * so it can be fenced without learning of that, while it still answers clients.
 */
public final class FenceableCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ServerSocket proxy = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
  private final Queue<Socket> proxySockets = new ConcurrentLinkedQueue<>();
  private final List<Integer> ports = new ArrayList<>();
  private final int controllerPort = Ports.findFreePort();
  private final KafkaCluster cluster;
  private boolean isCut;

  /** Starts the brokers, with additional broker {@code properties}. */
  public FenceableCluster(Path directory, Map<String, String> properties) throws IOException {
    this(directory, properties, 2);
  }

  /** All brokers after broker 0 are fenced together. */
  public FenceableCluster(Path directory, Map<String, String> properties, int brokerCount)
      throws IOException {
    while (ports.size() < brokerCount) ports.add(Ports.findFreePort());
    Thread.ofPlatform().daemon().start(this::acceptConnections);
    String proxyAddress = "127.0.0.1:" + proxy.getLocalPort();
    String controllerAddress = "127.0.0.1:" + controllerPort;
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(directory)
            .setBrokerCount(brokerCount)
            .addProperties(
                Map.of(
                    "broker.session.timeout.ms", "6000",
                    "broker.heartbeat.interval.ms", "300",
                    "auto.leader.rebalance.enable", "false"))
            .addProperties(properties)
            .addBrokerProperties(
                0,
                Map.of(
                    "controller.quorum.voters",
                    "0@" + controllerAddress,
                    "listeners",
                    "PLAINTEXT://%s,CONTROLLER://%s".formatted(getAddress(0), controllerAddress),
                    "advertised.listeners",
                    "PLAINTEXT://%s,CONTROLLER://%s".formatted(getAddress(0), proxyAddress)));
    for (int brokerId = 1; brokerId < brokerCount; brokerId++) {
      builder.addBrokerProperties(
          brokerId,
          Map.of(
              "process.roles",
              "broker",
              "controller.quorum.voters",
              "0@" + proxyAddress,
              "listeners",
              "PLAINTEXT://" + getAddress(brokerId),
              "advertised.listeners",
              "PLAINTEXT://" + getAddress(brokerId)));
    }
    cluster = builder.start();
  }

  public KafkaCluster getCluster() {
    return cluster;
  }

  public String getAddress(int brokerId) {
    return "127.0.0.1:" + ports.get(brokerId);
  }

  /** Returns both brokers, with the one that can be fenced first. */
  public String getBootstrapServers() {
    return getAddress(1) + "," + getAddress(0);
  }

  /** Creates a client that starts at broker 0. Create another after {@link #fenceBroker}. */
  public Admin createAdmin() {
    return Admin.create(Map.of("bootstrap.servers", getAddress(0), "enable.metrics.push", false));
  }

  /** Cuts broker 1 off from the controller, and waits until broker 0 has taken its partitions. */
  public void fenceBroker() throws Exception {
    setCut(true);
    waitForBrokerCount(0, 1);
  }

  /** Ends the cut, and waits until broker 0 lists broker 1 again. */
  public void unfenceBroker() throws Exception {
    setCut(false);
    waitForBrokerCount(0, ports.size());
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    proxy.close();
    setCut(true);
  }

  private void waitForBrokerCount(int brokerId, int expectedCount) throws Exception {
    KafkaLocation location = KafkaLocation.parseLocation("kafka://" + getAddress(brokerId) + "/x");
    Node broker = new Node(brokerId, "127.0.0.1", ports.get(brokerId));
    MetadataRequest.Builder request = new MetadataRequest.Builder(List.of(), false);
    try (BrokerClient client = new BrokerClient(location, KafkaClientConfig.EMPTY)) {
      Polling.waitUntil(
          () -> client.executeRequest(broker, request, MetadataResponse.class, TIMEOUT).brokers(),
          brokers -> brokers.size() == expectedCount,
          TIMEOUT);
    }
  }

  private synchronized void setCut(boolean newIsCut) throws IOException {
    isCut = newIsCut;
    for (Socket socket; isCut && (socket = proxySockets.poll()) != null; ) socket.close();
  }

  private void acceptConnections() {
    while (!proxy.isClosed()) {
      try {
        connectToController(proxy.accept());
      } catch (IOException _) {
        // The proxy was closed.
      }
    }
  }

  private synchronized void connectToController(Socket client) throws IOException {
    try {
      if (isCut) throw new IOException("The link to the controller is cut");
      Socket controller = new Socket(InetAddress.getLoopbackAddress(), controllerPort);
      proxySockets.addAll(List.of(client, controller));
      Thread.startVirtualThread(() -> copyBytes(client, controller));
      Thread.startVirtualThread(() -> copyBytes(controller, client));
    } catch (IOException _) {
      client.close(); // The broker tries again.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // One side has closed its connection, and now both are closed.
    }
  }
}
