import dev.weir.api.Connectors;
import dev.weir.api.DebeziumFormats;
import dev.weir.api.Job;
import dev.weir.api.JobArguments;
import dev.weir.api.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * Copies a Debezium table to the stream "rows". The parameter "form" selects a change stream with
 * the key "id", or one with the key "id" and "line".
 */
public final class DebeziumCopyJob implements Job {
  record Item(@Nullable String note) {}

  record LineKey(long id, long line) {}

  @Override
  public String getName() {
    return "copy";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    var pipeline = new Pipeline(Connectors.createSinks(arguments, "output"));
    String form = arguments.getParameter("form", "changes", text -> text);
    if (form.equals("composite")) {
      var format = DebeziumFormats.createFormat(LineKey.class, Item.class);
      pipeline.readChanges("input", Connectors.createTableSource(arguments, "input", format), LineKey.class, Item.class).writeChanges("rows");
      return pipeline;
    }
    var source = Connectors.createTableSource(arguments, "input", DebeziumFormats.createFormat("id", Long.class, Item.class));
    pipeline.readChanges("input", source, Long.class, Item.class).writeChanges("rows", "id");
    return pipeline;
  }
}
