import dev.weir.api.*;
import dev.weir.api.source.EventTime;
import dev.weir.api.window.Windows;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Groups views by page, in a window or with --keyed in a keyed function. */
public final class ViewJob implements Job {
  public record View(long millis, @Nullable String page) {}

  public record Count(String page, long count) {}

  @Override
  public String getName() {
    return "views";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var views =
        pipeline.readSource(
            "views",
            Connectors.createSource(arguments, "input", View.class),
            EventTime.fromClock(View::millis, Duration.ZERO));
    DataStream<Count> counts =
        arguments.getBoolean("keyed")
            ? views
                .partitionByKey(View::page, String.class, View.class)
                .<Count>applyFunction("count", _ -> (view, context) -> context.emitRecord(new Count(view.page(), 1)))
            : views
                .windowByKey(View::page, String.class, View::millis, Windows.ofTumbling(Duration.ofMinutes(1)))
                .aggregateRecords("count", Aggregates.countRecords(), (page, _, count) -> new Count(page, count))
                .discardLateRecords();
    counts.writeAppends("counts", Count.class);
    return pipeline;
  }
}
