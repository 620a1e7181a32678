import dev.weir.api.*;
import dev.weir.api.codec.Codecs;
import dev.weir.api.source.EventTime;
import dev.weir.api.state.ValueState;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Expands each input record to --row-count rows of 1 KB, and counts the rows by key. */
public final class FanOutJob implements Job {
  public record Archive(long id) {}

  public record Line(long key, String text) {}

  public record Total(long key, long count) {}

  @Override
  public String getName() {
    return "fanout";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long rowCount = arguments.getLong("row-count", 0);
    String text = "x".repeat(1000);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("archives", new SequenceSource<Archive>((int) arguments.getLong("partition-count", 0), 0, 1, 1, (partition, _) -> new Archive(partition)), EventTime.fromClock(Archive::id, Duration.ZERO))
        .<Line>applyFunction("expand", (archive, context) -> {
          for (long index = 0; index < rowCount; index++) context.emitRecord(new Line(index % 1000, text));
        })
        .partitionByLongKey(Line::key, Codecs.forRecord(Line.class))
        .applyFunction("count", registry -> new CountFunction(registry.declareValueState("count", Long.class)))
        .writeUpserts("totals", Total.class, "key");
    return pipeline;
  }

  record CountFunction(ValueState<Long> countState) implements KeyedFunction<Long, Line, Total> {
    @Override
    public void processRecord(Line line, KeyedContext<Long, Total> context) {
      long count = countState.getValueOrDefault(0L) + 1;
      countState.setValue(count);
      if (count % 10 == 0) LockSupport.parkNanos(500_000); // About 60 microseconds for each row.
      context.emitRecord(new Total(line.key(), count));
    }
  }
}
