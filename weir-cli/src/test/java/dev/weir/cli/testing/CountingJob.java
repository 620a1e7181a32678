package dev.weir.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.TimeMapState;
import dev.weir.api.state.ValueState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Counts the natural numbers by their last digit, and writes each number with its count. */
public final class CountingJob implements Job {
  public static final int KEY_COUNT = 10;
  public static final String FAILURE_MARKUP =
      "<img src=x onerror=\"document.title='injected'\"><b>bold</b>";

  public static final String FAILURE_LINES = "12\u001b[2K\nforged\u2028line\r\n";

  private record Row(long number, long count) {}

  @Override
  public String getName() {
    return "counting";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    String label =
        arguments
            .getFileContent("label-file")
            .map(content -> new String(content, UTF_8))
            .orElse(arguments.getString("label", "first"));
    long recordsPerSecond = arguments.getSetting("rate", "500", Long::valueOf);
    long slowKeyDelayNanos = arguments.getSetting("slow-key-delay-nanos", "0", Long::valueOf);
    Path failureFile = arguments.resolvePath("fail");
    Path blockFile = arguments.resolvePath("block");
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource(
            "numbers",
            new CountingSource(
                recordsPerSecond, arguments.getSetting("burst-period-millis", "1", Long::valueOf)),
            EventTime.fromClock(number -> number, Duration.ZERO))
        .partitionByKey(number -> number % KEY_COUNT, Codecs.LONG, Codecs.LONG)
        .applyFunction(
            "counter",
            registry -> {
              ValueState<Long> countState = registry.declareValueState("count", Codecs.LONG);
              TimeMapState<Long> firstNumbers =
                  registry.declareTimeMapState("first", Codecs.LONG, Duration.ofDays(1));
              return (KeyedFunction<Long, Long, Row>)
                  (number, context) -> {
                    if (number % 100 == 0 && Files.exists(failureFile)) {
                      throw new IllegalStateException(
                          FAILURE_MARKUP, new IllegalArgumentException(FAILURE_LINES));
                    }
                    while (number % 100 == 0 && Files.exists(blockFile))
                      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
                    if (context.getKey() == 0) LockSupport.parkNanos(slowKeyDelayNanos);
                    long count = countState.getValueOrDefault(0L) + 1;
                    countState.setValue(count);
                    if (count == 1) context.countEvent("first_number");
                    if (count <= 3)
                      firstNumbers.putValue(Duration.ofMinutes(count).toMillis(), number);
                    context.emitRecord(new Row(number, count));
                  };
            })
        .writeAppends(
            "rows",
            new RowFormat<Row>()
                .withLong("number", Row::number)
                .withLong("count", Row::count)
                .withString("label", _ -> label));
    return pipeline;
  }
}
