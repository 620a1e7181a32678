import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Writes orders after one keyed function, and then joins them with payments, which take 1 ms each. */
public final class DelayJob implements Job {
  record Event(long millis) {}

  @Override
  public String getName() {
    return "delay";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Event> orders = forwardByKey(readEvents(pipeline, arguments, "orders", 0), "deduplicate");
    orders.writeAppends("orders", Event.class);
    DataStream<Event> payments =
        readEvents(pipeline, arguments, "payments", arguments.getLong("delay-minutes", 0))
            .mapRecords(
                event -> {
                  LockSupport.parkNanos(1_000_000);
                  return event;
                });
    forwardByKey(orders.unionWith(payments), "join").writeAppends("events", Event.class);
    return pipeline;
  }

  private static DataStream<Event> readEvents(Pipeline pipeline, JobArguments arguments, String name, long delayMinutes) {
    return pipeline.readSource(
        name,
        Connectors.createSource(arguments, name, Event.class),
        EventTime.fromClock(Event::millis, Duration.ofMinutes(delayMinutes)));
  }

  private static DataStream<Event> forwardByKey(DataStream<Event> events, String name) {
    return events
        .partitionByKey(Event::millis, Long.class, Event.class)
        .applyFunction(name, _ -> (KeyedFunction<Long, Event, Event>) (event, context) -> context.emitRecord(event));
  }
}
