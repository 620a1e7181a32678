package dev.weir.tools;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.load.Fleet;
import dev.weir.tools.load.History;
import dev.weir.tools.load.LoadGenerator;
import dev.weir.tools.load.LoadTarget;
import dev.weir.tools.load.RecordEncoding;
import dev.weir.tools.load.Schedule;
import dev.weir.tools.load.Storm;
import dev.weir.tools.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a seeded load for the meter job. */
@Command(
    name = "generate",
    sortOptions = false,
    description = "Write seeded meter readings: in each round, one for every meter.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class GenerateCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "LOCATION",
      description = "kafka://HOST:PORT/TOPIC or a directory.")
  String output;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "protobuf (default) or json for Kafka; json (default) or csv for files.")
  @Nullable String format;

  @Option(
      names = "--meters",
      paramLabel = "N",
      description = "The meter count. Default: ${DEFAULT-VALUE}.")
  int meterCount = 10_000;

  @Option(
      names = "--rounds",
      required = true,
      paramLabel = "N",
      description = "The number of rounds to write. Required.")
  long roundCount;

  @Option(
      names = "--first-round",
      paramLabel = "N",
      description = "Continue an earlier run that wrote N rounds.")
  long firstRound;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "The count of topic partitions or files. Default: ${DEFAULT-VALUE}.")
  int partitionCount = 32;

  @Option(
      names = "--start",
      paramLabel = "TIME",
      description = "The timestamp of round 0. Default: ${DEFAULT-VALUE}.")
  Instant start = Instant.parse(Schedule.DEFAULT_START);

  @Option(
      names = "--step",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The event time between rounds. Default: 15s.")
  Duration step = Duration.ofSeconds(15);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Readings per second over all shards. Default: as fast as possible.")
  double rate;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the records. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--skew",
      paramLabel = "FRACTION",
      description = "The extra fraction of meters in partition 0 and on feeder 1.")
  double skew;

  @Option(
      names = "--default-partitioner",
      description =
          "Partition meters as Kafka's producer does by their key; --skew still moves some.")
  boolean usesDefaultPartitioner;

  @Option(
      names = "--dirty",
      paramLabel = "FRACTION",
      description = "The fraction of delayed, duplicate and bad records.")
  double dirtyFraction;

  @Option(
      names = "--late",
      paramLabel = "FRACTION",
      description = "The fraction of extra readings from the --late-span before --start.")
  double lateFraction;

  @Option(
      names = "--late-span",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The age of the oldest late reading. Default: 30d.")
  Duration lateSpan = Duration.ofDays(30);

  @Option(
      names = "--storm-round",
      paramLabel = "N",
      description =
          "From this round, double the load: returning meters each append the --storm-span before --start.")
  @Nullable Long stormRound;

  @Option(
      names = "--storm-rounds",
      paramLabel = "N",
      description = "The length of the storm. Default: ${DEFAULT-VALUE}.")
  long stormRoundCount = 20;

  @Option(
      names = "--storm-span",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The readings that a returning meter uploads. Default: 72h.")
  Duration stormSpan = Storm.NONE.span();

  @Option(
      names = "--history",
      paramLabel = "URI",
      description =
          "Continue an imported generate:// history. It sets the meters, partitions, seed, skew, start, step and late span.")
  @Nullable String historyUri;

  @Option(names = "--kafka-config", paramLabel = "FILE", description = "Kafka client properties.")
  @Nullable Path kafkaConfigFile;

  @Mixin ParallelismOptions parallelism;

  @Override
  public Integer call() throws IOException {
    parallelism.checkOptions();
    Storm storm =
        stormRound == null ? Storm.NONE : new Storm(stormRound, stormRoundCount, stormSpan);
    LoadGenerator generator =
        new LoadGenerator(createWorkload().withStorm(storm), firstRound, roundCount, rate);
    LoadTarget target = LoadTarget.openTarget(output, parseFormat(), kafkaConfigFile);
    long startNanos = System.nanoTime();
    long recordCount =
        generator.writeLoad(
            target, parallelism.shardIndex, parallelism.shardCount, parallelism.threadCount);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "records=%d seconds=%.1f records_per_second=%.0f%n",
            recordCount,
            seconds,
            recordCount / seconds)
        .flush();
    return 0;
  }

  private Workload createWorkload() {
    if (historyUri == null) {
      return new Workload(
          new Fleet(meterCount, partitionCount, seed, skew, usesDefaultPartitioner),
          new Schedule(start, step),
          dirtyFraction,
          lateFraction,
          lateSpan);
    }
    for (String name :
        List.of(
            "--meters",
            "--partitions",
            "--seed",
            "--skew",
            "--default-partitioner",
            "--start",
            "--step",
            "--late-span")) {
      if (spec.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new ConfigurationException(name + " cannot be given with --history, which sets it");
      }
    }
    return Workload.continueHistory(History.parseUri(historyUri), dirtyFraction, lateFraction);
  }

  private @Nullable RecordEncoding parseFormat() {
    if (format == null) return null;
    return switch (format) {
      case "protobuf" -> RecordEncoding.PROTOBUF;
      case "json", "jsonl" -> RecordEncoding.JSON;
      case "csv" -> RecordEncoding.CSV;
      default ->
          throw new ConfigurationException(
              "Invalid --format=%s: expected protobuf, json or csv".formatted(format));
    };
  }
}
