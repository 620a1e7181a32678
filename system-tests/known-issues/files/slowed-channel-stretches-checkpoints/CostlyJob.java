import dev.weir.api.Connectors;
import dev.weir.api.DataStream;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedContext;
import dev.weir.api.Pipeline;

/** Computes for 5 ms for each record of key 0, and forwards the others at once. */
public final class CostlyJob implements Job {
  private static final long CALL_NANOS = 5_000_000;

  record Event(long id, long cents) {}

  @Override
  public String getName() {
    return "costly";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    DataStream<Event> events = pipeline.readSource("events", Connectors.createSource(arguments, "input", Event.class));
    events
        .partitionByKey(Event::id, Long.class, Event.class)
        .<Event>applyFunction("score", _ -> CostlyJob::scoreEvent)
        .writeAppends("scores", Event.class);
    return pipeline;
  }

  private static void scoreEvent(Event event, KeyedContext<Long, Event> context) {
    long startNanos = System.nanoTime();
    while (event.id() == 0 && System.nanoTime() - startNanos < CALL_NANOS) Thread.onSpinWait();
    context.emitRecord(event);
  }
}
