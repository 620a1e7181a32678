package dev.weir.benchmarks.state;

import dev.weir.servers.KafkaCluster;
import dev.weir.servers.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Scanner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs Kafka, MinIO and a {@link StoreProxy} for the scenario scripts, while the file {@code
 * faults} exists. That file holds the proxy's latency in milliseconds and its percentage of failed
 * uploads. The command writes the files {@code environment} and {@code requests}.
 */
@Command(name = "servers", description = "Runs the servers of the soak and late-reads scripts.")
final class ServersCommand implements Callable<Integer> {
  @Option(names = "--directory", required = true, description = "Holds data and control files.")
  Path directory = Path.of("");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path faultsFile = Files.writeString(directory.resolve("faults"), "0 0");
    try (KafkaCluster kafka =
            KafkaCluster.createBuilder(directory.resolve("kafka")).setBrokerCount(1).start();
        MinioServer minio = MinioServer.start(directory);
        StoreProxy proxy = new StoreProxy(minio.getEndpoint().getPort())) {
      Map<String, String> environment = new TreeMap<>(minio.getClientEnvironment());
      environment.put("AWS_ENDPOINT_URL", "http://127.0.0.1:" + proxy.getPort());
      environment.put("KAFKA", kafka.getBootstrapServers());
      Files.write(
          directory.resolve("environment"),
          environment.entrySet().stream().map(entry -> "export " + entry).toList());
      while (Files.exists(faultsFile)) {
        Scanner faults = new Scanner(Files.readString(faultsFile));
        if (faults.hasNextInt()) proxy.latencyMillis = faults.nextInt();
        if (faults.hasNextInt()) proxy.failedPutPercent = faults.nextInt();
        Files.writeString(
            directory.resolve("requests"),
            "gets=%s puts=%s failed_puts=%s%n"
                .formatted(proxy.getCount, proxy.putCount, proxy.failedPutCount));
        Thread.sleep(Duration.ofMillis(200));
      }
    }
    return 0;
  }
}
