import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.state.MapState;

/** Writes {@code --entries} map entries of 1 kB for each record. */
public final class BudgetJob implements Job {
  private static final String VALUE = "v".repeat(1000);

  record Entry(long index) {}

  @Override
  public String getName() {
    return "budget";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    long entryCount = arguments.getLong("entries", 1);
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("entries", Connectors.createSource(arguments, "input", Entry.class))
        .partitionByKey(Entry::index, Long.class, Entry.class)
        .applyFunction(
            "store",
            registry -> {
              MapState<Long, String> map = registry.declareMapState("map", Long.class, String.class);
              return (KeyedFunction<Long, Entry, Entry>)
                  (entry, context) -> {
                    for (long index = 0; index < entryCount; index++) map.putValue(index, VALUE);
                    context.emitRecord(entry);
                  };
            })
        .writeAppends("stored", Entry.class);
    return pipeline;
  }
}
