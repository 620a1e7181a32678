import dev.weir.api.*;
import dev.weir.api.source.*;
import java.util.concurrent.locks.LockSupport;

/** Copies one column, with a delay of 1 ms for each record. */
public final class TextJob implements Job {
  record Text(String text) {}

  @Override
  public String getName() {
    return "texts";
  }

  @Override
  public Pipeline buildPipeline(JobArguments arguments) {
    Pipeline pipeline = new Pipeline(Connectors.createSink(arguments, "output"));
    SourceStream<Text> texts = pipeline.readSource("input", Connectors.createSource(arguments, "input", Text.class));
    texts.getInvalidRecords().writeAppends("invalid", InvalidRecord.class);
    texts
        .mapRecords(text -> {
          LockSupport.parkNanos(1_000_000);
          return text;
        })
        .writeAppends("texts", Text.class);
    return pipeline;
  }
}
