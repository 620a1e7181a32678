package dev.weir.cli.testing;

import dev.weir.api.Connectors;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.KeyedFunction;
import dev.weir.api.Pipeline;
import dev.weir.api.state.ValueState;

/** Copies its input through one keyed function that stores each entry. */
public final class CopyJob implements Job {
  record Entry(long index, String padding) {}

  @Override
  public String getName() {
    return "copy";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("entries", Connectors.createSource(arguments, "input", Entry.class))
        .partitionByKey(Entry::index, Long.class, Entry.class)
        .applyFunction(
            "copy",
            registry -> {
              ValueState<Entry> lastEntry = registry.declareValueState("last-entry", Entry.class);
              return (KeyedFunction<Long, Entry, Entry>)
                  (entry, context) -> {
                    lastEntry.setValue(entry);
                    context.emitRecord(entry);
                  };
            })
        .writeAppends("rows", Entry.class);
    return pipeline;
  }
}
