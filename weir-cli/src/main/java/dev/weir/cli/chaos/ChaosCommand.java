package dev.weir.cli.chaos;

import dev.weir.cli.console.ByteCount;
import dev.weir.cli.console.CommandException;
import dev.weir.cli.console.ExitCode;
import dev.weir.cli.console.Ranges;
import dev.weir.cli.node.TemporaryDirectory;
import dev.weir.tools.io.RowStream;
import dev.weir.tools.io.SinkOutput;
import dev.weir.tools.io.VerificationException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code weir chaos}. */
@Command(description = "Run the meter job on real servers under faults, and check the guarantees.")
public final class ChaosCommand implements Callable<Integer> {
  @Option(names = "--faults", paramLabel = "N", description = "Default: 30.")
  private int faultCount = 30;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the load and the faults. Default: random.")
  private long seed = new Random().nextInt(1_000_000);

  @Option(names = "--rate", paramLabel = "N", description = "Readings per second. Default: 20000.")
  private int rate = 20_000;

  @Option(names = "--meters", paramLabel = "N", description = "Default: 5000.")
  private int meterCount = 5000;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 4.")
  private int workerCount = 4;

  @Option(
      names = "--state-memory",
      paramLabel = "SIZE",
      description = "For each worker. Default: 256m.")
  private ByteCount stateMemory = new ByteCount(256 << 20);

  @Option(names = "--checkpoint-interval", paramLabel = "DURATION", description = "Default: 500ms.")
  private Duration checkpointInterval = Duration.ofMillis(500);

  @Option(
      names = "--output-kind",
      paramLabel = "[STREAM=]KIND",
      description =
          "kafka (default), directory, postgresql or iceberg. May be repeated, for a stream's own sink.")
  private List<String> outputKinds = new ArrayList<>();

  @Option(
      names = "--check-command",
      paramLabel = "COMMAND",
      description = "A shell command that must also accept the output. It gets $INPUT and $OUTPUT.")
  private @Nullable String checkCommand;

  @Option(names = "--keep", description = "Keep the logs and data also after a run that passes.")
  private boolean keepsDirectory;

  @Option(
      names = "--max-outage",
      paramLabel = "DURATION",
      description = "The longest cut, pause or downtime of a server, from 1s to 2m. Default: 6s.")
  private Duration maxOutage = Duration.ofSeconds(6);

  @Option(
      names = "--job-flag",
      paramLabel = "NAME=VALUE",
      description = "A setting of the job, such as kafka-writer=producer. May be repeated.")
  private List<String> jobFlags = new ArrayList<>();

  private volatile boolean hasFailed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!System.getProperty("os.name").equals("Linux")) {
      throw new CommandException(ExitCode.USAGE, "weir chaos needs Linux");
    }
    ChaosSettings settings =
        new ChaosSettings(
            Ranges.checkRange("--faults", faultCount, 0, 100_000),
            seed,
            Ranges.checkRange("--rate", rate, 100, 2_000_000),
            Ranges.checkRange("--meters", meterCount, 1000, 10_000_000),
            Ranges.checkRange("--workers", workerCount, 2, 32),
            stateMemory,
            checkpointInterval,
            parseOutputKinds(),
            checkCommand,
            Duration.ofSeconds(
                Ranges.checkRange(
                    "--max-outage in seconds",
                    Math.clamp(maxOutage.toSeconds(), 0, Integer.MAX_VALUE),
                    1,
                    120)),
            jobFlags);
    TemporaryDirectory directory = TemporaryDirectory.createDirectory("weir-chaos");
    System.out.printf("Running with --seed %d in %s%n", seed, directory.path());
    ChaosRun run = new ChaosRun(settings, directory.path());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(run, directory)));
    hasFailed = true;
    try {
      run.runChaos();
    } catch (VerificationException exception) {
      System.out.println("FAILED: " + exception.getMessage());
      return ExitCode.FAILURE.getNumber();
    }
    hasFailed = false;
    System.out.println("PASSED: no row is wrong, lost or repeated, and no guarantee is broken.");
    return 0;
  }

  private SequencedMap<OutputKind, Set<RowStream>> parseOutputKinds() {
    List<String> values = new ArrayList<>(outputKinds);
    if (values.stream().allMatch(value -> value.contains("="))) values.add("kafka");
    SequencedMap<OutputKind, Set<RowStream>> streamsByKind = new LinkedHashMap<>();
    SinkOutput.parseLocations(values.stream().map(value -> value.toLowerCase(Locale.ROOT)).toList())
        .forEach(
            (name, streams) ->
                streamsByKind.put(
                    Stream.of(OutputKind.values())
                        .filter(kind -> kind.name().equalsIgnoreCase(name))
                        .findAny()
                        .orElseThrow(
                            () ->
                                new CommandException(
                                    ExitCode.USAGE,
                                    "Invalid --output-kind=%s: expected kafka, directory, postgresql or iceberg"
                                        .formatted(name))),
                    streams));
    return streamsByKind;
  }

  private void cleanUp(ChaosRun run, TemporaryDirectory directory) {
    try {
      run.close();
      if (keepsDirectory || hasFailed) {
        System.out.println("The logs and data are kept in " + directory.path());
      } else {
        directory.close();
      }
    } catch (IOException exception) {
      System.err.printf("Cannot clean up %s: %s%n", directory.path(), exception);
    }
  }
}
