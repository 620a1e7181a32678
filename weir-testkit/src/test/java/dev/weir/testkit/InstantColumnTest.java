package dev.weir.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.api.Pipeline;
import dev.weir.api.codec.Codecs;
import dev.weir.api.sink.Column;
import dev.weir.api.sink.OutputSchema;
import dev.weir.api.sink.RowFormat;
import dev.weir.api.sink.Sink;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

final class InstantColumnTest {
  /** An encoder must recognize a time to refuse an unstorable one before it is saved. */
  @Test
  void marksTimeColumnsForTheEncodersOfAppendsAndUpserts() {
    TestInput<Long> input = TestInput.fromRecords(List.of(500L));
    RowFormat<Long> format =
        new RowFormat<Long>()
            .withInstant("time", Instant::ofEpochMilli)
            .withString("text", String::valueOf);
    Set<String> timeColumns = ConcurrentHashMap.newKeySet();

    JobResult result =
        JobHarness.forPipeline(
                connectors -> {
                  Pipeline pipeline =
                      new Pipeline(recordTimeColumns(connectors.getSink(), timeColumns));
                  var times =
                      pipeline
                          .readSource("times", connectors.getSource(input))
                          .partitionByLongKey(time -> time, Codecs.LONG)
                          .<Long>applyFunction(
                              "copy", _ -> (time, context) -> context.emitRecord(time));
                  times.writeAppends("appends", format);
                  times.writeUpsertsByDerivedKey("upserts", format, "time");
                  return pipeline;
                })
            .runJob();

    assertThat(timeColumns).containsExactlyInAnyOrder("appends.time", "upserts.time");
    assertThat(result.getRows("upserts").getFirst())
        .containsEntry("time", "1970-01-01T00:00:00.500Z");
  }

  /** Adds the time columns of each encoder of {@code sink} to {@code timeColumns}. */
  private static Sink recordTimeColumns(Sink sink, Set<String> timeColumns) {
    return (Sink)
        Proxy.newProxyInstance(
            Sink.class.getClassLoader(),
            new Class<?>[] {Sink.class},
            (_, method, arguments) -> {
              if (method.getName().equals("createEncoder")) {
                OutputSchema<?> stream = (OutputSchema<?>) arguments[0];
                for (Column<?> column : stream.format().columns()) {
                  if (column instanceof Column.OfString<?> text && text.isInstant())
                    timeColumns.add(stream.name() + "." + text.name());
                }
              }
              return method.invoke(sink, arguments);
            });
  }
}
