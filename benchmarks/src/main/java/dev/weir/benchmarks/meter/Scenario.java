package dev.weir.benchmarks.meter;

import dev.weir.tools.io.KafkaLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The flags and steps that all scenarios share. */
abstract class Scenario implements Callable<Integer> {
  @Option(names = "--partitions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int partitionCount = 32;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--skew",
      paramLabel = "FRACTION",
      description = "As for weir generate. Default: ${DEFAULT-VALUE}.")
  double skew;

  @Option(
      names = "--dirty",
      paramLabel = "FRACTION",
      description = "As for weir generate. Default: ${DEFAULT-VALUE}.")
  double dirtyFraction = 0.001;

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT",
      description = "Use these brokers instead of starting some.")
  @Nullable String bootstrapServers;

  @Option(names = "--brokers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int brokerCount = 1;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Keep the logs and the backlog topics here, for later runs. Default: keep nothing.")
  @Nullable Path keptDirectory;

  @Option(
      names = "--second-checker",
      paramLabel = "COMMAND",
      description = "Also run this command with the --input and --output of weir verify.")
  String secondChecker = "";

  @Option(
      names = "--cluster-flag",
      paramLabel = "FLAG",
      description = "Passed to weir cluster start. May be repeated.")
  List<String> clusterFlags = new ArrayList<>();

  @Parameters(paramLabel = "-- ENGINE_FLAG", description = "Passed to weir run or weir submit.")
  List<String> engineFlags = new ArrayList<>();

  abstract int getEngineCoreCount();

  Testbed createTestbed(CoreLayout cores) throws IOException, InterruptedException {
    return new Testbed(keptDirectory, cores);
  }

  /** Starts the brokers, and returns their addresses. */
  String startKafka(Testbed testbed) throws IOException, InterruptedException {
    return testbed.startKafka(brokerCount);
  }

  /** Runs the job and verifies its output. {@code kafka} has an empty topic name. */
  abstract void runScenario(Testbed testbed, KafkaLocation kafka, Report report) throws Exception;

  @Override
  public Integer call() throws Exception {
    CoreLayout cores = CoreLayout.divideCores(getEngineCoreCount());
    Report report =
        new Report()
            .addValue("cores", cores.engine().size())
            .addValue("isolated", cores.isEngineIsolated());
    report
        .addValue("seed", seed)
        .addValue("skew", skew)
        .addValue("dirty", dirtyFraction)
        .addValue("engine_flags", engineFlags);
    try (Testbed testbed = createTestbed(cores)) {
      String servers = bootstrapServers == null ? startKafka(testbed) : bootstrapServers;
      KafkaLocation kafka = new KafkaLocation(servers, "", Map.of());
      if (!testbed.keepsData())
        testbed.addResource(() -> deleteTopics(kafka, testbed.getRunName()));
      runScenario(testbed, kafka, report);
      if (!testbed.keepsData()) report.addValue("verified", true);
    }
    System.out.println(report.formatJson());
    return 0;
  }

  static KafkaLocation resolveTopic(KafkaLocation kafka, String topic) {
    return new KafkaLocation(kafka.servers(), topic, kafka.clientProperties());
  }

  /** Returns {@code flags} followed by the user's engine flags. */
  List<String> addEngineFlags(String... flags) {
    return Stream.concat(Stream.of(flags), engineFlags.stream()).toList();
  }

  static void deleteTopics(KafkaLocation kafka, String prefix)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(kafka.createConfig(Map.of()))) {
      admin
          .deleteTopics(
              admin.listTopics().names().get().stream()
                  .filter(name -> name.startsWith(prefix))
                  .toList())
          .all()
          .get();
    }
  }
}
