package dev.weir.cli.demo;

import dev.weir.cli.console.Ranges;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir demo}. */
@Command(description = "Run the meter job on a local cluster, kill a worker and verify the output.")
public final class DemoCommand implements Callable<Integer> {
  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long readings arrive. Default: 30.")
  private int seconds = 30;

  @Option(names = "--rate", paramLabel = "N", description = "Readings per second. Default: 20000.")
  private int readingsPerSecond = 20_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Ranges.checkRange("--seconds", seconds, 5, 3600);
    Ranges.checkRange("--rate", readingsPerSecond, 1000, 1_000_000);
    try (DemoProcesses processes = new DemoProcesses()) {
      new Demo(processes, readingsPerSecond, seconds).runDemo();
    }
    return 0;
  }
}
