package dev.weir.benchmarks.state;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code benchmarks/state/run}. */
@Command(
    name = "run",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {
      AccessBenchmark.class,
      FreezeBenchmark.class,
      RestoreBenchmark.class,
      TimerBenchmark.class,
      ProfileJobBenchmark.class,
      ServersCommand.class
    })
public final class StateBenchmarks {
  private StateBenchmarks() {}

  public static void main(String[] args) {
    CommandLine commandLine = new CommandLine(new StateBenchmarks());
    System.exit(commandLine.setCaseInsensitiveEnumValuesAllowed(true).execute(args));
  }
}
