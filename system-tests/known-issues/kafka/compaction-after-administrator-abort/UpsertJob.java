import dev.weir.api.*;
import dev.weir.api.sink.RowFormat;

/** Copies each order to the upsert stream orders. */
public final class UpsertJob implements Job {
  record Order(long id) {}

  @Override
  public String getName() {
    return "upsert";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("input", Connectors.createSource(arguments, "input", Order.class))
        .writeUpserts("orders", RowFormat.forRecord(Order.class), "id");
    return pipeline;
  }
}
