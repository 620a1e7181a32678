package dev.weir.examples.nexmark;

import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import java.time.Duration;

/**
 * Runs the query {@code --query} over {@code --events} generated events, and writes the stream
 * {@code results}. The events of a partition are in time order, so no record is late.
 */
public final class NexmarkJob implements Job {
  public static final Duration ALLOWED_DELAY = Duration.ofSeconds(4);

  @Override
  public String getName() {
    return "nexmark";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    int partitionCount = (int) readCount(arguments, "partitions", 4, 4096);
    EventGenerator generator =
        new EventGenerator(
            partitionCount, readCount(arguments, "events-per-second", 100_000, 1_000_000_000));
    long eventCount = readCount(arguments, "events", 10_000_000, 1_000_000_000_000L);
    Pipeline pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    DataStream<Event> events =
        pipeline.readSource(
            "events",
            new GeneratorSource(generator, eventCount / partitionCount),
            EventTime.fromClock(Event::time, ALLOWED_DELAY).withMaxDrift(Duration.ofSeconds(20)));
    addQuery(arguments.getString("query", "5"), events);
    return pipeline;
  }

  static void addQuery(String query, DataStream<Event> events) {
    switch (query) {
      case "3" -> Query3.addQuery(events);
      case "5" -> Query5.addQuery(events);
      case "8" -> Query8.addQuery(events);
      case "11" -> Query11.addQuery(events);
      default ->
          throw new ConfigurationException(
              "Invalid --query=%s: expected 3, 5, 8 or 11".formatted(query));
    }
  }

  private static long readCount(
      JobArguments arguments, String name, long defaultValue, long maxValue) {
    long value = arguments.getLong(name, defaultValue);
    if (value < 1 || value > maxValue) {
      throw new ConfigurationException(
          "Invalid --%s=%d: expected 1 to %d".formatted(name, value, maxValue));
    }
    return value;
  }
}
