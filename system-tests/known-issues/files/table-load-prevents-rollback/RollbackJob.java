import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.JobHaltedException;
import dev.weir.api.KeyedStream;
import dev.weir.api.Pipeline;
import java.util.concurrent.locks.LockSupport;

/** Copies 200 events a second. With --faulty, it has one more state and halts after 3 s in its first event. */
public final class RollbackJob implements Job {
  record Event(long id) {}

  @Override
  public String getName() {
    return "rollback";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    boolean isFaulty = arguments.getBoolean("faulty");
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    KeyedStream<Long, Event> events =
        pipeline
            .readSource("events", Connectors.createSource(arguments, "input", Event.class))
            .<Event>applyFunction(
                "delay",
                (event, context) -> {
                  long endNanos = System.nanoTime() + (isFaulty ? 3_000_000_000L : 5_000_000);
                  while (System.nanoTime() - endNanos < 0) LockSupport.parkNanos(5_000_000);
                  if (isFaulty) throw new JobHaltedException("The new version fails");
                  context.emitRecord(event);
                })
            .partitionByKey(Event::id, Long.class, Event.class);
    if (arguments.getBoolean("has-table")) {
      events =
          events.connectTable(
              pipeline.readKeyedTable(
                  "table",
                  Connectors.createTableSource(arguments, "table", "id", Long.class, Event.class),
                  Long.class,
                  Event.class));
    }
    events
        .<Event>applyFunction(
            "copy",
            registry -> {
              if (isFaulty) registry.declareValueState("added", Long.class);
              return (event, context) -> context.emitRecord(event);
            })
        .writeAppends("rows", Event.class);
    return pipeline;
  }
}
