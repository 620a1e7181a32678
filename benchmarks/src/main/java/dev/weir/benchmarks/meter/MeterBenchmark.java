package dev.weir.benchmarks.meter;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/benchmark}. */
@Command(
    name = "bin/benchmark",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      DrainBenchmark.class,
      LiveBenchmark.class,
      FailureBenchmark.class,
      HeadroomBenchmark.class,
      StormBenchmark.class,
      SmallStoreBenchmark.class,
      SlowWorkerBenchmark.class,
      SoakBenchmark.class,
      SinkOutageBenchmark.class,
      ZoneBenchmark.class,
      OrderBenchmark.class,
      PathBenchmark.class,
      ReadBenchmark.class
    },
    description = "Run a job, verify all of its output, and print the figures as one JSON line.")
public final class MeterBenchmark {
  private MeterBenchmark() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new MeterBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
