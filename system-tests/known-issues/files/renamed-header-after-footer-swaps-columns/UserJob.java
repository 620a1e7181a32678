import dev.weir.api.*;
import dev.weir.api.source.*;

/** Copies grants, and writes the invalid records. */
public final class UserJob implements Job {
  record Grant(String user) {}

  @Override
  public String getName() {
    return "grants";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Grant> grants = pipeline.readSource("input", Connectors.createSource(arguments, "input", Grant.class));
    grants.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    grants.writeAppends("grants", Grant.class);
    return pipeline;
  }
}
