import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.Pipeline;
import dev.weir.api.Summation;

/** Computes for 1 ms for each record, optionally after a summation. */
public final class CostlyJob implements Job {
  private static final long CALL_NANOS = 1_000_000;

  record Event(long id, long cents) {}

  @Override
  public String getName() {
    return "costly";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Event> events = pipeline.readSource("events", Connectors.createSource(arguments, "input", Event.class));
    if (arguments.getLong("summations", 0) == 1) events = events.sumRecords(new EventSummation());
    events
        .partitionByKey(Event::id, Long.class, Event.class)
        .<Event>applyFunction("score", _ -> CostlyJob::scoreEvent)
        .writeAppends("scores", Event.class);
    return pipeline;
  }

  private static void scoreEvent(Event event, KeyedContext<Long, Event> context) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < CALL_NANOS) Thread.onSpinWait();
    context.emitRecord(event);
  }

  private static final class EventSummation implements Summation<Event> {
    @Override
    public long getKey(Event event) {
      return event.id();
    }

    @Override
    public long getTime(Event event) {
      return 0;
    }

    @Override
    public long getValue(Event event) {
      return event.cents();
    }

    @Override
    public Event createRecord(long key, long time, long sum) {
      return new Event(key, sum);
    }
  }
}
