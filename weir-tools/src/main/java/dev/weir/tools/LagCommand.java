package dev.weir.tools;

import dev.weir.api.ConfigurationException;
import dev.weir.tools.io.KafkaLocation;
import dev.weir.tools.lag.LagMonitor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a running job's lag: its maximum in each second, and then its distribution. */
@Command(
    name = "lag",
    sortOptions = false,
    description =
        "Measure the age of the oldest Kafka record that no visible commit record covers.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LagCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin LocationOptions locations;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to measure.")
  Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The initial time that the summary leaves out.")
  Duration warmup = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    if (warmup.compareTo(duration) >= 0)
      throw new ConfigurationException("--duration must be longer than --warmup");
    if (!KafkaLocation.isKafkaLocation(locations.input))
      throw new ConfigurationException(
          "--input must be kafka://HOST:PORT/TOPIC: only a topic shows when its records arrive");
    PrintWriter out = spec.commandLine().getOut();
    List<LagMonitor.Sample> samples = new ArrayList<>();
    try (LagMonitor monitor =
        new LagMonitor(
            KafkaLocation.parseLocation(locations.input, locations.kafkaConfigFile),
            locations.openOutput())) {
      long printedSeconds = 0;
      double maxLagSeconds = 0;
      while (monitor.getElapsedSeconds() * 1000 < duration.toMillis()) {
        LagMonitor.Sample sample = monitor.takeSample();
        if (sample.seconds() * 1000 >= warmup.toMillis()) samples.add(sample);
        maxLagSeconds = Math.max(maxLagSeconds, sample.lagSeconds());
        if ((long) sample.seconds() > printedSeconds) {
          printedSeconds = (long) sample.seconds();
          out.printf(
                  Locale.ROOT,
                  "t=%d lag=%.1f checkpoint=%d%n",
                  printedSeconds,
                  maxLagSeconds,
                  sample.checkpoint())
              .flush();
          maxLagSeconds = 0;
        }
      }
    }
    LagMonitor.Summary summary = LagMonitor.Summary.fromSamples(samples);
    out.printf(
            Locale.ROOT,
            "lag_seconds p50=%.1f p99=%.1f max=%.1f%n",
            summary.p50(),
            summary.p99(),
            summary.max())
        .flush();
    return 0;
  }
}
