import dev.weir.api.Connectors;
import dev.weir.api.DebeziumFormats;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import org.jspecify.annotations.Nullable;

/** Copies a Debezium change stream with the key "id" to the stream "rows". */
public final class DebeziumCopyJob implements Job {
  record Item(@Nullable String note) {}

  @Override
  public String getName() {
    return "copy";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    var format = DebeziumFormats.createFormat("id", Long.class, Item.class);
    pipeline
        .readChanges("input", Connectors.createTableSource(arguments, "input", format), Long.class, Item.class)
        .writeChanges("rows", "id");
    return pipeline;
  }
}
