package dev.weir.servers;

import java.nio.file.Files;
import java.nio.file.Path;
import kafka.Kafka;
import kafka.tools.StorageTool;

/** The broker process: formats an empty data directory and runs Kafka, in one JVM start. */
final class KafkaBrokerMain {
  static final String CLUSTER_ID_PROPERTY = "weir.kafka.clusterId";

  private KafkaBrokerMain() {}

  /** The one argument is the configuration file; the working directory is the data directory. */
  static void main(String[] arguments) {
    if (!Files.exists(Path.of("meta.properties"))) {
      String clusterId = System.getProperty(CLUSTER_ID_PROPERTY);
      String[] formatArguments = {"format", "--cluster-id=" + clusterId, "--config", arguments[0]};
      int exitCode = StorageTool.execute(formatArguments, System.out);
      if (exitCode != 0) {
        System.exit(exitCode);
      }
    }
    Kafka.main(arguments);
  }
}
