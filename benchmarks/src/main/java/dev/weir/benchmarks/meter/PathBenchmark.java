package dev.weir.benchmarks.meter;

import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.io.OutputReader;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.Schedule;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the paths other than the main drain, each into a directory (journal/other-paths.md). */
@Command(name = "path", description = "Time another kind of input or load, into a directory.")
final class PathBenchmark extends Scenario {
  private static final Duration READING_STEP = Duration.ofSeconds(15);
  private static final Duration BACKFILL_AGE = Duration.ofDays(30);

  enum Load {
    KAFKA_PROTOBUF,
    KAFKA_JSON,
    JSON_LINES,
    CSV,
    /** CSV in which each reading has its own window, and therefore its own output row. */
    DIRECTORY_OUTPUT,
    /** CSV in which every reading is late. */
    LATE_BACKFILL
  }

  @Option(names = "--load", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
  Load load = Load.CSV;

  @Option(names = "--meters", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int meterCount = 100_000;

  @Option(names = "--rounds", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int roundCount = 100;

  @Option(names = "--cores", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int coreCount = 4;

  @Override
  int getEngineCoreCount() {
    return coreCount;
  }

  @Override
  void runScenario(Testbed testbed, KafkaLocation kafka, Report report)
      throws IOException, InterruptedException {
    Path output = testbed.getRunDirectory().resolve("output");
    List<String> flags = new ArrayList<>(generateInput(testbed, kafka));
    flags.add("--output=" + output);
    List<String> command =
        addEngineFlags("run", "meter", "--bounded", "--directory=" + testbed.getEngineDirectory());

    double startCpuSeconds = Testbed.readChildCpuSeconds();
    long startNanos = System.nanoTime();
    testbed.runEngineCommand(concatenateLists(command, flags));
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = Testbed.readChildCpuSeconds() - startCpuSeconds;

    testbed.verifyOutput(flags, secondChecker);
    long eventCount =
        OutputReader.openOutput(output.toString(), null).readCommits().getLast().sumOffsets();
    report
        .addValue("scenario", "path")
        .addValue("load", load)
        .addValue("meters", meterCount)
        .addValue("rounds", roundCount)
        .addThroughput(eventCount, wallSeconds, cpuSeconds);
  }

  /** Returns the flags that read the input. */
  private List<String> generateInput(Testbed testbed, KafkaLocation kafka)
      throws IOException, InterruptedException {
    String topic = resolveTopic(kafka, testbed.getRunName()).toString();
    Path directory = testbed.getRunDirectory().resolve("input");
    switch (load) {
      case KAFKA_PROTOBUF -> runGenerator(testbed, "--output=" + topic);
      case KAFKA_JSON -> runGenerator(testbed, "--output=" + topic, "--format=json");
      case JSON_LINES -> runGenerator(testbed, "--output=" + directory, "--format=json");
      case CSV -> runGenerator(testbed, "--output=" + directory, "--format=csv");
      case DIRECTORY_OUTPUT ->
          runGenerator(testbed, "--output=" + directory, "--format=csv", "--step=15m");
      case LATE_BACKFILL -> writeBackfill(Files.createDirectories(directory));
    }
    return switch (load) {
      case KAFKA_PROTOBUF -> List.of("--input=" + topic);
      case KAFKA_JSON -> List.of("--input=" + topic, "--input-format=json");
      default -> List.of("--input=" + directory);
    };
  }

  private void runGenerator(Testbed testbed, String... flags)
      throws IOException, InterruptedException {
    List<String> command =
        List.of(
            "generate",
            "--meters=" + meterCount,
            "--rounds=" + roundCount,
            "--partitions=" + partitionCount,
            "--seed=" + seed,
            "--skew=" + skew,
            "--dirty=" + dirtyFraction);
    testbed.runClientCommand(Testbed.LAUNCHER, concatenateLists(command, List.of(flags)));
  }

  /** Writes consecutive rounds that all arrive {@link #BACKFILL_AGE} after the first one. */
  private void writeBackfill(Path directory) throws IOException {
    Fleet fleet = new Fleet(meterCount, partitionCount, seed, skew);
    long receivedAt = Instant.parse(Schedule.DEFAULT_START).toEpochMilli();
    for (int partition = 0; partition < partitionCount; partition++) {
      try (Writer file =
          Files.newBufferedWriter(directory.resolve("%05d.csv".formatted(partition)))) {
        file.write("meter_id,feeder_id,timestamp,received_at,energy_milliwh\n");
        for (int round = 0; round < roundCount; round++) {
          long timestamp = receivedAt - BACKFILL_AGE.toMillis() + round * READING_STEP.toMillis();
          for (int meter = partition; meter < meterCount; meter += partitionCount) {
            int feederId = fleet.computeFeederId(meter);
            file.write(fleet.computeMeterId(meter) + "," + feederId + "," + timestamp + ",");
            file.write(receivedAt + "," + fleet.computeEnergyMilliwh(meter, feederId, timestamp));
            file.write('\n');
          }
        }
      }
    }
  }

  private static List<String> concatenateLists(List<String> first, List<String> second) {
    List<String> elements = new ArrayList<>(first);
    elements.addAll(second);
    return elements;
  }
}
