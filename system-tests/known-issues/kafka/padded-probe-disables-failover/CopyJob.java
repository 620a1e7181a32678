import dev.weir.api.*;
import dev.weir.api.sink.RowFormat;

/** Copies each order to an append stream. */
public final class CopyJob implements Job {
  record Order(long id, long cents) {}

  @Override
  public String getName() {
    return "copy";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    pipeline
        .readSource("input", Connectors.createSource(arguments, "input", Order.class))
        .writeAppends("orders", RowFormat.forRecord(Order.class), "id");
    return pipeline;
  }
}
