import dev.weir.api.*;
import dev.weir.api.source.EventTime;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Copies events, which take 3 ms each. The clock may jump by 1 hour and regress by 7 days. */
public final class DailyJob implements Job {
  record Event(long millis) {}

  @Override
  public String getName() {
    return "daily";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("input", Connectors.createSource(arguments, "input", Event.class),
            EventTime.fromClock(Event::millis, Duration.ofHours(4)).withClockLimits(Duration.ofHours(1), Duration.ofDays(7)))
        .mapRecords(event -> {
          LockSupport.parkNanos(3_000_000);
          return event;
        })
        .partitionByKey(Event::millis, Long.class, Event.class)
        .applyFunction("forward", _ -> (KeyedFunction<Long, Event, Event>) (event, context) -> context.emitRecord(event))
        .writeAppends("events", Event.class);
    return pipeline;
  }
}
