package dev.weir.benchmarks.state;

import dev.weir.api.AggregateFunction;
import dev.weir.api.Aggregates;
import dev.weir.api.ConfigurationException;
import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codec;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ValueState;
import dev.weir.api.window.Windows;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** The cases of {@code benchmarks/state/growth}, which checks the sum of their rows. */
public final class GrowthJob implements Job {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final int TEXT_LENGTH = 16 << 10;

  private record Event(long key, long time, long value) {}

  @Override
  public String getName() {
    return "growth";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Event> events =
        pipeline.readSource(
            "events",
            Connectors.createSource(arguments, "input", Event.class),
            EventTime.fromClock(Event::time, Duration.ZERO));
    String caseName = arguments.getString("case", "sliding");
    DataStream<Long> results =
        switch (caseName) {
          case "sliding" -> countRecords(events, Windows.ofSliding(HOUR, Duration.ofSeconds(1)));
          case "tumbling" -> countRecords(events, Windows.ofTumbling(HOUR));
          case "set" -> countValues(events, Windows.ofTumbling(HOUR));
          case "session-set" -> countValues(events, Windows.ofSessions(HOUR));
          case "text" -> updateTexts(events);
          default -> throw new ConfigurationException("Invalid --case=" + caseName);
        };
    results.writeAppends("results", new RowFormat<Long>().withLong("value", value -> value));
    return pipeline;
  }

  private static DataStream<Long> countRecords(DataStream<Event> events, Windows windows) {
    return aggregateEvents(events, windows, Aggregates.countRecords(), count -> count);
  }

  private static DataStream<Long> countValues(DataStream<Event> events, Windows windows) {
    return aggregateEvents(events, windows, new ValueCollector(), values -> (long) values.size());
  }

  private static <A> DataStream<Long> aggregateEvents(
      DataStream<Event> events,
      Windows windows,
      AggregateFunction<Event, A> aggregate,
      Function<A, Long> resultFunction) {
    return events
        .windowByKey(Event::key, Long.class, Event::time, windows)
        .<A, Long>aggregateRecords(
            "windows", aggregate, (_, _, accumulator) -> resultFunction.apply(accumulator))
        .discardLateRecords();
  }

  /** Emits 1 for each update of a long string. */
  private static DataStream<Long> updateTexts(DataStream<Event> events) {
    String initialText = "page?id=".concat("x".repeat(120)).repeat(TEXT_LENGTH / 128);
    return events
        .partitionByKey(Event::key, Long.class, Event.class)
        .applyFunction(
            "texts",
            registry -> {
              ValueState<String> state = registry.declareValueState("text", Codecs.STRING);
              return (event, context) -> {
                String text = state.getValueOrDefault(initialText);
                state.setValue(text.substring(1).concat(Long.toString(event.value() % 10)));
                context.emitRecord((long) text.length() / TEXT_LENGTH);
              };
            });
  }

  private static final class ValueCollector implements AggregateFunction<Event, Set<Long>> {
    @Override
    public Set<Long> createAccumulator() {
      return new HashSet<>();
    }

    @Override
    public Set<Long> addRecord(Set<Long> values, Event event) {
      values.add(event.value());
      return values;
    }

    @Override
    public Set<Long> mergeAccumulators(Set<Long> first, Set<Long> second) {
      first.addAll(second);
      return first;
    }

    @Override
    public Codec<Set<Long>> getAccumulatorCodec() {
      return Codecs.createCodec(
          "set-of-longs",
          (values, output) -> {
            output.writeInt(values.size());
            values.forEach(output::writeLong);
          },
          input -> {
            int count = input.readInt();
            Set<Long> values = HashSet.newHashSet(count);
            for (int index = 0; index < count; index++) values.add(input.readLong());
            return values;
          });
    }
  }
}
