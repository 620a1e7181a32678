package dev.weir.benchmarks.kafkasink;

import dev.weir.benchmarks.alignment.LinkProxy;
import dev.weir.connectors.kafka.BrokerClient;
import dev.weir.connectors.kafka.KafkaClientConfig;
import dev.weir.connectors.kafka.KafkaLocation;
import dev.weir.servers.KafkaCluster;
import dev.weir.servers.Ports;
import dev.weir.servers.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Brokers on this machine. Each system property {@code broker.NAME} sets their property {@code
 * NAME}. A round-trip delay, and a rate limit for each broker, apply to clients and to replication.
 * Zero means none.
 */
final class LocalBrokers implements AutoCloseable {
  private static final String PROPERTY_PREFIX = "broker.";

  private final LinkProxy proxy = new LinkProxy();
  private final KafkaCluster cluster;

  LocalBrokers(Path directory, int brokerCount, Duration roundTripDelay, int megabytesPerSecond)
      throws IOException {
    Map<String, String> properties = new HashMap<>();
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith(PROPERTY_PREFIX))
        properties.put(name.substring(PROPERTY_PREFIX.length()), System.getProperty(name));
    }
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(directory).setBrokerCount(brokerCount).addProperties(properties);
    if (roundTripDelay.isPositive() || megabytesPerSecond > 0) {
      int firstPort = Ports.findFreePort();
      for (int index = 0; index < brokerCount; index++) proxy.forwardPort(firstPort + index);
      proxy.setDelay(roundTripDelay.dividedBy(2));
      if (megabytesPerSecond > 0) proxy.limitPortRate(megabytesPerSecond * 1e6);
      builder.setFirstPort(firstPort).setAdvertisedHost(LinkProxy.HOST);
    }
    cluster = builder.start();
  }

  String getBootstrapServers() {
    return cluster.getBootstrapServers();
  }

  List<ServerProcess> listBrokers() {
    return IntStream.range(0, cluster.getBrokerCount()).mapToObj(cluster::getBroker).toList();
  }

  long measureCpuNanos() {
    return listBrokers().stream()
        .map(broker -> ProcessHandle.of(broker.getPid()).orElseThrow())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /** Returns when the next broker's metadata no longer has the broker at {@code index}. */
  void waitUntilFenced(int index) throws InterruptedException, IOException {
    String[] addresses = getBootstrapServers().split(",", -1);
    KafkaLocation location =
        KafkaLocation.parseLocation(
            "kafka://" + addresses[(index + 1) % addresses.length] + "/none");
    try (BrokerClient client = new BrokerClient(location, KafkaClientConfig.EMPTY)) {
      while (client
          .fetchMetadata(List.of(), Duration.ofMinutes(1))
          .brokersById()
          .containsKey(index)) {
        Thread.sleep(20);
      }
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    proxy.close();
  }
}
