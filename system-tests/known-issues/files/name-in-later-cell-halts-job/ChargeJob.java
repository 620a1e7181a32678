import dev.weir.api.*;
import dev.weir.api.source.*;

/** Copies charges, and writes the invalid records. */
public final class ChargeJob implements Job {
  record Charge(long id, long cents) {}

  @Override
  public String getName() {
    return "charges";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Charge> charges = pipeline.readSource("input", Connectors.createSource(arguments, "input", Charge.class));
    charges.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    charges.writeAppends("charges", Charge.class);
    return pipeline;
  }
}
