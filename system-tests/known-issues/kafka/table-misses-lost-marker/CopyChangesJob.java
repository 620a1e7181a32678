import dev.weir.api.*;

/** Copies a change stream. */
public final class CopyChangesJob implements Job {
  public record Account(String note) {}

  @Override
  public String getName() {
    return "copy";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    var source = Connectors.createTableSource(arguments, "input", "id", Long.class, Account.class);
    pipeline.readChanges("accounts", source, Long.class, Account.class).writeChanges("accounts", "id");
    return pipeline;
  }
}
