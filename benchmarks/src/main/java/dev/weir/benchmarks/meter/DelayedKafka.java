package dev.weir.benchmarks.meter;

import dev.weir.benchmarks.alignment.LinkProxy;
import dev.weir.servers.KafkaCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Starts brokers with replicated topics, whose connections pass a proxy that delays them. */
final class DelayedKafka {
  private static final int REPLICA_COUNT = 3;

  private DelayedKafka() {}

  /** {@code linkDelay} applies to each direction. */
  static KafkaCluster startBrokers(Testbed testbed, int brokerCount, Duration linkDelay)
      throws IOException, InterruptedException {
    KafkaCluster.Builder builder =
        KafkaCluster.createBuilder(testbed.getRunDirectory().resolve("kafka"))
            .setBrokerCount(Math.max(brokerCount, REPLICA_COUNT))
            .setJvmOptions(List.of("-Xmx1g", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=2"))
            .addProperties(Map.of("log.segment.delete.delay.ms", "0"));
    if (!linkDelay.isZero()) builder.setAdvertisedHost(LinkProxy.HOST);
    KafkaCluster kafka = builder.start();
    testbed.addResource(kafka);
    LinkProxy proxy = new LinkProxy();
    testbed.addResource(proxy);
    proxy.setDelay(linkDelay);
    for (String address : kafka.getBootstrapServers().split(",", -1))
      proxy.forwardPort(Integer.parseInt(address.substring(address.indexOf(':') + 1)));
    for (int index = 0; index < kafka.getBrokerCount(); index++)
      CoreLayout.pinProcess(kafka.getBroker(index).getPid(), testbed.getCores().servers());
    return kafka;
  }
}
