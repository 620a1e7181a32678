import dev.weir.api.*;
import dev.weir.api.source.*;

/** Copies records of one field. */
public final class NameJob implements Job {
  record Customer(String name) {}

  @Override
  public String getName() {
    return "names";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Customer> customers =
        pipeline.readSource(
            "customers",
            Connectors.createSource(arguments, "input", InputFormat.forRecord(Customer.class)));
    customers.writeAppends("rows", Customer.class);
    customers.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    return pipeline;
  }
}
