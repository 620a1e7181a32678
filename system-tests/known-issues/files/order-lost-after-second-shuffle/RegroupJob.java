import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.state.ValueState;

/** Spreads one partition's records over many keys, and writes those that then reach one key out of order. */
public final class RegroupJob implements Job {
  record Entry(long index) {}

  @Override
  public String getName() {
    return "regroup";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long keyCount = arguments.getLong("keys", 1);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("entries", Connectors.createSource(arguments, "input", Entry.class))
        .partitionByKey(entry -> entry.index() % keyCount, Long.class, Entry.class)
        .applyFunction("spread", _ -> (KeyedFunction<Long, Entry, Entry>) (entry, context) -> context.emitRecord(entry))
        .partitionByKey(_ -> 0L, Long.class, Entry.class)
        .applyFunction(
            "regroup",
            registry -> {
              ValueState<Long> lastIndex = registry.declareValueState("last-index", Long.class);
              return (KeyedFunction<Long, Entry, Entry>)
                  (entry, context) -> {
                    if (entry.index() < lastIndex.getValueOrDefault(0L)) context.emitRecord(entry);
                    lastIndex.setValue(entry.index());
                  };
            })
        .writeAppends("reordered", Entry.class);
    return pipeline;
  }
}
