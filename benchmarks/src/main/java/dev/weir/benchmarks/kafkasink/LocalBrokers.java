package dev.weir.benchmarks.kafkasink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.benchmarks.alignment.LinkProxy;
import dev.weir.benchmarks.alignment.RateLimit;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Brokers on this machine. Each system property {@code broker.NAME} sets their property {@code
 * NAME}. A round-trip delay applies to clients and to replication. So does each broker's rate
 * limit, which covers all that it sends and receives, as a leader and as a follower.
 */
final class LocalBrokers implements AutoCloseable {
  private static final String PROPERTY_PREFIX = "broker.";
  private static final Pattern FOLLOWER_CLIENT_ID = Pattern.compile("broker-(\\d+)-fetcher");

  private final LinkProxy proxy = new LinkProxy();
  private final List<RateLimit> limits;
  private final KafkaCluster cluster;

  /** {@code limits} is empty, or has an element for each broker. */
  LocalBrokers(Path directory, int brokerCount, Duration roundTripDelay, List<RateLimit> limits)
      throws IOException {
    this.limits = limits;
    Map<String, String> properties = new HashMap<>();
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith(PROPERTY_PREFIX))
        properties.put(name.substring(PROPERTY_PREFIX.length()), System.getProperty(name));
    }
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(directory).setBrokerCount(brokerCount).addProperties(properties);
    if (roundTripDelay.isPositive() || !limits.isEmpty()) {
      int firstPort = Ports.findFreePorts(brokerCount);
      for (int index = 0; index < brokerCount; index++) proxy.forwardPort(firstPort + index);
      proxy.setDelay(roundTripDelay.dividedBy(2));
      if (!limits.isEmpty())
        proxy.setLimitSelector((port, bytes) -> selectLimits(port - firstPort, bytes));
      builder.setFirstPort(firstPort).setAdvertisedHost(LinkProxy.HOST);
    }
    cluster = builder.start();
  }

  private List<RateLimit> selectLimits(int brokerIndex, byte[] firstRequest) {
    Matcher follower = FOLLOWER_CLIENT_ID.matcher(new String(firstRequest, ISO_8859_1));
    return follower.find()
        ? List.of(limits.get(brokerIndex), limits.get(Integer.parseInt(follower.group(1))))
        : List.of(limits.get(brokerIndex));
  }

  /** Returns the greatest time that any broker's transfers so far have taken at its rate. */
  long measureTransferNanos() {
    return limits.stream().mapToLong(RateLimit::getBusyNanos).max().orElse(0);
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
