package dev.weir.tools.load;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Durations;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The location {@code generate://?meters=..&rounds=..}: rounds of clean readings, any of which can
 * be recomputed from the seed.
 */
public record History(Fleet fleet, Schedule schedule, int roundCount) {
  private static final String PREFIX = "generate://?";
  static final long WINDOW_MILLIS = 900_000;

  public History {
    if (roundCount < 1)
      throw new ConfigurationException("rounds=%d must be at least 1".formatted(roundCount));
  }

  public static History parseUri(String uri) {
    Map<String, String> values =
        new TreeMap<>(
            Map.of(
                "meters",
                "",
                "rounds",
                "",
                "partitions",
                "32",
                "seed",
                "1",
                "skew",
                "0",
                "step",
                "15m",
                "start",
                Schedule.DEFAULT_START));
    try {
      if (!uri.startsWith(PREFIX))
        throw new IllegalArgumentException("expected the prefix " + PREFIX);
      for (String parameter : uri.substring(PREFIX.length()).split("&", -1)) {
        String[] parts = parameter.split("=", 2);
        if (parts.length != 2 || values.replace(parts[0], parts[1]) == null) {
          throw new IllegalArgumentException(
              "\"%s\" is not NAME=VALUE with a name from %s".formatted(parameter, values.keySet()));
        }
      }
      Function<String, String> getValue =
          name -> {
            String value = values.getOrDefault(name, "");
            if (value.isEmpty()) throw new IllegalArgumentException(name + " needs a value");
            return value;
          };
      return new History(
          new Fleet(
              Integer.parseInt(getValue.apply("meters")),
              Integer.parseInt(getValue.apply("partitions")),
              Long.parseLong(getValue.apply("seed")),
              Double.parseDouble(getValue.apply("skew"))),
          new Schedule(
              Instant.parse(getValue.apply("start")),
              Durations.parseDuration(getValue.apply("step"))),
          Integer.parseInt(getValue.apply("rounds")));
    } catch (IllegalArgumentException | DateTimeException | ConfigurationException exception) {
      throw new ConfigurationException(
          "Invalid location %s: %s".formatted(uri, exception.getMessage()), exception);
    }
  }

  /**
   * Returns the end of the last window: the watermark of an import, and the start of later input.
   */
  public long computeEndTime() {
    long lastTimestamp = schedule.computeTimestamp(roundCount - 1);
    return (lastTimestamp / WINDOW_MILLIS + 1) * WINDOW_MILLIS;
  }

  /** Returns the URI with every parameter. */
  @Override
  public String toString() {
    return PREFIX
        + "meters=%d&rounds=%d&partitions=%d&seed=%d&skew=%s&step=%s&start=%s"
            .formatted(
                fleet.meterCount(),
                roundCount,
                fleet.partitionCount(),
                fleet.seed(),
                fleet.skew(),
                Durations.formatDuration(schedule.step()),
                schedule.start());
  }
}
